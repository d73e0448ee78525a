#include "fs/metadata_dumper.h"

#include <gtest/gtest.h>

#include "fs/format.h"
#include "support/scheduler.h"

namespace cleat::cleatfs {
namespace {

// Omits the boundaries between adjacent extents.
std::string DescribeMetadata(const Metadata& metadata) {
  std::string text = fmt::to_string(metadata.GetNextInodeNumber());
  for (const auto& [number, inode] : metadata.GetInodes()) {
    text += fmt::format("\n{} {} {}", number, inode.attributes.mode, inode.attributes.size_bytes);
    for (const auto& [name, child] : inode.entries) text += fmt::format(" {}={}", name, child);
    for (const auto& [file_offset, range] : inode.extents.FindExtents()) {
      for (uint64_t offset = 0; offset < range.length; offset += kExtentAlignmentBytes) {
        text += fmt::format(" {}@{}", file_offset + offset, range.offset + offset);
      }
    }
  }
  return text;
}

// Returns one record, which may be invalid.
Transaction DrawRecord(Random& random) {
  const auto draw_inode = [&] { return 1 + random.DrawIndex(6); };
  const auto draw_offset = [&] { return random.DrawIndex(12) * kExtentAlignmentBytes; };
  const InodeNumber number = draw_inode();
  const std::string name = random.DrawChoice({"a", "b", "c"});
  const uint64_t choice = random.DrawIndex(12);
  Transaction record;
  if (choice < 2) {
    const uint32_t mode = number % 2 == 1 ? S_IFDIR : S_IFREG;
    record.PutInode(number, {.size_bytes = draw_offset(), .mode = mode});
  } else if (choice < 3) {
    record.DeleteInode(number);
  } else if (choice < 5) {
    record.AddEntry(number, name, draw_inode());
  } else if (choice < 7) {
    record.RemoveEntry(number, name);
  } else if (choice < 8) {
    record.UnmapTail(number, draw_offset());
  } else {
    const uint64_t length = (1 + random.DrawIndex(3)) * kExtentAlignmentBytes;
    record.MapExtent(number, {draw_offset(), {draw_offset(), length}});
  }
  return record;
}

TEST(MetadataDumperTest, OutputEqualsMetadataThatChangesBetweenSteps) {
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    Random random(seed);
    Metadata metadata;
    for (int index = 0; index < 200; ++index) {
      std::ignore = metadata.ApplyRecords(DrawRecord(random).GetBytes());
    }
    Metadata copy;
    for (MetadataDumper dumper(metadata); !dumper.IsFinished();) {
      dumper.AdvanceCursor(/*slice_bytes=*/1);
      for (uint64_t count = random.DrawIndex(40); count > 0; --count) {
        const Transaction record = DrawRecord(random);
        if (metadata.ApplyRecords(record.GetBytes()).ok()) dumper.RecordChanges(record.GetBytes());
      }
      ASSERT_TRUE(copy.ApplyRecords(dumper.TakeOutput().GetBytes()).ok()) << seed;
    }
    ASSERT_EQ(DescribeMetadata(copy), DescribeMetadata(metadata)) << seed;
  }
}

}  // namespace
}  // namespace cleat::cleatfs
