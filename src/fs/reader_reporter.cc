#include "fs/reader_reporter.h"

#include <spdlog/spdlog.h>

#include "base/parse.h"
#include "rpc/reader_state_limits.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kStateCheckInterval = 1s;
constexpr Duration kWriteThroughTimeout = 5s;
// The part of a longer refresh is an outage of this reader, which says nothing about the writer.
constexpr Duration kMaxCountedPollTime = 500ms;
constexpr Duration kWriteThroughPollInterval = 20ms;
// A database has no file open at times, and its next open should not wait for the writer.
constexpr Duration kWriteThroughLinger = 30s;

}  // namespace

ReaderReporter::ReaderReporter(Volume& volume, Clock& clock, Reader& reader)
    : volume_(volume),
      clock_(clock),
      reader_(reader),
      publication_([this] { return SendState(); }),
      publisher_(PublishPeriodically()) {}

void ReaderReporter::SetReadWriteFileCount(size_t count) {
  if (!NeedsWriteThrough()) next_publication_time_ = Instant::min();
  read_write_file_count_ = count;
  write_through_end_time_ = clock_.Now() + kWriteThroughLinger;
}

Task<Errno> ReaderReporter::RefreshUntilWriteThrough() {
  std::optional<Task<Status>> request;
  for (Duration waiting_time{}; waiting_time < kWriteThroughTimeout;) {
    const Instant poll_time = clock_.Now();
    if (request) co_await Sleep(clock_, kWriteThroughPollInterval);
    if (const Errno error = co_await reader_.Refresh()) co_return error;
    if (reader_.IsRetired()) co_return ESTALE;
    if (reader_.IsWriteThrough()) co_return 0;
    write_through_end_time_ = clock_.Now() + kWriteThroughLinger;
    if (!request) request = PublishState();
    waiting_time += std::min(clock_.Now() - poll_time, kMaxCountedPollTime);
  }
  spdlog::warn(
      "cannot serve a file that is opened with O_RDWR, because the writer has not stopped writing "
      "behind within {}; check that it and the controllers run, or promote this reader",
      FormatDuration(kWriteThroughTimeout));
  co_return EROFS;
}

Task<Status> ReaderReporter::WithdrawState() {
  is_withdrawn_ = true;
  publisher_ = {};
  return PublishState();
}

ReaderState ReaderReporter::BuildState() const {
  ReaderState state = {.version = settled_version_, .needs_write_through = NeedsWriteThrough()};
  const Metadata& metadata = reader_.GetMetadata();
  if (!metadata.HasOrphans()) return state;
  for (const InodeNumber number : open_inodes_) {
    if (metadata.IsOrphan(number)) state.open_orphans.insert(number);
  }
  return state;
}

Task<Status> ReaderReporter::SendState() {
  published_state_ = is_withdrawn_ || reader_.IsObsolete() ? "" : EncodeReaderState(BuildState());
  next_publication_time_ = clock_.Now() + kReaderStateInterval;
  const Status status = co_await volume_.PublishReaderState(published_state_);
  if (!status.ok()) next_publication_time_ = Instant::min();
  co_return status;
}

Task<> ReaderReporter::PublishPeriodically() {
  // The state must not expire while the journal's chunk is unavailable.
  for (Task<Errno> refresh;;) {
    const JournalVersion version = reader_.GetVersion();
    co_await Sleep(clock_, kStateCheckInterval);
    settled_version_ = version;
    if (!refresh.IsRunning()) refresh = reader_.Refresh();
    if (clock_.Now() >= next_publication_time_ ||
        (reader_.GetMetadata().HasOrphans() &&
         EncodeReaderState(BuildState()) != published_state_)) {
      std::ignore = co_await PublishState();
    }
  }
}

}  // namespace cleat::cleatfs
