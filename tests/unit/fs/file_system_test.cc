#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/fs/test_file_system.h"

namespace cleat::cleatfs {
namespace {

using testing::HasSubstr;

std::string GetCheckError(TestFileSystem& system) {
  return std::string(system.Run(CheckVolume(system.reader_volume)).status().message());
}

// Appends an entry with a valid checksum, as a faulty writer would.
void AppendEntry(TestFileSystem& system, const Transaction& transaction) {
  JournalReader journal(system.reader_volume);
  ASSERT_TRUE(system.Run(journal.Refresh(kNoTimeout)).ok());
  JournalPosition& position = journal.GetState().position;
  const uint64_t offset = position.GetVolumeOffset();
  const Buffer bytes = EncodeAppend(position, transaction.GetBytes());
  system.storage.bytes.replace(offset, bytes.size(), bytes.view());
}

// Replaces the contents of `file`, and returns the payload that this sent to the volume.
uint64_t CountOverwriteBytes(TestFileSystem& system, InodeNumber file,
                             const std::string& contents) {
  const uint64_t initial_bytes = system.storage.payload_bytes;
  EXPECT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom(contents))), 0);
  EXPECT_EQ(system.ReadFile(*system.writer, file), contents);
  return system.storage.payload_bytes - initial_bytes;
}

TEST(FileSystemTest, OverwriteCostsOneVolumeWrite) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "");
  ASSERT_EQ(system.Run(system.writer->Allocate(file, {0, kMiB}, /*keep_size=*/false)), 0);
  ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  const uint64_t initial_count = system.storage.write_count;
  const Buffer page = Buffer::CopyFrom(std::string(16 * kKiB, 'p'));
  for (uint64_t offset = 0; offset < kMiB; offset += page.size()) {
    ASSERT_EQ(system.Run(system.writer->Write(file, offset, page)), 0);
    ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  }
  EXPECT_EQ(system.storage.write_count - initial_count, kMiB / page.size());
}

TEST(FileSystemTest, TimeOfOverwriteIsJournaledWithoutRequest) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  const auto get_time = [&](FileSystem& file_system) {
    EXPECT_EQ(system.Run(file_system.Refresh()), 0);
    return file_system.GetMetadata().GetInode(file).attributes.modification_time_ns;
  };
  // The stored time is recent at the first overwrite, and old at the second.
  for (const Duration max_delay : {1200ms, 200ms}) {
    ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom("C"))), 0);
    system.scheduler.RunFor(max_delay);
    EXPECT_EQ(get_time(*system.reader), get_time(*system.writer));
    system.scheduler.RunFor(2s);
  }
}

TEST(FileSystemTest, TimeOfOverwriteIsJournaledAfterItsData) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  const auto get_time = [&](FileSystem& file_system) {
    EXPECT_EQ(system.Run(file_system.Refresh()), 0);
    return file_system.GetMetadata().GetInode(file).attributes.modification_time_ns;
  };
  const auto old_time = get_time(*system.reader);
  system.storage.full_range =
      system.writer->GetMetadata().GetInode(file).extents.FindExtents().front().volume_range;
  ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom("C"))), 0);
  system.scheduler.RunFor(3s);
  EXPECT_EQ(get_time(*system.reader), old_time);
  Task<Errno> sync = system.writer->SyncWithTimes(file);
  system.CreateFile("other", "contents");  // The stalled overwrite does not delay the journal.
  EXPECT_EQ(get_time(*system.reader), old_time);
  system.storage.full_range = {};
  ASSERT_EQ(system.Run(std::move(sync)), 0);
  EXPECT_GT(get_time(*system.reader), old_time);
  EXPECT_EQ(get_time(*system.reader), get_time(*system.writer));
}

TEST(FileSystemTest, NoRecordHasTimeOfOverwriteBeforeItsData) {
  static constexpr uint64_t kUnitBytes = kExtentAlignmentBytes;
  constexpr InodeNumber kFile = kRootInode + 1;
  const std::map<std::string, std::function<Task<Errno>(Writer&)>> changes = {
      {"chmod",
       [](Writer& writer) { return writer.ChangeAttributes(kFile, {.permissions = 0600}); }},
      {"utimens",
       [](Writer& writer) { return writer.ChangeAttributes(kFile, {.modification_time_ns = 1}); }},
      {"truncate",
       [](Writer& writer) { return writer.ChangeAttributes(kFile, {.size_bytes = kUnitBytes}); }},
      {"append",
       [](Writer& writer) { return writer.Write(kFile, 4 * kUnitBytes, Buffer::CopyFrom("a")); }},
      {"allocate", [](Writer& writer) { return writer.Allocate(kFile, {kMiB, 1}, false); }},
      {"punch", [](Writer& writer) { return writer.PunchHole(kFile, {kUnitBytes, kUnitBytes}); }},
      {"link", [](Writer& writer) { return writer.Link({kRootInode, "link"}, kFile); }},
      {"rename",
       [](Writer& writer) {
         return writer.Rename({kRootInode, "file"}, {kRootInode, "new"}, true);
       }},
      {"none", [](Writer&) { return MakeCompletedTask(0); }}};
  for (const auto& [name, start_change] : changes) {
    SCOPED_TRACE(name);
    TestFileSystem system;
    ASSERT_EQ(system.CreateFile("file", std::string(4 * kUnitBytes, 'o')), kFile);
    const auto get_time = [&](FileSystem& file_system) {
      EXPECT_EQ(system.Run(file_system.Refresh()), 0);
      return file_system.GetMetadata().GetInode(kFile).attributes.modification_time_ns;
    };
    const auto old_time = get_time(*system.reader);
    const Inode& inode = system.writer->GetMetadata().GetInode(kFile);
    system.storage.full_range = inode.extents.FindExtents({0, 1}).front().volume_range;
    ASSERT_EQ(system.Run(system.writer->Write(kFile, 0, Buffer::CopyFrom("n"))), 0);
    ASSERT_EQ(system.Run(start_change(*system.writer)), 0);
    system.scheduler.RunFor(3s);
    EXPECT_EQ(get_time(*system.reader), old_time);
    const uint64_t generation = system.GetSuperblock().generation;
    while (system.GetSuperblock().generation == generation) {
      ASSERT_EQ(system.Run(system.writer->ChangeAttributes(kRootInode, {})), 0);
    }
    EXPECT_EQ(get_time(*system.reader), old_time) << "in a dump";
    system.storage.full_range = {};
    system.scheduler.RunFor(2s);
    EXPECT_NE(get_time(*system.reader), old_time);
    EXPECT_EQ(get_time(*system.reader), get_time(*system.writer));
  }
}

