#include "nbd/connection_order.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace cleat::nbd {
namespace {

constexpr Duration kPredecessorPollInterval = 1ms;
constexpr Duration kMaxPeerSilence = 2 * kKeepaliveInterval;
// Beyond this count, a connection's foreign writes are merged into one that overlaps everything.
constexpr size_t kMaxForeignWriteCount = 16384;
constexpr size_t kForeignWritesPerRemoval = 256;
// Beyond this count, the smallest gaps between a connection's successor ranges are filled.
constexpr size_t kMaxSuccessorRangeCount = 1024;

void InsertBounded(RangeSet& ranges, ByteRange range) {
  ranges.Insert(range);
  if (ranges.GetRanges().size() > kMaxSuccessorRangeCount)
    ranges.Coarsen(kMaxSuccessorRangeCount / 2);
}

void RemoveOutlivedWrites(ConnectionOrder::Connection& connection) {
  if (connection.is_superseded) return;
  const int64_t acknowledged_bytes = connection.stream.GetAcknowledgedBytes();
  std::erase_if(connection.foreign_writes,
                [&](const auto& write) { return write.sent_bytes < acknowledged_bytes; });
}

}  // namespace

std::optional<ConnectionOrder::ForeignWrite> ConnectionOrder::Connection::FindConflict(
    ByteRange range) {
  const auto overlaps = [range](const ForeignWrite& write) { return write.range.Overlaps(range); };
  if (std::ranges::any_of(foreign_writes, overlaps)) RemoveOutlivedWrites(*this);
  const auto latest = std::find_if(foreign_writes.rbegin(), foreign_writes.rend(), overlaps);
  return latest == foreign_writes.rend() ? std::nullopt : std::optional(*latest);
}

void ConnectionOrder::Connection::AddForeignWrite(ByteRange range, Instant now,
                                                  std::weak_ptr<void> token) {
  if ((foreign_writes.size() + 1) % kForeignWritesPerRemoval == 0) RemoveOutlivedWrites(*this);
  if (foreign_writes.size() == kMaxForeignWriteCount) {
    foreign_writes = {foreign_writes.back()};
    foreign_writes.back().range = {0, INT64_MAX};
    foreign_writes.back().issue_time = Instant::min();  // No write is known to wait for a probe.
    foreign_writes.back().token = {};
  }
  foreign_writes.push_back({range, stream.GetSentBytes(), now, std::move(token)});
}

Task<std::shared_ptr<void>> ConnectionOrder::WaitForPredecessors(Connection& writer,
                                                                 ByteRange range) {
  const Instant arrival_time = clock_.Now();
  while (Connection* predecessor = FindPredecessor(writer, arrival_time)) {
    if (clock_.Now() - arrival_time < kPredecessorTimeout) {
      co_await Sleep(clock_, kPredecessorPollInterval);
      continue;
    }
    predecessor->is_superseded = true;
    if (predecessor->sender.IsRunning()) predecessor->stream.Disconnect();
  }
  writer.has_written = true;
  std::shared_ptr<void> token;
  for (Connection* other : connections_) {
    if (other != &writer && (other->stream.IsTcp() || other->is_superseded)) {
      if (!token) token = std::make_shared<char>();
      other->AddForeignWrite(range, clock_.Now(), token);
    }
  }
  co_return token;
}

Status ConnectionOrder::AdmitWrite(Connection& writer, ByteRange range) {
  if (writer.successor_ranges.Overlaps(range) ||
      (writer.latest_client_ranges.Overlaps(range) && !IsTakeoverVoid())) {
    return {StatusCode::kFenced,
            "the write at offset {} may overlap a write of a later client; reconnect to take over",
            range.offset};
  }
  // The delayed first write of a client that has ended or was cut off does not take over.
  if (writer.client_epoch == 0 && !writer.is_superseded && !writer.stream.IsClosed()) {
    BeginTakeover(writer.client);
  }
  const bool is_latest = writer.client_epoch == latest_client_epoch_;
  for (Connection* other : connections_) {
    if (other->client_epoch != 0 && other->client_epoch < writer.client_epoch &&
        !other->client.Matches(writer.client)) {
      InsertBounded(is_latest ? other->latest_client_ranges : other->successor_ranges, range);
    }
  }
  return {};
}

bool ConnectionOrder::IsTakeoverVoid() const {
  return !is_takeover_confirmed_ && std::ranges::none_of(connections_, [this](const auto* other) {
    return other->client_epoch == latest_client_epoch_ && other->is_receiving &&
           (!other->is_superseded || other->hangup_rank == UINT64_MAX);
  });
}

void ConnectionOrder::BeginTakeover(const ClientIdentity& client) {
  const bool is_void = IsTakeoverVoid();
  latest_client_ = client;
  ++latest_client_epoch_;
  is_takeover_confirmed_ = std::ranges::none_of(connections_, [&](const Connection* other) {
    return other->client_epoch != 0 && !other->client.Matches(client);
  });
  for (Connection* other : connections_) {
    const RangeSet ranges = std::exchange(other->latest_client_ranges, {});
    if (!is_void) {
      for (const ByteRange range : ranges.GetRanges())
        InsertBounded(other->successor_ranges, range);
    }
    if (other->client_epoch == 0 && other->client.InheritsEpochOf(client)) {
      other->client_epoch = latest_client_epoch_;
    }
  }
}

void ConnectionOrder::PollHangups() {
  absl::InlinedVector<pollfd, 16> queries;
  for (const Connection* other : connections_) queries.push_back(other->stream.MakeHangupQuery());
  while (poll(queries.data(), queries.size(), 0) < 0) {
    CLEAT_CHECK(errno == ENOMEM || errno == EINTR);
  }
  // Of simultaneous hangups, a half-close is last: only its client can still receive a reply.
  for (const int events : {POLLHUP | POLLERR, POLLRDHUP}) {
    auto query = queries.begin();
    for (Connection* connection : connections_) {
      if ((query++->revents & events) != 0) {
        connection->hangup_rank = std::min(connection->hangup_rank, ++hangup_count_);
      }
    }
  }
}

ConnectionOrder::Connection* ConnectionOrder::FindPredecessor(const Connection& writer,
                                                              Instant arrival_time) {
  if (connections_.size() == 1) return nullptr;
  PollHangups();
  for (Connection* other : connections_) {
    if (other == &writer || !other->is_receiving || other->is_superseded) continue;
    if (other->hangup_rank < writer.hangup_rank) return other;
    // A peer that is cut off may have a write in the network. A first write may be its successor's.
    // Connections from one host share their network, and recover from a cut at different times.
    if (writer.has_written &&
        (!other->has_written || other->stream.GetPeerHost() == writer.stream.GetPeerHost())) {
      continue;
    }
    const Duration max_silence = writer.has_written ? kMaxPeerSilence : 0ns;
    if (other->hangup_rank == UINT64_MAX &&
        other->stream.IsSilentSince(arrival_time - max_silence)) {
      return other;
    }
  }
  return nullptr;
}

}  // namespace cleat::nbd
