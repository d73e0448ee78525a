#include <gtest/gtest.h>

#include <algorithm>

#include "replication/request_table.h"

namespace cleat {
namespace {

TEST(SnapshotTableTest, ResultSurvivesFencesAndEncodingInAnyOrder) {
  std::vector<RecordHeader> records = {
      MakeSnapshotMarker({}, 3, {1, 2}),
      {.writer_epoch = 1, .request_id = 1, .type = RecordType::kDiscard, .snapshot_id = 4},
      MakeSnapshotMarker({}, 6, {5, 5}),
      {.writer_epoch = 2, .type = RecordType::kFence, .snapshot_id = 7}};
  do {
    RequestTable table;
    for (const RecordHeader& record : records) table.Apply(record);
    EXPECT_EQ(table.GetSnapshots().ListLiveIds(), (std::vector<SnapshotIdRange>{{3, 4}, {6, 7}}));
    EXPECT_FALSE(table.HasLiveSnapshot(8, 9));
    EXPECT_EQ(RequestTable::Decode(table.Encode()), table);
  } while (std::ranges::next_permutation(records, {}, &RecordHeader::snapshot_id).found);
}

TEST(SnapshotTableTest, OnlyLiveSnapshotsKeepTheirDescriptionsInAnyOrder) {
  std::vector<RecordHeader> records = {
      MakeDescriptionMarker({}, 3, 3, {kGiB, true}), MakeSnapshotMarker({}, 4, {1, 3}),
      MakeDescriptionMarker({}, 5, 4, {2 * kGiB}), MakeDescriptionMarker({}, 6, 5, {kGiB, true})};
  do {
    SnapshotTable table;
    for (const RecordHeader& record : records) table.Apply(record);
    EXPECT_EQ(table.GetDescriptions(),
              (std::map<SnapshotId, SnapshotDescription>{{4, {2 * kGiB}}, {5, {kGiB, true}}}));
    EXPECT_EQ(table.GetImportGuardId(), 5);
    EXPECT_EQ(SnapshotTable::Decode(table.Encode()), table);
    SnapshotTable merged;
    merged.Merge(table);
    EXPECT_EQ(merged, table);
  } while (std::ranges::next_permutation(records, {}, &RecordHeader::snapshot_id).found);
}

TEST(SnapshotTableTest, MalformedEncodingsAreRefused) {
  const std::vector<std::vector<uint64_t>> encodings = {
      {},        {UINT64_MAX},    {5, 1},    {5, 0, 1},       {5, 3, 2},
      {5, 4, 6}, {5, 3, 3, 1, 1}, {5, 0, 0}, {5, 0, 0, 6, 1}, {5, 2, 2, 0, 0, 2, 1}};
  for (const std::vector<uint64_t>& words : encodings) {
    EXPECT_FALSE(SnapshotTable::Decode(ViewArrayBytes<uint64_t>(words)));
  }
}

TEST(SnapshotTableTest, RecordWithoutSnapshotIdKeepsItsEncoding) {
  RecordHeader header{.seq = 9, .type = RecordType::kFence};
  std::string bytes;
  AppendRecordHeader(header, bytes);
  EXPECT_EQ(bytes, ViewBytes(header).substr(0, 80));
  header.snapshot_id = 3;
  AppendRecordHeader(header, bytes);
  std::string_view rest = std::string_view(bytes).substr(80);
  std::string_view truncated = rest.substr(0, rest.size() - 1);
  EXPECT_EQ(ConsumeRecordHeader(rest), header);
  EXPECT_FALSE(ConsumeRecordHeader(truncated));
}

}  // namespace
}  // namespace cleat