TEST(FileSystemTest, SyncStoresTimeThatWasSetBetweenOverwrites) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestFileSystem system(seed);
    const InodeNumber file = system.CreateFile("file", "contents");
    ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom("C"))), 0);
    const Task<Errno> earlier_sync = system.writer->SyncWithTimes(file);
    ASSERT_EQ(system.Run(system.writer->ChangeAttributes(file, {.modification_time_ns = 1})), 0);
    Task<Errno> sync = system.writer->SyncWithTimes(file);
    const Inode& inode = system.writer->GetMetadata().GetInode(file);
    system.storage.full_range = inode.extents.FindExtents({1, 1}).front().volume_range;
    ASSERT_EQ(system.Run(system.writer->Write(file, 1, Buffer::CopyFrom("O"))), 0);
    ASSERT_EQ(system.Run(std::move(sync)), 0);
    ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
    EXPECT_EQ(system.reader->GetMetadata().GetInode(file).attributes.modification_time_ns, 1);
  }
}

TEST(FileSystemTest, OverwritesContinueWhileJournalIsStalled) {
  TestFileSystem system(/*seed=*/1, /*volume_bytes=*/32 * kMiB, /*region_bytes=*/4 * kMiB);
  std::vector<InodeNumber> files(200);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = system.CreateFile(std::to_string(index), "a");
  }
  system.storage.stalled_range = {0, system.GetSuperblock().GetDataOffset()};
  for (int round = 0; round < 100; ++round) {
    for (const InodeNumber file : files) {
      const Task<Errno> write = system.writer->Write(file, 0, Buffer::CopyFrom("b"));
      system.scheduler.RunFor(10ms);
      ASSERT_TRUE(write.IsDone()) << "round " << round;
    }
  }
  system.storage.stalled_range = {};
  system.scheduler.RunFor(3s);
  ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
  for (const InodeNumber file : files) {
    EXPECT_EQ(system.reader->GetMetadata().GetInode(file).attributes.modification_time_ns,
              system.writer->GetMetadata().GetInode(file).attributes.modification_time_ns);
  }
}

TEST(FileSystemTest, AllocatingAppendCostsOneDataWriteAndOneJournalWrite) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "");
  const uint64_t initial_count = system.storage.write_count;
  ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom("contents"))), 0);
  ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  EXPECT_EQ(system.storage.write_count - initial_count, 2);
}

TEST(FileSystemTest, WriteIsSerialIfItsFileHasNoOtherInProgress) {
  TestFileSystem system;
  const InodeNumber table = system.CreateFile("table", "aaaa");
  const InodeNumber log = system.CreateFile("log", "aaaa");
  std::vector<uint64_t> counts;
  for (const InodeNumber file : {table, table, log}) {
    system.storage.serial_write_count = 0;
    ASSERT_EQ(system.Run(system.writer->Write(file, counts.size(), Buffer::CopyFrom("b"))), 0);
    counts.push_back(system.storage.serial_write_count);
  }
  EXPECT_THAT(counts, testing::ElementsAre(1, 0, 1));
}

TEST(FileSystemTest, OnlyZerosAreWrittenWithoutPayload) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", std::string(8 * kKiB, 'a'));
  EXPECT_EQ(CountOverwriteBytes(system, file, std::string(8 * kKiB - 1, '\0') + 'b'), 8 * kKiB);
  EXPECT_EQ(CountOverwriteBytes(system, file, std::string(8 * kKiB, 'c')), 8 * kKiB);
  EXPECT_EQ(CountOverwriteBytes(system, file, std::string(8 * kKiB, '\0')), 0);
}

