// Random operations, crashes and concurrent readers, compared with a Reference.
// CLEAT_SEED_COUNT overrides the number of seeds.

#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "unit/fs/reference.h"
#include "unit/fs/test_file_system.h"

namespace cleat::cleatfs {
namespace {

constexpr uint64_t kPageBytes = 16 * kKiB;
constexpr uint64_t kMaxOffset = 640 * kKiB;
constexpr int kStepCount = 450;

struct Coverage {
  uint64_t lossy_crash_count = 0;
  uint64_t dump_count = 0;
  uint64_t no_space_count = 0;
  uint64_t stale_read_count = 0;
};

struct PastWrite {
  ByteRange range;
  std::string data;
};

// These files change only in whole pages, so that each of their pages must be one version's.
bool IsPaged(InodeNumber number) { return number % 2 == 0; }

class PropertyRun {
 public:
  PropertyRun(uint64_t seed, Coverage& coverage)
      : system_(seed, (1 + seed % 2) * kMiB), random_(seed), coverage_(coverage) {}

  // Adds scans, and replaces some crashes with promotions.
  void EnableCacheAndPromotion() {
    system_.writer_options.cache_bytes = random_.DrawChoice({96 * kKiB, 512 * kKiB, 8 * kMiB});
    system_.RestartWriter();
    standby_ = *system_.Run(Reader::Open(system_.reader_volume, system_.clock));
  }

  void RunSteps() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      RunStep();
      if (random_.DrawBool(0.3)) {
        system_.scheduler.RunFor(random_.DrawLogUniformDuration({10us, 5ms}));
      }
    }
    ASSERT_TRUE(system_.Run(system_.writer->Close()).ok());
    for (Task<>& read : reads_) system_.Run(std::move(read));
    ASSERT_EQ(system_.Run(system_.reader->Refresh()), 0);
    EXPECT_TRUE(history_.back().MatchesMetadata(system_.reader->GetMetadata()));
    coverage_.dump_count += system_.GetSuperblock().generation;
  }

 private:
  Writer& GetWriter() const { return *system_.writer; }

  void RunStep() {
    const uint64_t choice = random_.DrawIndex(100);
    const InodeNumber file = DrawNode(S_IFREG);
    if (choice < 3) return CrashAndCheck();
    if (choice < 6) return Sync(DrawNode(S_IFDIR));
    if (choice < 33 || file == 0) return ChangeNames(file);
    if (choice < 39) return Sync(file);
    if (choice < 52) return reads_.push_back(ReadConcurrently(file));
    if (choice < 64) return CheckWriterRead(file);
    if (choice < 66) {
      EXPECT_TRUE(system_.ReadFile(GetWriter(), file) == *history_.back().FindContents(file));
      return;
    }
    ChangeFile(file);
  }

  // Leaves prefetches in progress, which the next changes overlap.
  void CheckScan(InodeNumber file) {
    const std::string_view contents = *history_.back().FindContents(file);
    ByteRange range = {random_.DrawIndex(contents.size() + 1), 8 * kKiB};
    for (uint64_t count = 3 + random_.DrawIndex(20); count > 0 && range.offset <= contents.size();
         --count, range.offset = range.end()) {
      const ReadResult result = system_.Run(GetWriter().Read(file, range));
      ASSERT_EQ(result.error, 0);
      ASSERT_TRUE(result.data.view() == contents.substr(range.offset, range.length))
          << range.offset;
    }
  }

  void CheckWriterRead(InodeNumber file) {
    if (standby_ && random_.DrawBool()) return CheckScan(file);
    const std::string_view contents = *history_.back().FindContents(file);
    const ByteRange range = {random_.DrawIndex(contents.size() + 1),
                             random_.DrawLogUniform(kKiB, 80 * kKiB)};
    const ReadResult result = system_.Run(GetWriter().Read(file, range));
    ASSERT_EQ(result.error, 0);
    ASSERT_TRUE(result.data.view() == contents.substr(range.offset, range.length)) << range.offset;
  }

  // Returns 0 if there is none.
  InodeNumber DrawNode(uint32_t type) {
    std::vector<InodeNumber> numbers;
    for (const auto& [number, node] : history_.back().GetNodes()) {
      if ((node.mode & S_IFMT) == type) numbers.push_back(number);
    }
    return numbers.empty() ? 0 : random_.DrawElement(numbers);
  }

  EntryName DrawEntry() { return {DrawNode(S_IFDIR), random_.DrawChoice({"a", "b", "c"})}; }

  // Appends a version, before the operation, so that a concurrent read may see it.
  Reference& AddVersion() { return history_.emplace_back(Reference(history_.back())); }

