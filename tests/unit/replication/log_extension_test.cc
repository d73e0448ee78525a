#include "replication/log_extension.h"

#include <gmock/gmock.h>

namespace cleat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

RepeatedWrite MakeDiscard(RequestId id, ByteRange range,
                          absl::InlinedVector<RequestId, 2> depends_on = {}) {
  return {{{.range = range, .writer_epoch = 1, .request_id = id, .type = RecordType::kDiscard}},
          std::move(depends_on)};
}

TEST(LogExtensionTest, AddsEachMissingWriteWhoseDependenciesArePresent) {
  const std::vector writes = {MakeDiscard(1, {0, 8}), MakeDiscard(2, {0, 8}, {1}),
                              MakeDiscard(4, {8, 8}, {3}), MakeDiscard(5, {0, 8}, {2})};
  RequestTable requests(1);
  requests.Apply(writes[0].record.header);
  const LogExtension extension = SequenceRepeatedWrites(writes, 7, 10, requests);
  std::vector<std::tuple<RequestId, Epoch, Seq>> added;
  added.reserve(extension.records.size());
  for (const Record& record : extension.records) {
    added.emplace_back(record.header.request_id, record.header.epoch, record.header.seq);
  }
  EXPECT_THAT(added, ElementsAre(std::tuple(2U, 7U, 11U), std::tuple(5U, 7U, 12U)));
  EXPECT_THAT(extension.refusals, IsEmpty());
}

TEST(LogExtensionTest, RefusesAWriteAfterAFenceOrACut) {
  RequestTable after_cut(1);
  after_cut.Apply(MakeSnapshotMarker({}, 1));
  for (const RequestTable& requests : {RequestTable(2), after_cut}) {
    const LogExtension extension =
        SequenceRepeatedWrites(std::vector{MakeDiscard(1, {0, 8})}, 7, 10, requests);
    EXPECT_THAT(extension.records, IsEmpty());
    EXPECT_THAT(extension.refusals, ElementsAre(Key(1U)));
  }
}

// The held copy has `held_id`. The writer had `issue_id` at first, and has `writer_id` now.
RepeatedWrite MakeDiscardWithSnapshotIds(RequestId id, SnapshotId issue_id, SnapshotId held_id,
                                         SnapshotId writer_id) {
  RepeatedWrite write = MakeDiscard(id, {8 * id, 8});
  write.record.header.snapshot_id = held_id;
  write.min_snapshot_id = issue_id;
  write.max_snapshot_id = writer_id;
  return write;
}

// Its snapshot has no description.
RequestTable MakeTableAfterCut(SnapshotId id) {
  RequestTable requests(1);
  requests.Apply(MakeSnapshotMarker({}, id));
  return requests;
}

// K1211, K1212
TEST(LogExtensionTest, EachWriteGetsItsLowestPossibleSnapshotId) {
  const std::vector writes = {
      MakeDiscardWithSnapshotIds(1, 1, 1, 4), MakeDiscardWithSnapshotIds(2, 2, 4, 4),
      MakeDiscardWithSnapshotIds(3, 3, 4, 4), MakeDiscardWithSnapshotIds(4, 4, 4, 4)};
  const LogExtension extension = SequenceRepeatedWrites(writes, 7, 10, MakeTableAfterCut(2));
  std::vector<SnapshotId> ids;
  ids.reserve(extension.records.size());
  for (const Record& record : extension.records) ids.push_back(record.header.snapshot_id);
  EXPECT_THAT(ids, ElementsAre(2, 2, 3, 4));
  EXPECT_FALSE(extension.needs_third_member);
}

TEST(LogExtensionTest, WriteThatMayPrecedeALiveCutNeedsTheThirdMember) {
  const auto needs_third_member = [](const RequestTable& requests, SnapshotId issue_id,
                                     SnapshotId gap_id) {
    const std::vector writes = {MakeDiscardWithSnapshotIds(1, issue_id, 2, 2)};
    return SequenceRepeatedWrites(writes, 7, 10, requests, gap_id).needs_third_member;
  };
  EXPECT_TRUE(needs_third_member(MakeTableAfterCut(2), /*issue_id=*/1, /*gap_id=*/1));
  EXPECT_FALSE(needs_third_member(MakeTableAfterCut(2), /*issue_id=*/2, /*gap_id=*/1));
  EXPECT_FALSE(needs_third_member(MakeTableAfterCut(2), /*issue_id=*/1, /*gap_id=*/2));
  RequestTable with_write = MakeTableAfterCut(2);
  with_write.Apply(MakeDiscard(1, {8, 8}).record.header);
  EXPECT_FALSE(needs_third_member(with_write, /*issue_id=*/1, /*gap_id=*/1));
  RequestTable with_deletion(1);
  with_deletion.Apply(MakeSnapshotMarker({}, 2, {2, 2}));
  EXPECT_FALSE(needs_third_member(with_deletion, /*issue_id=*/1, /*gap_id=*/1));
}

TEST(LogExtensionTest, TooManyCutsNeedTheThirdMember) {
  std::vector<RepeatedWrite> writes;
  for (uint64_t id = 1; id <= kMaxRepeatedCuts + 1; ++id) {
    writes.push_back(MakeDiscardWithSnapshotIds(id, id, id, id));
    EXPECT_EQ(SequenceRepeatedWrites(writes, 7, 10, RequestTable(1)).needs_third_member,
              id > kMaxRepeatedCuts);
  }
}

// K1250
TEST(LogExtensionTest, OnlyALaterCompletedBelowExcludesAnAbsentCancelledWrite) {
  std::vector writes = {MakeDiscard(2, {0, 8})};
  RecordHeader later = MakeDiscard(3, {8, 8}).record.header;
  later.completed_below = 3;
  EXPECT_FALSE(ExcludesCancelledWrite(std::vector{later}, writes));
  writes[0].is_cancelled = true;
  EXPECT_TRUE(ExcludesCancelledWrite(std::vector{later}, writes));
  EXPECT_FALSE(ExcludesCancelledWrite(std::vector{writes[0].record.header, later}, writes));
  later.completed_below = 2;
  EXPECT_FALSE(ExcludesCancelledWrite(std::vector{later}, writes));
}

TEST(LogExtensionTest, OnlyALaterOverlappingWriteIsADependent) {
  const std::vector added = {MakeDiscard(2, {0, 8}).record};
  const auto has_dependent = [&](RequestId id, ByteRange range) {
    return HasDependentRecord(std::vector{MakeDiscard(id, range).record.header}, added);
  };
  EXPECT_TRUE(has_dependent(3, {4, 8}));
  EXPECT_FALSE(has_dependent(3, {8, 8}));
  EXPECT_FALSE(has_dependent(1, {0, 8}));
}

}  // namespace
}  // namespace cleat