TEST(FileSystemTest, RewrittenPageSendsOnlyChangedSectors) {
  TestFileSystem system;
  std::string page(8 * kKiB, 'a');
  const InodeNumber file = system.CreateFile("file", page);
  page.replace(1000, 100, 100, 'b');
  EXPECT_EQ(CountOverwriteBytes(system, file, page), 1024);
  EXPECT_EQ(CountOverwriteBytes(system, file, page), 512);
  ASSERT_EQ(system.Run(system.writer->PunchHole(file, {0, 1})), 0);
  ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  EXPECT_EQ(CountOverwriteBytes(system, file, page), page.size());
}

TEST(FileSystemTest, RewrittenPageIsOneVersionAfterCrash) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    TestFileSystem system(seed, kMiB);
    std::vector<std::string> versions = {std::string(8 * kKiB, 'a')};
    const InodeNumber file = system.CreateFile("file", versions.back());
    for (uint64_t offset = 0; offset < 8 * kKiB; offset += 2 * kKiB) {
      std::string page = versions.back();
      page[offset] = 'b';
      ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom(page))), 0);
      versions.push_back(page);
    }
    system.RestartWriter();
    ASSERT_EQ(std::ranges::count(versions, system.ReadFile(*system.writer, file)), 1) << seed;
  }
}

// Grows one page, by appends and by rewrites, and adds each of its states to `versions`.
Task<> GrowLastPage(Writer& writer, InodeNumber file, Random& random,
                    std::vector<std::string>& versions) {
  for (char value = 'b'; value <= 'z'; ++value) {
    const std::string prefix = random.DrawBool() ? versions.back() : "";
    const uint64_t growth_bytes = prefix.empty() && random.DrawBool() ? 0 : 512;
    const std::string data(versions.back().size() + growth_bytes - prefix.size(), value);
    versions.push_back(prefix + data);
    const Errno error =
        co_await writer.Write(file, 16 * kKiB + prefix.size(), Buffer::CopyFrom(data));
    EXPECT_EQ(error, 0);
    // An append is not ordered with an earlier overwrite.
    if (prefix.empty()) std::ignore = co_await writer.Sync(file);
  }
}

TEST(FileSystemTest, PageWithEndOfFileIsOneVersionForReadersAndAfterCrash) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    TestFileSystem system(seed, kMiB);
    Random random(seed);
    const std::string first_page(16 * kKiB, '1');
    std::vector<std::string> versions = {std::string(512, 'a')};
    const InodeNumber file = system.CreateFile("file", first_page + versions.back());
    const auto has_one_version = [&](FileSystem& file_system) {
      const std::string contents = system.ReadFile(file_system, file);
      return contents.starts_with(first_page) &&
             std::ranges::count(versions, contents.substr(first_page.size())) == 1;
    };
    Task<> writes = GrowLastPage(*system.writer, file, random, versions);
    for (uint64_t count = 0; count < seed % 20; ++count) {
      EXPECT_TRUE(has_one_version(*system.reader)) << seed;
    }
    writes = {};
    system.RestartWriter();
    EXPECT_TRUE(has_one_version(*system.writer)) << seed;
  }
}

TEST(FileSystemTest, WritesThatCannotTearPageInvalidateNoRead) {
  TestFileSystem system;
  const std::string page(8 * kKiB, 'a');
  const InodeNumber file = system.CreateFile("file", page);
  ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom(page + page))), 0);
  ASSERT_EQ(system.Run(system.writer->Write(file, page.size(), Buffer::CopyFrom(page))), 0);
  EXPECT_EQ(system.writer->GetMetadata().GetInode(file).attributes.truncation_count, 0);
}

TEST(FileSystemTest, ChangeOfFileEndRepeatsOnlyReadsOfIt) {
  TestFileSystem system;
  const std::string head(64 * kKiB, 'h');
  const InodeNumber file = system.CreateFile("file", head + "tail");
  // The reader learns of each change after it has read the data.
  const auto count_reads_after = [&](Task<Errno> change, ByteRange range) {
    EXPECT_EQ(system.Run(std::move(change)), 0);
    EXPECT_EQ(system.Run(system.writer->Sync(file)), 0);
    const uint64_t initial_count = system.storage.read_count;
    EXPECT_EQ(system.Run(system.reader->Read(file, range)).data.size(), range.length);
    return system.storage.read_count - initial_count;
  };
  const auto write_tail = [&](std::string_view data) {
    return system.writer->Write(file, head.size(), Buffer::CopyFrom(data));
  };
  ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
  EXPECT_EQ(count_reads_after(write_tail("longer"), {0, head.size()}), 2);
  EXPECT_EQ(count_reads_after(write_tail("longest"), {0, head.size() + 1}), 5);
  EXPECT_EQ(count_reads_after(system.writer->ChangeAttributes(file, {.size_bytes = 9}), {0, 9}), 2);
  ASSERT_EQ(system.Run(system.writer->ChangeAttributes(file, {.size_bytes = 8})), 0);
  EXPECT_EQ(count_reads_after(system.writer->ChangeAttributes(file, {.size_bytes = 9}), {0, 9}), 4);
}