  void ChangeNames(InodeNumber file) {
    const EntryName entry = DrawEntry();
    const EntryName target = DrawEntry();
    const bool flag = random_.DrawBool(0.2);
    const uint64_t choice = random_.DrawIndex(10);
    Reference& next = AddVersion();
    Errno expected = 0;
    Task<Errno> actual;
    if (choice < 3) {
      const InodeNumber number = GetWriter().GetMetadata().GetNextInodeNumber();
      const uint32_t mode = flag ? S_IFDIR : S_IFREG;
      expected = next.Create(entry, number, mode);
      if (expected == 0) creation_versions_[number] = history_.size() - 1;
      actual = GetWriter().Create(entry, {.mode = mode});
    } else if (choice < 7) {
      expected = next.Remove(entry, flag);
      actual = GetWriter().Remove(entry, flag);
    } else if (choice < 9 || file == 0) {
      expected = next.Rename(entry, target, !flag);
      actual = GetWriter().Rename(entry, target, !flag);
    } else {
      expected = next.Link(entry, file);
      actual = GetWriter().Link(entry, file);
    }
    EXPECT_EQ(system_.Run(std::move(actual)), expected);
  }

  ByteRange DrawRange(InodeNumber file) {
    const uint64_t size = history_.back().FindContents(file)->size();
    const uint64_t offset = random_.DrawChoice(
        {std::min(size, kMaxOffset), random_.DrawIndex(size + 1), random_.DrawIndex(kMaxOffset)});
    const uint64_t length = random_.DrawLogUniform(1, 100 * kKiB);
    if (!IsPaged(file)) return {offset, length};
    return {AlignDown(offset, kPageBytes), AlignUp(length, kPageBytes)};
  }

  void ChangeFile(InodeNumber file) {
    const uint64_t size = history_.back().FindContents(file)->size();
    const uint64_t choice = random_.DrawIndex(20);
    const bool rewrites = choice >= 1 && choice < 5 && last_writes_.contains(file);
    const ByteRange range = rewrites ? last_writes_[file].range : DrawRange(file);
    Reference& next = AddVersion();
    Task<Errno> actual;
    if (choice < 12) {
      std::string data(range.length,
                       static_cast<char>(choice == 0 ? 0 : 1 + history_.size() % 255));
      if (rewrites) {  // As a commit log does: most bytes stay the same.
        const char value = data.front();
        data = last_writes_[file].data;
        data[random_.DrawIndex(data.size())] = value;
      }
      last_writes_[file] = {range, data};
      next.Write(file, range.offset, data);
      actual = GetWriter().Write(file, range.offset, Buffer::CopyFrom(data));
    } else if (choice < 16) {
      next.Resize(file, range.offset);
      actual = GetWriter().ChangeAttributes(file, {.size_bytes = range.offset});
    } else if (choice < 18) {
      const bool keep_size = random_.DrawBool();
      if (!keep_size) next.Resize(file, std::max(size, range.end()));
      actual = GetWriter().Allocate(file, range, keep_size);
    } else if (choice < 19) {
      const ByteRange hole = range.Intersect({0, size});
      if (!hole.empty()) next.Write(file, hole.offset, std::string(hole.length, '\0'));
      actual = GetWriter().PunchHole(file, range);
    } else {
      const auto permissions = static_cast<uint32_t>(random_.DrawIndex(01000));
      next.SetMode(file, S_IFREG | permissions);
      actual = GetWriter().ChangeAttributes(file, {.permissions = permissions});
    }
    const Errno error = system_.Run(std::move(actual));
    if (error == 0) return;
    ASSERT_EQ(error, ENOSPC);
    history_.pop_back();
    ++coverage_.no_space_count;
    EXPECT_LT(system_.Run(GetWriter().GetUsage()).free_bytes,
              range.length + 2 * kExtentAlignmentBytes);
  }

  void Sync(InodeNumber number) {
    ASSERT_EQ(system_.Run(GetWriter().Sync(number)), 0);
    synced_versions_[number] = history_.size() - 1;
    // Every metadata change up to the node's last is now durable.
    for (size_t index = history_.size() - 1; index > durable_version_; --index) {
      if (HasSameMetadata(history_[index - 1], history_[index], number)) continue;
      durable_version_ = index;
    }
  }

  static bool HasSameMetadata(const Reference& first, const Reference& second, InodeNumber number) {
    if (first.FindContents(number) == nullptr) return false;
    const Reference::Node& before = first.GetNodes().at(number);
    const Reference::Node& after = second.GetNodes().at(number);
    return before.mode == after.mode && before.entries == after.entries &&
           before.contents->size() == after.contents->size();
  }

  size_t GetOldestAllowedVersion(InodeNumber file) {
    return std::max(synced_versions_[file], creation_versions_[file]);
  }

