#include "client/remote_snapshot.h"

#include "base/blocks.h"
#include "client/awaited_call.h"

namespace cleat {
namespace {

constexpr uint64_t kHoleUnitBytes = 2 * kMiB;

}  // namespace

RemoteSnapshot::RemoteSnapshot(ClusterConnections& cluster, const proto::VolumeRoutes& routes,
                               proto::ReportUseRequest identity)
    : RemoteVolume(cluster, routes, std::move(identity)),
      snapshot_{routes.snapshot().snapshot_id(), routes.snapshot().name(),
                routes.snapshot().identity(), routes.snapshot().size_bytes(),
                routes.snapshot().creation_time_seconds()} {}

Task<Result<Buffer>> RemoteSnapshot::Read(ByteRange range, Duration timeout) {
  const Instant start_time = GetRouter().GetClock().Now();
  CLEAT_CO_ASSIGN_OR_RETURN(Buffer data, co_await RemoteVolume::Read(range, timeout));
  const Duration elapsed = GetRouter().GetClock().Now() - start_time;
  CLEAT_CO_RETURN_IF_ERROR(co_await ConfirmNotDeleted(std::max(timeout - elapsed, Duration())));
  co_return data;
}

Task<Status> RemoteSnapshot::ConfirmNotDeleted(Duration timeout) {
  Router& router = GetRouter();
  if (router.GetObservedWriterEpoch() <= router.GetLeaderWriterEpoch()) co_return Status();
  co_return co_await router.RefreshSize(timeout, /*required_size_bytes=*/0);
}

Task<Result<LeadingRun>> RemoteSnapshot::FindLeadingRun(ByteRange range) {
  CLEAT_CO_ASSIGN_OR_RETURN(const ChangeList changes, co_await ListChangesIn(range, 0));
  // In the units of a volume's holes, or a sparse snapshot would take a request for each page.
  const ByteRange listed_range = ByteRange::FromBounds(range.offset, changes.next_offset);
  uint64_t data_end = range.offset;
  for (const ChangedRange& change : changes.ranges) {
    if (!change.has_data) continue;
    const ByteRange units = ByteRange::FromBounds(AlignDown(change.range.offset, kHoleUnitBytes),
                                                  AlignUp(change.range.end(), kHoleUnitBytes));
    if (units.offset > data_end && data_end == range.offset) {
      co_return LeadingRun{units.offset - range.offset, /*is_hole=*/true};
    }
    if (units.offset > data_end) break;
    data_end = std::min(units.end(), listed_range.end());
  }
  if (data_end == range.offset) co_return LeadingRun{listed_range.length, /*is_hole=*/true};
  co_return LeadingRun{data_end - range.offset, /*is_hole=*/false};
}

Task<Result<ChangeList>> RemoteSnapshot::ListChanges(SnapshotId base_id, uint64_t base_size_bytes,
                                                     uint64_t offset) {
  // A chunk that a later resize has added may hold writes with an ID below `base_id`.
  const bool is_chunk_in_base = offset / kChunkBytes * kChunkBytes < base_size_bytes;
  return ListChangesIn(ByteRange::FromBounds(offset, GetSizeBytes()),
                       is_chunk_in_base ? base_id : 0);
}

Task<Result<ChangeList>> RemoteSnapshot::ListChangesIn(ByteRange range, SnapshotId base_id) {
  if (range.empty() || !range.FitsWithin(GetSizeBytes()))
    co_return MakeOutOfRangeError(range, GetSizeBytes());
  const uint64_t chunk_index = range.offset / kChunkBytes;
  const uint64_t chunk_offset = chunk_index * kChunkBytes;
  range = range.Intersect({chunk_offset, kChunkBytes});
  const ListChangesRequest request{{GetId(), chunk_index},
                                   WidenToBlocks({range.offset - chunk_offset, range.length}),
                                   snapshot_.id,
                                   base_id};
  AwaitedPrimaryCall call(GetRouter(), chunk_index, kListChanges, {request});
  CLEAT_CO_RETURN_IF_ERROR(TranslateReadStatus(co_await call.CallPrimary({0, /*is_read=*/true})));
  CLEAT_CO_RETURN_IF_ERROR(co_await ConfirmNotDeleted(kNoTimeout));
  ChangeList changes{std::min(chunk_offset + call.GetResponse().next_offset, range.end())};
  if (changes.next_offset <= range.offset) {
    co_return Status(StatusCode::kCorruptData, "chunk {} has listed no range", chunk_index);
  }
  const Buffer payload = call.TakePayload();
  for (std::string_view bytes = payload.view();
       const auto run = ConsumeStruct<ChangedRun>(bytes);) {
    const ByteRange changed =
        range.Intersect({chunk_offset + run->range.offset, run->range.length});
    if (!changed.empty()) changes.ranges.push_back({changed, run->has_data != 0});
  }
  co_return changes;
}

}  // namespace cleat