TEST(FileSystemTest, RepeatedReadKeepsOnlyUnchangedUnits) {
  constexpr uint64_t kInitialBytes = 8 * kExtentAlignmentBytes + 1;
  uint64_t total_read_bytes = 0;
  constexpr uint64_t kSeedCount = 100;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    TestFileSystem system(seed, /*volume_bytes=*/16 * kMiB, /*region_bytes=*/kMiB);
    std::string contents(kInitialBytes, 'a');
    const InodeNumber file = system.CreateFile("file", contents);
    const auto hash_bytes = std::hash<std::string_view>();
    std::set<size_t> versions = {hash_bytes(contents)};
    const auto write_bytes = [&](uint64_t offset, const std::string& bytes) {
      contents.replace(offset, bytes.size(), bytes);
      versions.insert(hash_bytes(contents));
      ASSERT_EQ(system.Run(system.writer->Write(file, offset, Buffer::CopyFrom(bytes))), 0);
    };
    system.storage.read_bytes = 0;
    system.storage.reader_latency = 20ms;
    Task<ReadResult> read = system.reader->Read(file, {0, kMiB});
    for (char value = 'b'; read.IsRunning() && value <= 'z'; ++value) {
      if (system.scheduler.GetRandom().DrawBool(0.1)) {
        contents.resize(contents.size() - std::min<size_t>(contents.size() - 1, 100 * kKiB));
        versions.insert(hash_bytes(contents));
        ASSERT_EQ(system.Run(system.writer->ChangeAttributes(file, {contents.size()})), 0);
        write_bytes(contents.size(), std::string(100 * kKiB, value));
      } else {
        write_bytes(contents.size() - 1, std::string(2, value));
      }
      system.scheduler.RunFor(20ms);
    }
    EXPECT_TRUE(versions.contains(hash_bytes(system.Run(std::move(read)).data.view())));
    total_read_bytes += system.storage.read_bytes;
  }
  EXPECT_LT(total_read_bytes / kSeedCount, 4 * kInitialBytes);
}

TEST(FileSystemTest, WriterReadCostsOneVolumeRead) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  const uint64_t initial_count = system.storage.read_count;
  EXPECT_EQ(system.ReadFile(*system.writer, file), "contents");
  EXPECT_EQ(system.storage.read_count - initial_count, 1);
}

TEST(FileSystemTest, ReaderRecoversFromFallingBehindAnyNumberOfDumps) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "");
  std::string expected;
  for (uint64_t lag = 1; lag <= 4; ++lag) {
    ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
    const uint64_t generation = system.GetSuperblock().generation + lag;
    while (system.GetSuperblock().generation < generation) {
      ASSERT_EQ(system.Run(system.writer->Write(file, expected.size(), Buffer::CopyFrom("a"))), 0);
      ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
      expected += 'a';
    }
    EXPECT_EQ(system.ReadFile(*system.reader, file), expected);
  }
}

TEST(FileSystemTest, DumpLargerThanOneRequestIsLoaded) {
  constexpr int kFileCount = 45000;
  TestFileSystem system(1, 65 * kMiB, 32 * kMiB);
  for (int index = 0; index < kFileCount; ++index) {
    const EntryName entry = {kRootInode, fmt::format("{:0255}", index)};
    ASSERT_EQ(system.Run(system.writer->Create(entry, {.mode = S_IFREG})), 0);
  }
  for (const uint64_t generation = system.GetSuperblock().generation;
       system.GetSuperblock().generation == generation;) {
    for (int index = 0; index < 1000; ++index) {
      ASSERT_EQ(system.Run(system.writer->ChangeAttributes(kRootInode, {})), 0);
    }
  }
  ASSERT_TRUE(system.Run(system.writer->Close()).ok());
  JournalReader journal(system.reader_volume);
  ASSERT_TRUE(system.Run(journal.Refresh(kNoTimeout)).ok());
  EXPECT_GT(journal.GetState().metadata.GetDumpBytes(), kMaxJournalRequestBytes);
  EXPECT_EQ(journal.GetState().metadata.FindInode(kRootInode)->entries.size(), kFileCount);
}

// Release 0.2.0 writes a dump as one entry.
TEST(FileSystemTest, EntryLargerThanOneRequestIsLoaded) {
  TestFileSystem system(1, 65 * kMiB, 32 * kMiB);
  Transaction transaction;
  InodeNumber number = kRootInode;
  while (transaction.GetBytes().size() <= kMaxJournalRequestBytes) {
    transaction.PutInode(++number, {.mode = S_IFREG});
  }
  AppendEntry(system, transaction);
  ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
  EXPECT_EQ(system.reader->GetMetadata().GetInodes().size(), number);
}

TEST(FileSystemTest, AppendsAreSyncedDuringDump) {
  TestFileSystem system(1, 9 * kMiB, 4 * kMiB);
  for (int index = 0; index < 5000; ++index) {
    const EntryName entry = {kRootInode, fmt::format("{:0255}", index)};
    ASSERT_EQ(system.Run(system.writer->Create(entry, {.mode = S_IFREG})), 0);
  }
  const InodeNumber log = system.CreateFile("log", "");
  std::string expected;
  for (const uint64_t generation = system.GetSuperblock().generation;
       system.GetSuperblock().generation == generation; expected += 'a') {
    for (int index = 0; index < 50; ++index) {
      ASSERT_EQ(system.Run(system.writer->ChangeAttributes(kRootInode, {})), 0);
    }
    const uint64_t payload_bytes = system.storage.payload_bytes;
    ASSERT_EQ(system.Run(system.writer->Write(log, expected.size(), Buffer::CopyFrom("a"))), 0);
    ASSERT_EQ(system.Run(system.writer->Sync(log)), 0);
    ASSERT_LT(system.storage.payload_bytes - payload_bytes,
              system.writer->GetMetadata().GetDumpBytes());
  }
  system.RestartWriter();
  EXPECT_EQ(system.ReadFile(*system.writer, log), expected);
}