  // Checks that each byte, or page, of `data` is that of a version from `first_version` on.
  void CheckContents(InodeNumber file, std::string_view data, size_t first_version) {
    std::set<const std::string*> versions;
    for (size_t index = first_version; index < history_.size(); ++index) {
      if (const std::string* contents = history_[index].FindContents(file))
        versions.insert(contents);
    }
    EXPECT_TRUE(std::ranges::any_of(
        versions, [&](const std::string* contents) { return contents->size() == data.size(); }))
        << "inode " << file << " has size " << data.size();
    const auto matches_version = [&](uint64_t offset, uint64_t length) {
      const std::string_view part = data.substr(offset, length);
      return std::ranges::any_of(versions, [&](const std::string* contents) {
        return offset < contents->size() && contents->compare(offset, part.size(), part) == 0;
      });
    };
    for (uint64_t page = 0; page < data.size(); page += kPageBytes) {
      if (matches_version(page, kPageBytes)) continue;
      ASSERT_FALSE(IsPaged(file)) << "inode " << file << ", page at " << page;
      for (uint64_t offset = page; offset < std::min(page + kPageBytes, data.size()); ++offset) {
        ASSERT_TRUE(matches_version(offset, 1)) << "inode " << file << ", offset " << offset;
      }
    }
  }

  Task<> ReadConcurrently(InodeNumber file) {
    const size_t first_version = GetOldestAllowedVersion(file);
    if (creation_versions_[file] > durable_version_) co_return;
    const ReadResult result = co_await system_.reader->Read(file, {0, 4 * kMiB});
    if (result.error == 0) {
      CheckContents(file, result.data.view(), first_version);
    } else {
      ++coverage_.stale_read_count;
      EXPECT_EQ(result.error, ESTALE);
      EXPECT_EQ(history_.back().FindContents(file), nullptr);
    }
  }

  void CrashAndCheck() {
    if (standby_ && random_.DrawBool()) {
      system_.PromoteReader(*standby_);
      standby_ = *system_.Run(Reader::Open(system_.reader_volume, system_.clock));
    } else {
      system_.RestartWriter();
    }
    size_t index = history_.size() - 1;
    while (!history_[index].MatchesMetadata(GetWriter().GetMetadata())) {
      ASSERT_GT(index--, durable_version_) << "the metadata is no prefix of the changes";
    }
    if (index + 1 < history_.size()) ++coverage_.lossy_crash_count;
    Reference recovered = history_[index];
    for (const auto& [number, node] : history_[index].GetNodes()) {
      if (!S_ISREG(node.mode)) continue;
      const std::string contents = system_.ReadFile(GetWriter(), number);
      CheckContents(number, contents, GetOldestAllowedVersion(number));
      recovered.Write(number, 0, contents);
    }
    history_.push_back(recovered);
    durable_version_ = history_.size() - 1;
    for (const auto& [number, node] : recovered.GetNodes()) {
      synced_versions_[number] = durable_version_;
    }
    EXPECT_EQ(GetWriter().GetMetadata().GetInodes().size(), recovered.GetNodes().size());
    EXPECT_TRUE(system_.Run(CheckVolume(system_.reader_volume)).ok());
  }

  TestFileSystem system_;
  std::unique_ptr<Reader> standby_;
  Random random_;
  Coverage& coverage_;
  std::vector<Reference> history_ = {Reference()};  // A version is an index into it.
  size_t durable_version_ = 0;                      // Counts metadata versions.
  std::map<InodeNumber, size_t> creation_versions_;
  std::map<InodeNumber, size_t> synced_versions_;
  std::map<InodeNumber, PastWrite> last_writes_;
  std::vector<Task<>> reads_;
};

void RunSeeds(bool has_cache_and_promotion) {
  const char* variable = std::getenv("CLEAT_SEED_COUNT");
  const uint64_t seed_count = variable == nullptr ? 200 : std::stoull(variable);
  Coverage coverage;
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    PropertyRun run(seed, coverage);
    if (has_cache_and_promotion) run.EnableCacheAndPromotion();
    run.RunSteps();
  }
  EXPECT_GT(coverage.lossy_crash_count, 0);
  EXPECT_GT(coverage.dump_count, 0);
  EXPECT_GT(coverage.no_space_count, 0);
  EXPECT_GT(coverage.stale_read_count, 0);
}

TEST(FileSystemPropertyTest, MatchesReferenceThroughCrashes) {
  RunSeeds(/*has_cache_and_promotion=*/false);
}

TEST(FileSystemPropertyTest, MatchesReferenceWithCacheAndPromotions) {
  RunSeeds(/*has_cache_and_promotion=*/true);
}

}  // namespace
}  // namespace cleat::cleatfs
