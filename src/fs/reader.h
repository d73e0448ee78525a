#pragma once

#include <memory>

#include "fs/coalesced_call.h"
#include "fs/file_system.h"
#include "fs/journal_reader.h"

namespace cleat::cleatfs {

// A read-only view that follows the writer's journal. The writer does not know of it.
class Reader final : public FileSystem {
 public:
  static Task<Result<std::unique_ptr<Reader>>> Open(Volume& volume);
  // Use Open.
  explicit Reader(Volume& volume);

  Task<Errno> Refresh() override;
  Task<Status> CheckNotFenced() override { return MakeCompletedTask(Status()); }
  const Metadata& GetMetadata() const override { return journal_.GetState().metadata; }

 private:
  const Superblock& GetSuperblock() const override {
    return journal_.GetState().position.superblock;
  }
  Task<Result<Buffer>> ReadVolume(ByteRange range) override {
    return GetVolume().Read(range, kNoTimeout);
  }

  JournalReader journal_;
  StatusCode last_refresh_code_ = StatusCode::kOk;
  CoalescedCall refresh_;
};

}  // namespace cleat::cleatfs