TEST(FileSystemTest, FullMetadataRefusesFilesUntilOneIsRemoved) {
  TestFileSystem system;
  const auto create_file = [&](uint64_t index) {
    return system.Run(
        system.writer->Create({kRootInode, fmt::format("{:03}", index)}, {.mode = S_IFREG}));
  };
  uint64_t count = 0;
  while (create_file(count) == 0) ++count;
  ASSERT_TRUE(system.Run(system.writer->Close()).ok());
  system.RestartWriter();
  EXPECT_EQ(system.Run(CheckVolume(system.reader_volume))->file_count, count);
  EXPECT_EQ(create_file(count), ENOSPC);
  ASSERT_EQ(system.Run(system.writer->Remove({kRootInode, "000"}, /*is_directory=*/false)), 0);
  EXPECT_EQ(create_file(count), 0);
}

TEST(FileSystemTest, NextWriterDeletesOrphans) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  system.writer->AddReference(file);
  ASSERT_EQ(system.Run(system.writer->Remove({kRootInode, "file"}, /*is_directory=*/false)), 0);
  ASSERT_EQ(system.Run(system.writer->Sync(kRootInode)), 0);
  EXPECT_EQ(system.ReadFile(*system.writer, file), "contents");
  EXPECT_EQ(system.Run(CheckVolume(system.reader_volume))->orphan_count, 1);
  system.RestartWriter();
  ASSERT_TRUE(system.Run(system.writer->Close()).ok());
  EXPECT_EQ(system.Run(CheckVolume(system.reader_volume))->allocated_bytes, 0);
  EXPECT_EQ(system.storage.bytes.find("contents"), std::string::npos);
}

TEST(FileSystemTest, SyncWaitsWhileClusterIsFull) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "old");
  system.storage.full_range = {0, system.storage.bytes.size()};
  ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom("newer"))), 0);
  Task<Errno> sync = system.writer->Sync(file);
  system.scheduler.RunFor(60s);
  EXPECT_TRUE(sync.IsRunning());
  system.storage.full_range = {};
  EXPECT_EQ(system.Run(std::move(sync)), 0);
  EXPECT_EQ(system.ReadFile(*system.reader, file), "newer");
}

TEST(FileSystemTest, NewWriteFailsOnlyWhileClusterIsFull) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "old");
  system.storage.full_range = {0, system.storage.bytes.size()};
  system.storage.reports_full = true;
  ASSERT_EQ(system.Run(system.writer->Write(file, 0, Buffer::CopyFrom("new"))), 0);
  system.scheduler.RunFor(1s);
  system.storage.full_range = {};  // As if the write had used the reserve.
  for (const uint64_t offset : {uint64_t{0}, kMiB}) {
    EXPECT_EQ(system.Run(system.writer->Write(file, offset, Buffer::CopyFrom("x"))), ENOSPC);
  }
  ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  system.storage.reports_full = false;
  EXPECT_EQ(system.Run(system.writer->Write(file, 3, Buffer::CopyFrom("er"))), 0);
  EXPECT_EQ(system.ReadFile(*system.writer, file), "newer");
}

TEST(FileSystemTest, FullQueueDelaysNeitherOtherFileNorNames) {
  TestFileSystem system;
  const InodeNumber table = system.CreateFile("table", "old");
  const InodeNumber log = system.CreateFile("log", "old");
  system.storage.full_range =
      system.writer->GetMetadata().FindInode(table)->extents.FindExtents().front().volume_range;
  Task<Errno> write;
  for (int count = 0; !write.IsRunning(); ++count) {
    ASSERT_LT(count, 1000);
    write = system.writer->Write(table, 0, Buffer::CopyFrom("new"));
  }
  const Task<Errno> log_write = system.writer->Write(log, 0, Buffer::CopyFrom("new"));
  const Task<Errno> creation = system.writer->Create({kRootInode, "name"}, {.mode = S_IFREG});
  system.scheduler.RunFor(1s);
  EXPECT_EQ(system.ReadFile(*system.reader, log), "new");
  EXPECT_NE(system.reader->GetMetadata().FindInode(kRootInode)->FindEntry("name"), 0);
}

TEST(FileSystemTest, SerialWritePassesBacklogOfManyFiles) {
  TestFileSystem system(/*seed=*/1, /*volume_bytes=*/32 * kMiB, /*region_bytes=*/kMiB);
  const InodeNumber log = system.CreateFile("log", "a");
  std::vector<InodeNumber> tables(300);
  for (size_t index = 0; index < tables.size(); ++index) {
    tables[index] = system.CreateFile(std::to_string(index), "a");
  }
  const ByteRange log_range =
      system.writer->GetMetadata().GetInode(log).extents.FindExtents().front().volume_range;
  system.storage.full_range = ByteRange::FromBounds(log_range.end(), 32 * kMiB);
  std::vector<Task<Errno>> writes;
  writes.reserve(tables.size());
  for (const InodeNumber table : tables) {
    writes.push_back(system.writer->Write(table, 0, Buffer::CopyFrom("b"), /*is_serial=*/false));
  }
  ASSERT_TRUE(writes.back().IsRunning());
  const Task<Errno> commit = system.writer->Write(log, 0, Buffer::CopyFrom("b"));
  system.scheduler.RunFor(1s);
  EXPECT_TRUE(commit.IsDone());
}

