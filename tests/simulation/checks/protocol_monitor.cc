#include "simulation/checks/protocol_monitor.h"

#include <ranges>

#include "chunkserver/shard/request_relay.h"
#include "rpc/client_messages.h"
#include "rpc/heartbeat_methods.h"
#include "simulation/harness/message_decoding.h"

namespace cleat {

void ProtocolMonitor::ObserveMessage(const NetworkPort& sender, const Message& message) {
  const Envelope envelope = GetEnvelope(message);
  if (envelope.method_id == kWrite.id || envelope.method_id == kDiscard.id ||
      envelope.method_id == GetRelayedMethod(kWrite).id ||
      envelope.method_id == GetRelayedMethod(kDiscard).id) {
    if (envelope.kind == MessageKind::kRequest) {
      const WriteRequest request = DecodeMessage<WriteRequest>(message)->body;
      const WriteKey key = {request.writer_epoch, request.request_id};
      write_calls_[envelope.call_id] = {request.chunk, key, envelope.allows_relay != 0};
      if (envelope.method_id != kWrite.id && envelope.method_id != kDiscard.id) {
        relayed_writes_.insert({&sender, request.chunk, key});
      }
    } else if (!envelope.IsError()) {
      const WriteCall& call = write_calls_.at(envelope.call_id);
      // A relay's answer only repeats the primary's. A primary serves such a request itself.
      if (call.allows_relay && relayed_writes_.contains({&sender, call.chunk, call.key})) return;
      ObserveAcknowledgment(sender, call);
    }
  } else if (const auto append = MatchMessage(message, kAppend)) {
    ObserveAppend(sender, append->body);
  } else if (const auto probe = MatchMessage(message, kProbe)) {
    RecordPrimary(sender, probe->body.address);
    ObserveStableSeq(probe->body.address, probe->body.limits.stable_seq);
  } else if (const auto start = MatchMessage(message, kStart)) {
    ObserveStart(sender, *start);
  } else if (const auto seal = MatchMessage(message, kSeal)) {
    RecordPrimary(sender, seal->body);
  } else if (has_rollback_) {
    ObserveWitnessReports(message);
  }
}

void ProtocolMonitor::ObserveWitnessReports(const Message& message) {
  const auto response = MatchResponse(message, kHeartbeat);
  if (!response) return;
  for (const proto::WitnessReport& report : response->body.witness_reports()) {
    const LogRuns acknowledged = DecodeRuns(report.acknowledged()).value();
    for (auto& [epoch, history] : chunks_[{{report.volume_id()}, report.chunk_index()}].epochs) {
      if (epoch >= GetAcknowledgedEpoch(acknowledged) && epoch < report.epoch()) {
        history.received_acknowledgments = acknowledged;
      }
    }
  }
}

// Returns whether the request was acknowledged by `epoch`, with a record that no merge may drop.
bool ProtocolMonitor::MustKeepRequest(ChunkId chunk, Epoch epoch, WriteKey key) {
  const ChunkHistory& history = chunks_[chunk];
  const auto acknowledged = history.acknowledgment_epochs.find(key);
  if (acknowledged == history.acknowledgment_epochs.end() || acknowledged->second > epoch) {
    return false;
  }
  const EpochHistory& source = history.epochs.at(acknowledged->second);
  const auto seq = source.seqs_by_request.find(key);
  return seq == source.seqs_by_request.end() ? !source.received_acknowledgments
                                             : source.MustKeepRecords(seq->second, seq->second);
}

std::string ProtocolMonitor::FindPrimaryMachine(ChunkId chunk) const {
  const auto entry = chunks_.find(chunk);
  return entry == chunks_.end() ? "" : entry->second.epochs.rbegin()->second.primary->machine;
}

ProtocolMonitor::EpochHistory& ProtocolMonitor::RecordPrimary(const NetworkPort& sender,
                                                              const ReplicaAddress& address) {
  EpochHistory& history = chunks_[address.chunk].epochs[address.epoch];
  if (history.primary != nullptr && history.primary != &sender) {
    verdict_.ReportViolation("epoch {} of chunk {} has two primary processes, on {} and {}",
                             address.epoch, address.chunk, history.primary->machine,
                             sender.machine);
  }
  history.primary = &sender;
  return history;
}

void ProtocolMonitor::ObserveAppend(const NetworkPort& sender, const AppendMessage& append) {
  const RecordHeader& record = append.record;
  EpochHistory& history = RecordPrimary(sender, append.address);
  ObserveStableSeq(append.address, append.limits.stable_seq);
  const auto [entry, is_new] = history.records.insert({record.seq, record});
  if (entry->second != record) {
    verdict_.ReportViolation("chunk {} has two records with epoch {} and seq {}", record.chunk,
                             record.epoch, record.seq);
  }
  if (!is_new) return;
  const ChunkHistory& chunk = chunks_[record.chunk];
  if (const auto& [latest_epoch, latest] = *chunk.epochs.rbegin();
      latest_epoch > record.epoch && !lease_overlap_allowed_) {
    verdict_.ReportViolation(
        "two primaries of chunk {}: {} admitted a write in epoch {} after {} "
        "began epoch {}",
        record.chunk, sender.machine, record.epoch, latest.primary->machine, latest_epoch);
  }
  if (record.type == RecordType::kFence || record.IsMarker()) return;
  const WriteKey key = {record.writer_epoch, record.request_id};
  if (!history.seqs_by_request.insert({key, record.seq}).second ||
      MustKeepRequest(record.chunk, record.epoch, key)) {
    verdict_.ReportViolation("request {}:{} is applied to chunk {} again, at epoch {} and seq {}",
                             key.writer_epoch, key.request_id, record.chunk, record.epoch,
                             record.seq);
  }
}

void ProtocolMonitor::ObserveStart(const NetworkPort& sender, const Packet<StartMessage>& start) {
  const ReplicaAddress& address = start.body.address;
  EpochHistory& history = RecordPrimary(sender, address);
  const MergeResult merge = {start.body.checkpoint_seq, start.body.last_seq,
                             DecodeRuns(start.trailer.view()).value()};
  if (history.merge) {
    if (history.merge == merge) return;
    verdict_.ReportViolation("epoch {} of chunk {} has two merges", address.epoch, address.chunk);
  }
  history.merge = merge;
  for (const auto& [epoch, earlier] : chunks_[address.chunk].epochs) {
    CheckStableRecordsKept(address.chunk, epoch);
    for (const Seq seq : earlier.acknowledged_seqs) {
      CheckRecordsKept(address.chunk, epoch, {{seq, seq, epoch}}, "acknowledged");
    }
  }
}

void ProtocolMonitor::ObserveStableSeq(const ReplicaAddress& address, Seq stable_seq) {
  auto& epochs = chunks_[address.chunk].epochs;
  EpochHistory& history = epochs[address.epoch];
  if (stable_seq <= history.stable_seq) return;
  history.stable_seq = stable_seq;
  if (address.epoch < epochs.rbegin()->first) CheckStableRecordsKept(address.chunk, address.epoch);
}

void ProtocolMonitor::ObserveAcknowledgment(const NetworkPort& sender, const WriteCall& call) {
  ChunkHistory& chunk = chunks_[call.chunk];
  for (auto& [epoch, history] : std::views::reverse(chunk.epochs)) {
    if (history.primary != &sender) continue;
    chunk.acknowledgment_epochs.insert({call.key, epoch});
    if (const auto entry = history.seqs_by_request.find(call.key);
        entry != history.seqs_by_request.end()) {
      history.acknowledged_seqs.push_back(entry->second);
      CheckRecordsKept(call.chunk, epoch, {{entry->second, entry->second, epoch}}, "acknowledged");
    }
    return;
  }
}

void ProtocolMonitor::CheckStableRecordsKept(ChunkId chunk, Epoch epoch) {
  const EpochHistory& history = chunks_[chunk].epochs[epoch];
  if (!history.merge || history.stable_seq == 0) return;
  LogRuns records = history.merge->records;
  if (history.stable_seq > history.merge->last_seq) {
    records.push_back({history.merge->last_seq + 1, history.stable_seq, epoch});
  }
  CheckRecordsKept(chunk, epoch, ClipRuns(records, 1, history.stable_seq), "stable");
}

void ProtocolMonitor::CheckRecordsKept(ChunkId chunk, Epoch epoch, const LogRuns& records,
                                       std::string_view description) {
  const auto& epochs = chunks_[chunk].epochs;
  const auto forced_epoch = forced_epochs_[chunk].upper_bound(epoch);
  const auto end = forced_epoch == forced_epochs_[chunk].end() ? epochs.end()
                                                               : epochs.lower_bound(*forced_epoch);
  for (auto later = epochs.upper_bound(epoch); later != end; ++later) {
    const std::optional<MergeResult>& merge = later->second.merge;
    if (!merge || records.empty() || records.back().last_seq <= merge->checkpoint_seq) continue;
    LogRuns lost =
        SubtractRuns(ClipRuns(records, merge->checkpoint_seq + 1, UINT64_MAX - 1), merge->records);
    std::erase_if(lost, [&](const LogRun& run) {
      return !epochs.at(epoch).MustKeepRecords(run.first_seq, run.last_seq);
    });
    if (lost.empty()) continue;
    verdict_.ReportViolation("the merge of epoch {} of chunk {} dropped seq {}, {} in epoch {}",
                             later->first, chunk, lost.front().first_seq, description, epoch);
  }
}

}  // namespace cleat
