#include "fs/reader.h"

#include <spdlog/spdlog.h>

namespace cleat::cleatfs {

Task<Result<std::unique_ptr<Reader>>> Reader::Open(Volume& volume, Clock& clock) {
  auto reader = std::make_unique<Reader>(volume, clock);
  CLEAT_CO_RETURN_IF_ERROR(co_await reader->journal_.Refresh(kDefaultRequestTimeout));
  co_return reader;
}

Reader::Reader(Volume& volume, Clock& clock)
    : FileSystem(volume, clock), journal_(volume), refresh_([this] { return RefreshJournal(); }) {}

bool Reader::IsWriteThrough() const {
  return GetMetadata().GetWriteThroughEpoch() != 0 || GetVolume().GetSnapshot() != nullptr ||
         GetVolume().GetObservedWriterEpoch() == 0;
}

Task<Status> Reader::RefreshJournal() {
  if (is_retired_) co_return Status();
  const auto earlier_request = take_state_;
  CLEAT_CO_RETURN_IF_ERROR(co_await journal_.Refresh(kNoTimeout));
  if (const auto take_state = earlier_request.lock()) {
    CLEAT_CO_RETURN_IF_ERROR((*take_state)(journal_.GetState()));
    journal_.GetState().metadata = {};
    is_retired_ = true;
  }
  co_return Status();
}

Task<Status> Reader::Retire(std::function<Status(JournalState&)> take_state) {
  const auto request = std::make_shared<decltype(take_state)>(std::move(take_state));
  take_state_ = request;
  co_return co_await refresh_.Call();
}

Task<Errno> Reader::Refresh() {
  const Status status = co_await refresh_.Call();
  if (std::exchange(last_refresh_code_, status.code()) != status.code() && !status.ok()) {
    spdlog::error("cannot follow the journal: {}", status);
  }
  co_return status.ok() ? 0 : EIO;
}

}  // namespace cleat::cleatfs
