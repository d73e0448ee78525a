#pragma once

#include <memory>

#include "base/coalesced_call.h"
#include "fs/file_system.h"
#include "fs/journal_reader.h"

namespace cleat::cleatfs {

// A read-only view that follows the writer's journal.
class Reader final : public FileSystem {
 public:
  static Task<Result<std::unique_ptr<Reader>>> Open(Volume& volume, Clock& clock);
  // Use Open.
  Reader(Volume& volume, Clock& clock);

  Task<Errno> Refresh() override;
  Task<Status> CheckNotFenced() override { return MakeCompletedTask(Status()); }
  const Metadata& GetMetadata() const override { return journal_.GetState().metadata; }
  JournalVersion GetVersion() const { return journal_.GetState().position.GetVersion(); }
  // Whether no writer can be writing behind (F3). A snapshot has none, nor does a new clone.
  bool IsWriteThrough() const;

  // Refreshes, and at once calls `take_state`. If that succeeds, the reader is retired: it has no
  // metadata, and the results of its operations in progress are meaningless. It may be cancelled.
  Task<Status> Retire(std::function<Status(JournalState&)> take_state);
  // Whether the volume now holds another history, which this reader can never follow.
  bool IsObsolete() const {
    return last_refresh_code_ == StatusCode::kConflict || last_refresh_code_ == StatusCode::kFenced;
  }
  bool IsRetired() const { return is_retired_; }

 private:
  const Superblock& GetSuperblock() const override {
    return journal_.GetState().position.superblock;
  }
  Task<Result<Buffer>> ReadVolume(ByteRange range) override {
    return GetVolume().Read(range, kNoTimeout);
  }

  Task<Status> RefreshJournal();

  JournalReader journal_;
  std::weak_ptr<std::function<Status(JournalState&)>> take_state_;
  bool is_retired_ = false;
  StatusCode last_refresh_code_ = StatusCode::kOk;
  CoalescedCall refresh_;
};

}  // namespace cleat::cleatfs
