#include "controller/metadata/metadata_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "controller/metadata/chunk_state.h"
#include "controller/metadata/cluster_history.h"
#include "controller/metadata/metadata_keys.h"

namespace cleat {
namespace {

constexpr size_t kLoadPageEntryCount = 5000;
constexpr size_t kMaxConcurrentReads = 6;
constexpr Duration kWatchRetryDelay = 250ms;
constexpr Duration kSilentWatchTimeout = 1s;

// Splits the rest of the key space so that the chunks of `entries`' volumes fill about one page
// each.
std::vector<std::string> ComputeChunkBoundaries(const MetadataSnapshot& entries) {
  std::vector<std::string> boundaries = {std::string(kChunkKeyPrefix)};
  uint64_t chunk_count = 0;
  for (const auto& [key, stored] : entries) {
    proto::VolumeRecord volume;
    if (!key.starts_with(kVolumeKeyPrefix) || !volume.ParseFromString(stored.value)) continue;
    const uint64_t volume_chunk_count = GetChunkCount(volume.size_bytes());
    chunk_count += volume_chunk_count;
    std::string boundary = MakeChunkKey({{volume.volume_id()}});
    if (chunk_count > kLoadPageEntryCount && boundary > boundaries.back()) {
      boundaries.push_back(std::move(boundary));
      chunk_count = volume_chunk_count;
    }
  }
  boundaries.emplace_back(kEndKey);
  return boundaries;
}

// Whether one write can turn the first cluster record into the second. A new cluster, and each
// restore, begins another history of the store. So does the first term after a rollback of etcd.
bool IsNextClusterRecord(const std::string& first_value, const std::string& second_value) {
  proto::ClusterRecord first;
  proto::ClusterRecord second;
  if (!first.ParseFromString(first_value) || !second.ParseFromString(second_value)) {
    return first_value == second_value;
  }
  const uint64_t term = GetTerm(second, 0);
  const bool begins_term = term != GetTerm(first, 0) && second.version() == term;
  return first.cluster_id() == second.cluster_id() &&
         first.restore_version() == second.restore_version() &&
         GetTerm(first, 0) == GetTerm(second, begins_term ? 1 : 0);
}

}  // namespace

MetadataCache::MetadataCache(Runtime& runtime, MetadataStore& store,
                             Callback<void(MetadataSnapshot)> on_discarded)
    : runtime_(runtime),
      store_(store),
      on_discarded_(std::move(on_discarded)),
      follower_(FollowChanges()) {}

const StoredValue* MetadataCache::FindValue(std::string_view key) const {
  const auto entry = entries_.find(std::string(key));
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::ranges::subrange<MetadataSnapshot::const_iterator> MetadataCache::ListValues(
    std::string_view prefix) const {
  const std::string begin(prefix);
  return {entries_.lower_bound(begin), entries_.lower_bound(begin + '\xff')};
}

void MetadataCache::Reload() {
  follower_ = {};
  revision_ = 0;
  follower_ = FollowChanges();
}

Task<> MetadataCache::WaitForLeaderChange() {
  leader_changed_ = {};
  return leader_changed_.GetTask();
}

Task<MetadataSnapshot> MetadataCache::TakeSnapshot(Revision revision) {
  for (;;) {
    const Result<KeyValue> cluster = co_await ReadKey(store_, std::string(kClusterKey));
    if (!cluster.ok()) {
      co_await Sleep(runtime_.clock, kWatchRetryDelay);
      continue;
    }
    co_await WaitForRevision(revision);
    const StoredValue* cached = FindValue(kClusterKey);
    const bool is_other_cluster = cached != nullptr && cached->value != cluster->value;
    const Result<bool> is_current = is_other_cluster ? false : co_await IsLatestChangeStored();
    if (!is_current.ok()) {
      co_await Sleep(runtime_.clock, kWatchRetryDelay);
    } else if (*is_current && revision_ >= revision) {
      break;
    } else {
      Reload();
    }
  }
  follower_ = {};
  co_return std::move(entries_);
}

Task<Result<bool>> MetadataCache::IsLatestChangeStored() {
  const auto latest = std::ranges::max_element(entries_, {}, [](const auto& entry) {
    return entry.first == kLeaderKey ? 0 : entry.second.mod_revision;
  });
  if (latest == entries_.end()) co_return true;
  const StoredValue cached = latest->second;
  CLEAT_CO_ASSIGN_OR_RETURN(const KeyValue stored, co_await ReadKey(store_, latest->first));
  co_return stored.mod_revision == cached.mod_revision&& stored.value == cached.value;
}

Task<> MetadataCache::WaitForRevision(Revision revision) {
  for (Duration timeout = kSilentWatchTimeout; revision_ < revision;) {
    const Task<> advance = advanced_.Wait();
    if (!co_await WaitWithTimeout(runtime_.clock, advance, timeout) && IsLoaded()) {
      // The watch may be on an etcd member that is cut off.
      CLEAT_COVER("silent_watch_restarted");
      follower_ = {};
      follower_ = FollowChanges();
      timeout += kSilentWatchTimeout;
    }
  }
}

Task<> MetadataCache::FollowChanges() {
  for (;;) {
    const Status status = co_await (IsLoaded() ? ApplyChanges() : Load());
    if (status.ok()) continue;
    spdlog::debug("following the metadata: {}", status);
    // After any other error, such as a response that is too large, the same watch would fail again.
    if (status.code() != StatusCode::kUnavailable && status.code() != StatusCode::kTimeout)
      revision_ = 0;
    co_await Sleep(runtime_.clock, kWatchRetryDelay);
  }
}

// etcd 3.4 walks its whole index of a range for every page, so the chunks are read in ranges of one
// page each, several at a time (journal/controller-scale.md).
Task<Status> MetadataCache::Load() {
  if (std::exchange(is_complete_, false)) on_discarded_(std::move(entries_));
  entries_.clear();
  CLEAT_CO_ASSIGN_OR_RETURN(
      const Revision revision,
      co_await LoadRange(std::string(kFirstKey), std::string(kChunkKeyPrefix), 0));
  const std::vector<std::string> boundaries = ComputeChunkBoundaries(entries_);
  std::deque<Task<Result<Revision>>> reads;
  for (size_t index = 1; index < boundaries.size() || !reads.empty();) {
    if (index < boundaries.size() && reads.size() < kMaxConcurrentReads) {
      reads.push_back(LoadRange(boundaries[index - 1], boundaries[index], revision));
      ++index;
    } else {
      CLEAT_CO_RETURN_IF_ERROR(co_await reads.front());
      reads.pop_front();
    }
  }
  revision_ = revision;
  is_complete_ = true;
  spdlog::info("loaded {} metadata keys", entries_.size());
  advanced_.NotifyAll();
  if (!leader_changed_.IsSet()) leader_changed_.Set();
  co_return Status();
}

Task<Result<Revision>> MetadataCache::LoadRange(std::string begin, std::string end,
                                                Revision revision) {
  RangeRequest request{std::move(begin), std::move(end), kLoadPageEntryCount, revision};
  for (;;) {
    CLEAT_CO_ASSIGN_OR_RETURN(RangePage page, co_await store_.ReadRange(request));
    if (request.revision == 0) request.revision = page.revision;
    if (page.has_more) request.begin = page.entries.back().key + '\0';
    auto position = entries_.end();
    for (KeyValue& entry : page.entries) {
      position = std::next(entries_.insert_or_assign(
          position, std::move(entry.key), StoredValue{std::move(entry.value), entry.mod_revision}));
    }
    if (!page.has_more) co_return request.revision;
  }
}

Task<Status> MetadataCache::ApplyChanges() {
  const std::unique_ptr<ChangeStream> stream = store_.Watch(revision_);
  for (;;) {
    CLEAT_CO_ASSIGN_OR_RETURN(std::vector<KeyChange> changes, co_await stream->ReadChanges());
    for (KeyChange& change : changes) {
      // A watch that resumed on a replaced store has missed the start of the new history.
      const StoredValue* cluster = change.key == kClusterKey ? FindValue(kClusterKey) : nullptr;
      if (cluster != nullptr && change.value &&
          !IsNextClusterRecord(cluster->value, *change.value)) {
        co_return Status(StatusCode::kOutOfRange, "the metadata was restored or replaced");
      }
      if (change.key == kLeaderKey && !leader_changed_.IsSet()) leader_changed_.Set();
      if (change.value) {
        entries_[std::move(change.key)] = {*std::move(change.value), change.revision};
      } else {
        entries_.erase(change.key);
      }
      revision_ = change.revision;
    }
    advanced_.NotifyAll();
  }
}

}  // namespace cleat