TEST(FileSystemTest, LargeSerialWritesFitTheReserveOfFullDisks) {
  TestFileSystem system(/*seed=*/1, /*volume_bytes=*/96 * kMiB, /*region_bytes=*/kMiB);
  std::vector<InodeNumber> files(64);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = system.CreateFile(std::to_string(index), "");
  }
  system.storage.full_range = {0, 96 * kMiB};
  const Buffer data = Buffer::CopyFrom(std::string(kMiB, 'a'));
  std::vector<Task<Errno>> writes;
  writes.reserve(files.size());
  for (const InodeNumber file : files) writes.push_back(system.writer->Write(file, 0, data));
  EXPECT_EQ(std::ranges::count_if(writes, &Task<Errno>::IsDone), 32);
}

TEST(FileSystemTest, LargestCommitsPassBulkWritesAndFitTheReserveOfFullDisks) {
  TestFileSystem system(/*seed=*/1, /*volume_bytes=*/96 * kMiB, /*region_bytes=*/kMiB);
  std::vector<InodeNumber> files(200);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = system.CreateFile(std::to_string(index), "");
  }
  system.storage.full_range = {0, 96 * kMiB};
  constexpr size_t kBulkWriteCount = 40;
  const Buffer data = Buffer::CopyFrom(std::string(kMiB, 'a'));
  std::vector<Task<Errno>> writes(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    writes[index] = system.writer->Write(
        files[index], 0, index < kBulkWriteCount ? data : data.Slice(0, 128 * kKiB));
  }
  EXPECT_TRUE(writes[kBulkWriteCount - 1].IsRunning());
  const auto commit_count = std::count_if(writes.begin() + kBulkWriteCount, writes.end(),
                                          std::mem_fn(&Task<Errno>::IsDone));
  EXPECT_GE(commit_count, 24);
  EXPECT_LE(commit_count, 32);
}

// K1342. The file daemon admits no other request during that call.
TEST(FileSystemTest, ModeChangeDoesNotWaitForQueuedWrites) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "old");
  const Inode& inode = system.writer->GetMetadata().GetInode(file);
  system.storage.stalled_range = inode.extents.FindExtents().front().volume_range;
  std::vector<Task<Errno>> writes(200);
  for (Task<Errno>& write : writes) write = system.writer->Write(file, 0, Buffer::CopyFrom("n"));
  const Task<Errno> change = system.writer->ChangeAttributes(file, {.permissions = 0400});
  system.scheduler.RunFor(1s);
  ASSERT_TRUE(writes.back().IsRunning());
  EXPECT_TRUE(change.IsDone());
  EXPECT_EQ(inode.attributes.mode, S_IFREG | 0400);
}

TEST(FileSystemTest, OneCompletionAdmitsOneWaitingWrite) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "old");
  const RequestId first_request_id = system.writer_volume->GetNextRequestId();
  const uint64_t initial_write_count = system.storage.write_count;
  std::vector<Task<Errno>> writes(1000);
  for (size_t index = 0; index < writes.size(); ++index) {
    writes[index] = system.writer->Write(file, index % 3, Buffer::CopyFrom("n"));
  }
  while (writes.back().IsRunning()) {
    system.scheduler.RunFor(10us);
    const uint64_t sent_count = system.writer_volume->GetNextRequestId() - first_request_id;
    ASSERT_LE(sent_count - (system.storage.write_count - initial_write_count), 128);
  }
}

TEST(FileSystemTest, LargePunchSendsFewDiscardsAndDelaysNoOtherFile) {
  constexpr uint64_t kExtentCount = 300;
  TestFileSystem system(/*seed=*/1, /*volume_bytes=*/64 * kMiB, /*region_bytes=*/kMiB);
  const InodeNumber table = system.CreateFile("table", "old");
  const InodeNumber log = system.CreateFile("log", "old");
  for (uint64_t index = 1; index < kExtentCount; ++index) {
    const ByteRange range = {2 * index * kExtentAlignmentBytes, kExtentAlignmentBytes};
    ASSERT_EQ(system.Run(system.writer->Allocate(table, range, /*keep_size=*/false)), 0);
    ASSERT_EQ(system.Run(system.writer->Write(table, range.offset, Buffer::CopyFrom("old"))), 0);
  }
  ASSERT_TRUE(system.Run(system.writer->SyncAll()).ok());
  const RequestId first_request_id = system.writer_volume->GetNextRequestId();
  const Task<Errno> punch = system.writer->PunchHole(table, {0, kMaxFileBytes});
  EXPECT_LE(system.writer_volume->GetNextRequestId() - first_request_id, 128);
  EXPECT_TRUE(system.writer->Write(log, 0, Buffer::CopyFrom("new")).IsDone());
  ASSERT_EQ(system.Run(system.writer->Sync(table)), 0);
  const ByteRange last_range = {2 * (kExtentCount - 1) * kExtentAlignmentBytes, 3};
  EXPECT_EQ(system.Run(system.reader->Read(table, last_range)).data.view(), std::string(3, '\0'));
}

