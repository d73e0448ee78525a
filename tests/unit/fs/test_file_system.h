#pragma once

#include <spdlog/spdlog.h>

#include "fs/maintenance.h"
#include "fs/reader.h"
#include "fs/writer.h"
#include "unit/fs/fake_volume.h"

namespace cleat::cleatfs {

// A small file system on a FakeStorage, with a writer and a reader.
struct TestFileSystem {
  explicit TestFileSystem(uint64_t seed = 1, uint64_t volume_bytes = 4 * kMiB,
                          uint64_t region_bytes = kMinRegionBytes)
      : scheduler(seed), storage{.bytes = std::string(volume_bytes, 'x')} {
    spdlog::set_level(spdlog::level::off);
    FakeVolume volume(scheduler, storage, /*is_writer=*/true);
    CLEAT_CHECK(Run(FormatVolume(volume, {seed, 0, 0, region_bytes})).ok());
    // A crash may leave anything in free space.
    storage.bytes.resize(GetSuperblock().GetDataOffset());
    storage.bytes.resize(volume_bytes, 'x');
    RestartWriter();
    reader = *Run(Reader::Open(reader_volume, clock));
  }

  template <typename T>
  T Run(Task<T> task) {
    return scheduler.RunUntilDone(task);
  }

  // Crashes the writer, and opens a new one.
  void RestartWriter() {
    writer.reset();
    writer_volume.reset();
    writer_volume = std::make_unique<FakeVolume>(scheduler, storage, /*is_writer=*/true);
    writer = *Run(Writer::Open(*writer_volume, clock, writer_options));
  }

  // Fences the writer, and replaces it with one that continues from `standby`.
  void PromoteReader(Reader& standby) {
    const auto fenced_volume = std::move(writer_volume);
    const auto fenced_writer = std::move(writer);
    writer_volume = std::make_unique<FakeVolume>(scheduler, storage, /*is_writer=*/true);
    const auto start_writer = [this](JournalState& state) {
      writer = *Writer::OpenFromState(*writer_volume, clock, state, writer_options);
      return Status();
    };
    CLEAT_CHECK(Run(standby.Retire(start_writer)).ok());
  }

  // Creates a file in the root directory, and syncs it.
  InodeNumber CreateFile(const std::string& name, std::string_view contents) {
    const InodeNumber number = writer->GetMetadata().GetNextInodeNumber();
    CLEAT_CHECK(Run(writer->Create({kRootInode, name}, {.mode = S_IFREG})) == 0);
    CLEAT_CHECK(Run(writer->Write(number, 0, Buffer::CopyFrom(contents))) == 0);
    CLEAT_CHECK(Run(writer->Sync(number)) == 0);
    return number;
  }

  std::string ReadFile(FileSystem& file_system, InodeNumber number) {
    const ReadResult result = Run(file_system.Read(number, {0, 32 * kMiB}));
    CLEAT_CHECK(result.error == 0);
    return std::string(result.data.view());
  }

  Superblock GetSuperblock() { return *Run(ReadSuperblock(reader_volume, kNoTimeout)); }

  Scheduler scheduler;
  SchedulerClock clock{scheduler};
  FakeStorage storage;
  WriterOptions writer_options;
  std::unique_ptr<FakeVolume> writer_volume;
  FakeVolume reader_volume{scheduler, storage, /*is_writer=*/false};
  std::unique_ptr<Writer> writer;
  std::unique_ptr<Reader> reader;
};

}  // namespace cleat::cleatfs
