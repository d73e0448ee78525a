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