TEST(FileSystemTest, PunchFreesWholeUnitsAndKeepsOtherBytes) {
  TestFileSystem system;
  std::string contents(3 * kMiB, 'a');
  const InodeNumber file = system.CreateFile("file", contents);
  ASSERT_EQ(system.Run(system.writer->PunchHole(file, {1, 2 * kMiB})), 0);
  system.CreateFile("other", std::string(2 * kMiB, 'b'));
  ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  EXPECT_TRUE(system.ReadFile(*system.reader, file) ==
              contents.replace(1, 2 * kMiB, 2 * kMiB, '\0'));
  EXPECT_EQ(system.Run(CheckVolume(system.reader_volume))->allocated_bytes,
            3 * kMiB + kExtentAlignmentBytes);
}

TEST(FileSystemTest, SeriesOfHolesIsFreedTogetherExceptWhereWritten) {
  static constexpr uint64_t kUnitBytes = kExtentAlignmentBytes;
  TestFileSystem system;
  std::string contents(40 * kUnitBytes, 'a');
  const InodeNumber file = system.CreateFile("file", contents);
  for (uint64_t offset = 0; offset < contents.size(); offset += 4 * kUnitBytes) {
    ASSERT_EQ(system.Run(system.writer->PunchHole(file, {offset, 3 * kUnitBytes})), 0);
    contents.replace(offset, 3 * kUnitBytes, 3 * kUnitBytes, '\0');
  }
  ASSERT_EQ(system.Run(system.writer->Write(file, 5 * kUnitBytes + 1, Buffer::CopyFrom("b"))), 0);
  contents[5 * kUnitBytes + 1] = 'b';
  ASSERT_EQ(system.Run(system.writer->Allocate(file, {8 * kUnitBytes, 1}, /*keep_size=*/true)), 0);
  system.scheduler.RunFor(5s);
  EXPECT_TRUE(system.ReadFile(*system.reader, file) == contents);
  EXPECT_EQ(system.reader->GetMetadata().GetAllocatedBytes(), 12 * kUnitBytes);
  EXPECT_EQ(system.reader->GetMetadata().FindInode(file)->attributes.truncation_count, 2);
}

TEST(FileSystemTest, OnlyDenseFileAllocatesAhead) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", std::string(kMiB, 'a'));
  for (const uint64_t offset : {kMiB, 8 * kMiB}) {
    ASSERT_EQ(system.Run(system.writer->Write(file, offset, Buffer::CopyFrom("b"))), 0);
  }
  EXPECT_EQ(system.writer->GetMetadata().GetAllocatedBytes(),
            kMiB + kMiB / 8 + kExtentAlignmentBytes);
}

TEST(FileSystemTest, ReplacedFileStaysReadableUntilTimeoutOrLackOfSpace) {
  for (const bool needs_space : {false, true}) {
    TestFileSystem system(/*seed=*/1, /*volume_bytes=*/4 * kMiB, /*region_bytes=*/64 * kKiB);
    const InodeNumber file = system.CreateFile("file", std::string(3 * kMiB, 'a'));
    system.CreateFile("next", "");
    ASSERT_EQ(system.Run(system.writer->Rename({kRootInode, "next"}, {kRootInode, "file"}, true)),
              0);
    system.scheduler.RunFor(1s);
    EXPECT_EQ(system.Run(system.reader->Read(file, {0, 1})).data.view(), "a");
    if (needs_space) {
      system.CreateFile("other", std::string(3 * kMiB, 'b'));
    } else {
      system.scheduler.RunFor(2s);
    }
    EXPECT_EQ(system.Run(system.reader->Read(file, {0, 1})).error, ESTALE);
  }
}

TEST(FileSystemTest, WriteFollowsDeferredDiscardThatItOverlaps) {
  TestFileSystem system;
  DataCache cache(/*capacity_bytes=*/0);
  WriteQueue queue(*system.writer_volume, system.clock, cache);
  const uint64_t data_offset = system.GetSuperblock().GetDataOffset();
  for (uint64_t index = 0; index < 1000; ++index) queue.StartDiscard({data_offset + index, 1}, {});
  queue.StartWrite(data_offset + 999, Buffer::CopyFrom("n"), {});
  ASSERT_TRUE(system.Run(queue.WaitForInode(0)).ok());
  EXPECT_EQ(system.storage.bytes.substr(data_offset, 1000), std::string(999, '\0') + "n");
}

TEST(FileSystemTest, LargeEntryFitsSmallestLogAndIsAtomic) {
  constexpr size_t kFileCount = 1500;
  TestFileSystem system(/*seed=*/1, /*volume_bytes=*/16 * kMiB, /*region_bytes=*/4 * kMiB);
  for (size_t index = 0; index < kFileCount; ++index) {
    const EntryName entry = {kRootInode, fmt::format("{:0200}", index)};
    ASSERT_EQ(system.Run(system.writer->Create(entry, {.mode = S_IFREG})), 0);
  }
  while (system.reader->GetMetadata().FindInode(kRootInode)->entries.size() < kFileCount) {
    ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
  }
  EXPECT_LE(system.storage.max_write_bytes, 128 * kKiB);
}

