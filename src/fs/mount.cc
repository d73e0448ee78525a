#include "fs/mount.h"

#include <spdlog/spdlog.h>

namespace cleat::cleatfs {
namespace {

// For the steps of an open or close that need not wait out an outage.
constexpr Duration kOptionalStepTimeout = 2s;
constexpr Duration kCallerCheckInterval = 20ms;

Status MakeAbandonedError() { return {StatusCode::kCancelled, "the caller has ended"}; }

}  // namespace

struct Mount::ReaderParts {
  ReaderParts(std::unique_ptr<Volume> open_volume, std::unique_ptr<Reader> open_reader,
              Clock& clock)
      : volume(std::move(open_volume)),
        reader(std::move(open_reader)),
        reporter(*volume, clock, *reader) {}

  static Task<> WithdrawState(std::shared_ptr<ReaderParts> parts) {
    std::ignore = co_await parts->reporter.WithdrawState();  // It would expire otherwise.
  }

  std::unique_ptr<Volume> volume;
  std::unique_ptr<Reader> reader;
  ReaderReporter reporter;
};

Mount::Mount(VolumeOpener open_volume, Clock& clock, uint64_t cache_bytes)
    : open_volume_(std::move(open_volume)),
      clock_(clock),
      writer_options_{.cache_bytes = cache_bytes, .serves_readers = true} {}

Mount::~Mount() = default;

Task<Result<std::unique_ptr<Mount>>> Mount::Open(VolumeOpener open_volume, Clock& clock,
                                                 AccessMode mode, uint64_t cache_bytes) {
  auto mount = std::make_unique<Mount>(std::move(open_volume), clock, cache_bytes);
  const Task<Status> open = mode == AccessMode::kWriter ? mount->OpenWriter() : mount->OpenReader();
  CLEAT_CO_RETURN_IF_ERROR(co_await open);
  co_return mount;
}

Task<Status> Mount::OpenReader() {
  CLEAT_CO_ASSIGN_OR_RETURN(auto volume, co_await open_volume_(AccessMode::kReader));
  // Until the metadata is loaded, the reader claims every orphan.
  const Task<Status> publication = volume->PublishReaderState(EncodeReaderState({.version = {}}));
  CLEAT_CO_ASSIGN_OR_RETURN(auto reader, co_await Reader::Open(*volume, clock_));
  co_await WaitWithTimeout(clock_, publication, kOptionalStepTimeout);
  reader_parts_ = std::make_shared<ReaderParts>(std::move(volume), std::move(reader), clock_);
  co_return Status();
}

Task<Status> Mount::OpenWriter() {
  CLEAT_CO_ASSIGN_OR_RETURN(writer_volume_, co_await open_volume_(AccessMode::kWriter));
  CLEAT_CO_ASSIGN_OR_RETURN(writer_,
                            co_await Writer::Open(*writer_volume_, clock_, writer_options_));
  co_await StartWriterTasks();
  co_return Status();
}

Task<> Mount::StartWriterTasks() {
  space_check_ = writer_->FindFullChunks();
  co_await WaitWithTimeout(clock_, space_check_, kOptionalStepTimeout);
  trim_ = writer_->TrimFreeSpace();
}

FileSystem& Mount::GetFileSystem() const {
  if (writer_) return *writer_;
  return *reader_parts_->reader;
}

Task<Errno> Mount::ConfirmMetadata() {
  if (writer_) return writer_->ConfirmMetadata();
  return RefreshReader(reader_parts_, read_write_file_count_ > 0);
}

Task<Errno> Mount::ConfirmDirectories() {
  if (writer_) return writer_->ConfirmMetadata();
  return RefreshReader(reader_parts_, /*needs_write_through=*/false);
}

Task<Errno> Mount::RefreshReader(std::shared_ptr<ReaderParts> parts, bool needs_write_through) {
  const Task<Errno> refresh =
      needs_write_through ? parts->reporter.RefreshUntilWriteThrough() : parts->reader->Refresh();
  const Errno error = co_await refresh;
  if (writer_) co_return co_await writer_->ConfirmMetadata();
  co_return error;
}

Task<ReadResult> Mount::Read(InodeNumber number, ByteRange range) {
  return writer_ ? writer_->Read(number, range) : ReadAsReader(reader_parts_, number, range);
}

Task<ReadResult> Mount::ReadAsReader(std::shared_ptr<ReaderParts> parts, InodeNumber number,
                                     ByteRange range) {
  const auto may_miss_writes = [&] {
    return read_write_file_count_ > 0 && !parts->reader->IsWriteThrough();
  };
  while (!writer_) {
    if (may_miss_writes()) {
      if (const Errno error = co_await ConfirmMetadata()) co_return {error};
      continue;
    }
    // The data precedes the journal, so a whole period of write-behind may lie between the two.
    const uint32_t mode_change_count = GetMetadata().GetWriteModeChangeCount();
    ReadResult result = co_await parts->reader->Read(number, range);
    if (writer_) break;
    if (result.error != 0 ||
        (!may_miss_writes() && GetMetadata().GetWriteModeChangeCount() == mode_change_count)) {
      co_return result;
    }
  }
  co_return co_await writer_->Read(number, range);
}

Task<Usage> Mount::GetUsage() {
  const std::shared_ptr<ReaderParts> parts = reader_parts_;
  const Usage usage = co_await GetFileSystem().GetUsage();
  if (parts && writer_) co_return co_await writer_->GetUsage();
  co_return usage;
}

Task<Errno> Mount::OpenFile(InodeNumber number, bool is_read_write) {
  if (!writer_ && is_read_write && !reader_parts_->reader->IsWriteThrough()) {
    const Errno error = co_await RefreshReader(reader_parts_, /*needs_write_through=*/true);
    if (error != 0) co_return error;
  }
  if (GetMetadata().FindInode(number) == nullptr) co_return ESTALE;
  AddReference(number);
  if (writer_) co_return 0;
  reader_parts_->reporter.RecordOpen(number);
  if (is_read_write) reader_parts_->reporter.SetReadWriteFileCount(++read_write_file_count_);
  co_return 0;
}

void Mount::CloseFile(InodeNumber number, bool is_read_write) {
  DropReferences(number, 1);
  if (writer_) return;
  reader_parts_->reporter.RecordClose(number);
  if (is_read_write) reader_parts_->reporter.SetReadWriteFileCount(--read_write_file_count_);
}

void Mount::AddReference(InodeNumber number) {
  if (writer_) return writer_->AddReference(number);
  ++writer_options_.reference_counts[number];
}

void Mount::DropReferences(InodeNumber number, uint64_t count) {
  if (writer_) return writer_->DropReferences(number, count);
  uint64_t& reference_count = writer_options_.reference_counts[number];
  reference_count -= std::min(count, reference_count);
  if (reference_count == 0) writer_options_.reference_counts.erase(number);
}

Task<Status> Mount::Promote(std::function<bool()> is_abandoned) {
  const Instant deadline = clock_.Now() + kPromotionTimeout;
  const Promise<Status> result;
  const Task<Status> start = StartPromotion(is_abandoned, result);
  while (!co_await WaitWithTimeout(clock_, start, kCallerCheckInterval)) {
    if (is_abandoned()) co_return MakeAbandonedError();
    if (clock_.Now() >= deadline) {
      co_return Status(StatusCode::kTimeout, "the volume did not open within {} s",
                       kPromotionTimeout / 1s);
    }
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await start);
  co_return co_await result.GetTask();
}

// After a success, `result` is or will be set.
Task<Status> Mount::StartPromotion(const std::function<bool()>& is_abandoned,
                                   Promise<Status> result) {
  Semaphore::Permit lock = co_await promotion_lock_.Acquire();
  if (writer_) {
    result.Set(co_await writer_->CheckNotFenced());
    co_return Status();
  }
  const std::shared_ptr<ReaderParts> parts = reader_parts_;
  // A reader of a deleted or reformatted volume must fence nobody.
  if (co_await parts->reader->Refresh() != 0) {
    co_return Status(StatusCode::kIoError, "this reader cannot follow the journal; see its log");
  }
  if (is_abandoned()) co_return MakeAbandonedError();
  CLEAT_CO_ASSIGN_OR_RETURN(auto volume, co_await open_volume_(AccessMode::kWriter));
  if (volume->GetId() != parts->volume->GetId()) {
    co_return Status(StatusCode::kNotFound, "the volume was deleted, and its name has been reused");
  }
  promotion_end_ = FinishPromotion(std::move(volume), std::move(lock), std::move(result));
  co_return Status();
}

Task<> Mount::FinishPromotion(std::unique_ptr<Volume> volume,
                              [[maybe_unused]] Semaphore::Permit lock, Promise<Status> result) {
  const std::shared_ptr<ReaderParts> parts = reader_parts_;
  const auto start_writer = [&](JournalState& state) -> Status {
    CLEAT_ASSIGN_OR_RETURN(writer_, Writer::OpenFromState(*volume, clock_, state, writer_options_));
    writer_volume_ = std::move(volume);
    writer_options_.reference_counts.clear();
    reader_withdrawal_ = ReaderParts::WithdrawState(std::move(reader_parts_));
    return {};
  };
  const Status status = co_await parts->reader->Retire(start_writer);
  if (status.ok()) {
    spdlog::info("promoted to the writer, with epoch {}", writer_volume_->GetWriterEpoch());
    co_await StartWriterTasks();
  }
  result.Set(status);
}

Task<Status> Mount::Close(Duration timeout) {
  const Instant deadline = clock_.Now() + timeout;
  const auto get_remaining_time = [&](Duration limit) {
    return std::clamp<Duration>(deadline - clock_.Now(), Duration(), limit);
  };
  if (!writer_) {
    const Task<> withdrawal = ReaderParts::WithdrawState(reader_parts_);
    co_await WaitWithTimeout(clock_, withdrawal, get_remaining_time(kOptionalStepTimeout));
    co_return Status();
  }
  writer_->StopTrimPacing();
  if (trim_.IsRunning()) {
    co_await WaitWithTimeout(clock_, trim_, get_remaining_time(kOptionalStepTimeout));
  }
  trim_ = {};
  const Task<Status> sync = writer_->SyncAll();
  if (!co_await WaitWithTimeout(clock_, sync, get_remaining_time(timeout))) {
    co_return Status(StatusCode::kTimeout, "unsynced writes were not durable after the timeout");
  }
  CLEAT_CO_RETURN_IF_ERROR(co_await sync);
  // The next writer would do both of these otherwise.
  const Task<Status> mode_change = writer_->EndWriteBehind();
  const Task<Status> close = writer_->Close();
  co_await WaitWithTimeout(clock_, close, get_remaining_time(timeout));
  co_await WaitWithTimeout(clock_, mode_change, get_remaining_time(kOptionalStepTimeout));
  co_return Status();
}

}  // namespace cleat::cleatfs
