#include "simulation/harness/message_decoding.h"

#include "chunkserver/peer_messages.h"
#include "replication/log_runs.h"
#include "rpc/client_messages.h"

namespace cleat {
namespace {

std::string DescribeAddress(const ReplicaAddress& address) {
  return fmt::format("chunk={} replica={} epoch={}", address.chunk, address.replica_id,
                     address.epoch);
}

std::string DescribeRuns(const Buffer& trailer) {
  std::string text;
  for (const LogRun& run : DecodeRuns(trailer.view()).value_or(LogRuns())) {
    text += fmt::format(" {}-{}@{}", run.first_seq, run.last_seq, run.epoch);
  }
  return fmt::format("runs=[{} ]", text);
}

std::string DescribeWrite(const WriteRequest& request) {
  return fmt::format("chunk={} request={}:{} completed_below={} range={}+{}", request.chunk,
                     request.writer_epoch, request.request_id, request.completed_below,
                     request.range.offset, request.range.length);
}

std::string DescribeClientMessage(const Message& message) {
  if (const auto write = MatchMessage(message, kWrite)) {
    return "write " + DescribeWrite(write->body);
  }
  if (const auto discard = MatchMessage(message, kDiscard)) {
    return "discard " + DescribeWrite(discard->body);
  }
  if (const auto fence = MatchMessage(message, kFence)) {
    return fmt::format("fence chunk={} writer={}", fence->body.chunk, fence->body.writer_epoch);
  }
  if (const auto read = MatchMessage(message, kRead)) {
    return fmt::format("read chunk={} range={}+{}", read->body.chunk, read->body.range.offset,
                       read->body.range.length);
  }
  return "";
}

std::string DescribeReplicationMessage(const Message& message) {
  if (const auto append = MatchMessage(message, kAppend)) {
    const RecordHeader& record = append->body.record;
    return fmt::format("append {} seq={} request={}:{} stable={}",
                       DescribeAddress(append->body.address), record.seq, record.writer_epoch,
                       record.request_id, append->body.limits.stable_seq);
  }
  if (const auto start = MatchMessage(message, kStart)) {
    return fmt::format("start {} merged={} checkpoint={} last={} {}",
                       DescribeAddress(start->body.address), start->body.merged_epoch,
                       start->body.checkpoint_seq, start->body.last_seq,
                       DescribeRuns(start->trailer));
  }
  if (const auto probe = MatchMessage(message, kProbe)) {
    return fmt::format("probe {} stable={} expected={}", DescribeAddress(probe->body.address),
                       probe->body.limits.stable_seq, probe->body.expected_seq);
  }
  if (const auto packet = MatchMessage(message, kStatus)) {
    const StatusMessage& status = packet->body;
    return fmt::format(
        "status {} sealed={} started={} durable={} contiguous={} copying={} partial={}",
        DescribeAddress(status.address), status.sealed_epoch, status.started_epoch,
        status.durable_seq, status.contiguous_seq, status.is_copying, status.is_partial != 0);
  }
  if (const auto seal = MatchMessage(message, kSeal)) return "seal " + DescribeAddress(seal->body);
  if (const auto sealed = MatchResponse(message, kSeal)) {
    return fmt::format("sealed started={} checkpoint={} {}", sealed->body.started_epoch,
                       sealed->body.checkpoint_seq, DescribeRuns(sealed->trailer));
  }
  if (const auto fetch = MatchMessage(message, kFetch)) {
    return fmt::format("fetch {} {}", DescribeAddress(fetch->body), DescribeRuns(fetch->trailer));
  }
  return "";
}

std::string DescribeCopyMessage(const Message& message) {
  if (const auto begin = MatchMessage(message, kBeginCopy)) {
    return "begin_copy " + DescribeAddress(begin->body.address);
  }
  if (const auto begun = MatchResponse(message, kBeginCopy)) {
    return fmt::format("copy_begun checkpoint={}", begun->body.checkpoint_seq);
  }
  if (const auto read = MatchMessage(message, kReadImage)) {
    return fmt::format("read_image {} offset={} changed_after={}",
                       DescribeAddress(read->body.address), read->body.range.offset,
                       read->body.changed_after);
  }
  if (const auto image = MatchResponse(message, kReadImage)) {
    return fmt::format("image range={}+{} checkpoint={} valid_at={}", image->body.range.offset,
                       image->body.range.length, image->body.checkpoint_seq, image->body.valid_at);
  }
  return "";
}

}  // namespace

Envelope GetEnvelope(const Message& message) {
  std::string_view bytes = message.header.view();
  return ConsumeStruct<Envelope>(bytes).value_or(Envelope());
}

std::string DescribeMessage(const Message& message) {
  const Envelope envelope = GetEnvelope(message);
  std::string text = fmt::format("method={} ", envelope.method_id);
  if (envelope.kind != MessageKind::kNotification) {
    text += fmt::format("{}={} ", envelope.kind == MessageKind::kRequest ? "call" : "response",
                        envelope.call_id % 100000);
  }
  if (envelope.IsError()) {
    return fmt::format("{}{}: {}", text,
                       GetStatusCodeName(static_cast<StatusCode>(envelope.status_code)),
                       message.header.view().substr(sizeof(Envelope)));
  }
  return text + DescribeClientMessage(message) + DescribeReplicationMessage(message) +
         DescribeCopyMessage(message);
}

}  // namespace cleat