TEST(FileSystemTest, TrimZeroesFreeSpaceAndSparesFilesCreatedMeanwhile) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    TestFileSystem system(seed);
    std::vector<InodeNumber> files = {system.CreateFile("first", "data")};
    Task<> trim = system.writer->TrimFreeSpace();
    for (int index = 0; index < 5; ++index) {
      files.push_back(system.CreateFile(std::to_string(index), "data"));
    }
    system.Run(std::move(trim));
    for (const InodeNumber file : files) ASSERT_EQ(system.ReadFile(*system.reader, file), "data");
    ASSERT_EQ(system.storage.bytes.back(), '\0');
  }
}

TEST(FileSystemTest, NeitherEntryNorDumpPrecedesAppendedData) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "a");
  for (std::string expected = "a"; system.GetSuperblock().generation < 2; expected += 'a') {
    system.storage.full_range = {system.GetSuperblock().GetDataOffset(), kMiB};
    ASSERT_EQ(system.Run(system.writer->Write(file, expected.size(), Buffer::CopyFrom("a"))), 0);
    system.scheduler.RunFor(1s);
    ASSERT_EQ(system.ReadFile(*system.reader, file), expected);
    system.storage.full_range = {};
    ASSERT_EQ(system.Run(system.writer->Sync(file)), 0);
  }
}

// The kernel does not order an asynchronous write with a truncation.
TEST(FileSystemTest, TruncatedBytesAreNotOverwrittenBeforeTruncationIsDurable) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  system.storage.full_range = {0, system.GetSuperblock().GetDataOffset()};
  const Task<Errno> truncation = system.writer->ChangeAttributes(file, {.size_bytes = 1});
  const Task<Errno> write = system.writer->Write(file, 7, Buffer::CopyFrom("!"));
  system.scheduler.RunFor(1s);
  EXPECT_EQ(system.ReadFile(*system.reader, file), "contents");
  system.storage.full_range = {};
  system.scheduler.RunFor(5s);
  EXPECT_EQ(system.ReadFile(*system.reader, file), "c" + std::string(6, '\0') + "!");
}

TEST(FileSystemTest, MountsFailAfterVolumeIsFormattedAgain) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  ASSERT_EQ(system.Run(system.reader->Refresh()), 0);
  FakeVolume volume(system.scheduler, system.storage, /*is_writer=*/true);
  ASSERT_TRUE(system.Run(FormatVolume(volume, {2, 0, 0, kMinRegionBytes})).ok());
  EXPECT_EQ(system.Run(system.reader->Read(file, {0, 8})).error, EIO);
  EXPECT_EQ(system.Run(system.writer->Read(file, {0, 8})).error, EIO);
}

TEST(CheckVolumeTest, DetectsDamageToEveryMetadataByte) {
  TestFileSystem system;
  system.CreateFile("file", "contents");
  JournalReader journal(system.reader_volume);
  ASSERT_TRUE(system.Run(journal.Refresh(kNoTimeout)).ok());
  const JournalPosition& end = journal.GetState().position;
  const ByteRange entries = {end.superblock.GetRegionOffset(),
                             end.used_bytes + sizeof(EntryHeader)};
  for (const ByteRange& range : {kSuperblockRange, entries}) {
    for (uint64_t offset = range.offset; offset < range.end(); ++offset) {
      system.storage.bytes[offset] ^= 1;
      EXPECT_FALSE(system.Run(CheckVolume(system.reader_volume)).ok()) << offset;
      system.storage.bytes[offset] ^= 1;
    }
  }
  EXPECT_TRUE(system.Run(CheckVolume(system.reader_volume)).ok());
}

TEST(CheckVolumeTest, RefusesUnknownVersion) {
  TestFileSystem system;
  system.storage.bytes[offsetof(Superblock, version)] = 9;
  EXPECT_THAT(GetCheckError(system), HasSubstr("format version 9"));
}

TEST(CheckVolumeTest, DetectsOverlappingExtents) {
  TestFileSystem system;
  const InodeNumber file = system.CreateFile("file", "contents");
  Transaction transaction;
  transaction.MapExtent(file, {kMiB, {system.GetSuperblock().GetDataOffset(), 64 * kKiB}});
  AppendEntry(system, transaction);
  EXPECT_THAT(GetCheckError(system), HasSubstr("overlaps another"));
}

TEST(CheckVolumeTest, DetectsDirectoryCycle) {
  TestFileSystem system;
  Transaction transaction;
  transaction.PutInode(2, {.mode = S_IFDIR});
  transaction.AddEntry(2, "self", 2);
  AppendEntry(system, transaction);
  EXPECT_THAT(GetCheckError(system), HasSubstr("unreachable from the root"));
}

TEST(CheckVolumeTest, DetectsEntryWithoutInode) {
  TestFileSystem system;
  Transaction transaction;
  transaction.AddEntry(kRootInode, "name", 7);
  AppendEntry(system, transaction);
  EXPECT_THAT(GetCheckError(system), HasSubstr("type 3 for inode 1 is invalid"));
}

}  // namespace
}  // namespace cleat::cleatfs
