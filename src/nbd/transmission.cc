#include "nbd/transmission.h"

#include <algorithm>
#include <deque>

#include "base/product_limits.h"

namespace cleat::nbd {
namespace {

// A quarter of the smallest log, so no chunkserver refuses it.
constexpr uint64_t kZeroWriteBytes = 256 * kKiB;

// Linux delays the acknowledgment of one small segment by 40 ms, but not that of two.
constexpr int kProbeSegmentCount = 2;
constexpr Duration kMinProbeDelay = 50us;
constexpr Duration kMaxProbeDelay = 10ms;
constexpr Duration kAcknowledgmentPollInterval = 200us;

bool WritesZeroData(const Request& request) {
  return request.type == CommandType::kWriteZeroes && (request.flags & kCommandFlagNoHole) != 0;
}

bool ModifiesVolume(const Request& request) {
  return request.type == CommandType::kWrite || request.type == CommandType::kWriteZeroes ||
         request.type == CommandType::kTrim;
}

bool IsBulkRead(const Request& request) {
  return request.type == CommandType::kRead && request.range.length > kMaxSmallPayloadBytes;
}

uint64_t GetBufferBytes(const Request& request) {
  if (IsBulkRead(request)) return 0;
  const bool has_buffer = request.type == CommandType::kRead ||
                          request.type == CommandType::kWrite || WritesZeroData(request);
  return has_buffer ? std::min(request.range.length, kMaxRequestBytes) : 0;
}

}  // namespace

Transmission::Transmission(Runtime& runtime, SocketStream& stream, Volume& volume,
                           WriteOrder& write_order, ConnectionOrder& connection_order,
                           ClientIdentity client, ExportInfo export_info,
                           Callback<void(const Status&)> log_failure)
    : runtime_(runtime),
      stream_(stream),
      volume_(volume),
      write_order_(write_order),
      connection_order_(connection_order),
      export_(std::move(export_info)),
      log_failure_(std::move(log_failure)),
      connection_{stream_, sender_, std::move(client)} {}

Task<Status> Transmission::Run() {
  std::optional<decltype(connection_order_.Register(connection_))> registration;
  if (!export_.read_only) registration.emplace(connection_order_.Register(connection_));
  const Status status = co_await ReceiveRequests();
  // A client may read replies after NBD_CMD_DISC, or after a half-close. Over TCP, that looks like
  // a close, and each acknowledgment that is sent counts.
  if (status.ok() || (!stream_.IsTcp() && !stream_.IsClosed()) ||
      (has_acknowledged_write_ && !stream_.HasPeerDiscardedData())) {
    connection_order_.ConfirmTakeover(connection_);
  }
  connection_.is_receiving = false;
  co_await memory_.Acquire(kMaxBufferedBytes);
  co_return status;
}

Task<Status> Transmission::ReceiveRequests() {
  while (true) {
    std::array<char, kRequestHeaderBytes> header;
    CLEAT_CO_RETURN_IF_ERROR(co_await stream_.Receive(header));
    CLEAT_CO_ASSIGN_OR_RETURN(const Request request, ParseRequest({header.data(), header.size()}));
    if (request.type == CommandType::kDisconnect) co_return Status();
    const ErrorCode error = ValidateRequest(request, export_);
    const uint64_t payload_bytes = request.type == CommandType::kWrite ? request.range.length : 0;
    // Writes of other connections may wait behind a request whose reply cannot be sent.
    if (!send_status_.ok() && !ModifiesVolume(request)) continue;
    Semaphore::Permit permit =
        co_await memory_.Acquire(kRequestOverheadBytes + GetBufferBytes(request));
    if (error != ErrorCode::kNone) {
      CLEAT_CO_RETURN_IF_ERROR(co_await SkipPayload(payload_bytes));
      QueueReply({EncodeHeader(request, error), {}, std::move(permit)});
      continue;
    }
    Buffer payload = Buffer::Allocate(payload_bytes);
    uint32_t crc = 0;
    CLEAT_CO_RETURN_IF_ERROR(co_await stream_.Receive({payload.data(), payload.size()}, &crc));
    std::shared_ptr<void> write_token;
    if (ModifiesVolume(request)) {
      write_token = co_await connection_order_.WaitForPredecessors(connection_, request.range);
    }
    requests_.Add(
        Execute(request, std::move(payload), crc, std::move(permit), std::move(write_token)));
  }
}

// NBD has no ping, but a closed socket answers any data with a reset, and the first bytes of the
// next reply commit to nothing.
Task<Status> Transmission::ProbeClient(ByteRange range, ConnectionOrder::ForeignWrite conflict) {
  const std::string prefix = GetReplyPrefix(export_);
  const Instant start_time = runtime_.clock.Now();
  Instant deadline = Instant::max();
  for (int poll_count = 0; !connection_.is_superseded;) {
    if (stream_.GetAcknowledgedBytes() > conflict.sent_bytes) co_return Status();
    const Instant now = runtime_.clock.Now();
    if (stream_.IsClosed() || now >= deadline) break;
    if (const auto latest = connection_.FindConflict(range);
        latest && latest->issue_time > start_time && stream_.GetSentBytes() > conflict.sent_bytes) {
      deadline = std::min(deadline, now + ConnectionOrder::kPredecessorTimeout);  // That one waits.
    }
    // The bytes last until the next reply, so none is spent behind a write that may be stalled.
    if (conflict.token.expired() && poll_count++ < kProbeSegmentCount &&
        stream_.GetSentBytes() < conflict.sent_bytes + kProbeSegmentCount && !HasReplies() &&
        queued_prefix_bytes_ < prefix.size()) {
      SendReply({prefix.substr(queued_prefix_bytes_++, 1), {}, {}});
    }
    co_await Sleep(runtime_.clock,
                   std::clamp((now - start_time) / 4, kMinProbeDelay, kMaxProbeDelay));
  }
  stream_.StopReceiving();
  co_return Status(StatusCode::kFenced,
                   "the write at offset {} overlaps a write of another connection, which may be "
                   "later: its own client has ended or did not answer",
                   range.offset);
}

Task<Status> Transmission::SkipPayload(uint64_t length) {
  const Buffer scratch = Buffer::Allocate(std::min(length, kMiB));
  while (length > 0) {
    const size_t size = std::min(length, scratch.size());
    CLEAT_CO_RETURN_IF_ERROR(co_await stream_.Receive({scratch.data(), size}));
    length -= size;
  }
  co_return Status();
}

// Every reply to a write means durable, so a flush and the FUA flag need no work.
Task<> Transmission::Execute(Request request, Buffer payload, uint32_t payload_crc,
                             Semaphore::Permit permit, std::shared_ptr<void> /*write_token*/) {
  Status status;
  Buffer reply_data;
  Semaphore::Permit bulk_read_permit;
  if (IsBulkRead(request)) {
    bulk_read_permit = co_await bulk_read_memory_.Acquire(request.range.length);
    if (!send_status_.ok()) co_return;
  }
  if (request.type == CommandType::kRead) {
    Result<Buffer> data = co_await volume_.Read(request.range, kNoTimeout);
    status = data.status();
    if (data.ok()) reply_data = *std::move(data);
  } else if (request.type == CommandType::kBlockStatus) {
    const Result<LeadingRun> run = co_await volume_.FindLeadingRun(request.range);
    if (run.ok())
      co_return QueueReply({EncodeBlockStatusReply(request, *run), {}, std::move(permit)});
    status = run.status();
  } else if (ModifiesVolume(request)) {
    const auto repetition = WritesZeroData(request) && request.range.length > kZeroWriteBytes
                                ? WriteOrder::Repetition::kPossible
                                : WriteOrder::Repetition::kNever;
    std::optional<Task<Status>> probe;
    if (const auto conflict = connection_.FindConflict(request.range)) {
      probe = ProbeClient(request.range, *conflict);
    }
    status = co_await write_order_.IssueInOrder(request.range, repetition, std::move(probe), [&] {
      return IssueModification(request, std::move(payload), payload_crc);
    });
  }
  if (!status.ok()) log_failure_(status);
  QueueReply({EncodeHeader(request, ToErrorCode(status.code())), std::move(reply_data),
              std::move(permit), std::move(bulk_read_permit),
              status.ok() && ModifiesVolume(request)});
}

Task<Status> Transmission::IssueModification(const Request& request, Buffer payload,
                                             uint32_t payload_crc) {
  if (Status status = connection_order_.AdmitWrite(connection_, request.range); !status.ok()) {
    return MakeCompletedTask(std::move(status));
  }
  if (request.type == CommandType::kWrite) {
    return WritePayload(request, std::move(payload), payload_crc);
  }
  return WritesZeroData(request) ? WriteZeros(request.range)
                                 : volume_.Discard(request.range, kNoTimeout);
}

// Writes with the FUA flag are a source of their own, for clients that have one connection.
Task<Status> Transmission::WritePayload(const Request& request, Buffer payload,
                                        uint32_t payload_crc) {
  size_t& write_count = write_counts_[(request.flags & kCommandFlagFua) != 0 ? 1 : 0];
  const WriteOptions options{payload_crc, /*is_serial=*/write_count++ == 0};
  const Status status =
      co_await volume_.Write(request.range.offset, std::move(payload), kNoTimeout, options);
  --write_count;
  co_return status;
}

// The discard makes a request of several writes atomic: they only allocate the range. They have a
// window, so that they leave the volume's limits to other connections.
Task<Status> Transmission::WriteZeros(ByteRange range) {
  if (range.length > kZeroWriteBytes) {
    CLEAT_CO_RETURN_IF_ERROR(co_await volume_.Discard(range, kNoTimeout));
  }
  const Buffer zeros = Buffer::Allocate(std::min(range.length, kZeroWriteBytes));
  std::fill_n(zeros.data(), zeros.size(), '\0');
  std::deque<Task<Status>> writes;
  for (uint64_t offset = range.offset; offset < range.end(); offset += zeros.size()) {
    if (writes.size() * kZeroWriteBytes == kMaxRequestBytes) {
      CLEAT_CO_RETURN_IF_ERROR(co_await writes.front());
      writes.pop_front();
    }
    const uint64_t length = std::min(zeros.size(), range.end() - offset);
    writes.push_back(volume_.Write(offset, zeros.Slice(0, length), kNoTimeout));
  }
  for (const Task<Status>& write : writes) CLEAT_CO_RETURN_IF_ERROR(co_await write);
  co_return Status();
}

std::string Transmission::EncodeHeader(const Request& request, ErrorCode error) const {
  return EncodeReplyHeader(request, error, export_, queued_prefix_bytes_ > 0);
}

void Transmission::QueueReply(Reply reply) {
  // No reply may come between a probe's bytes and the rest of their header.
  const bool is_urgent = reply.data.empty() || queued_prefix_bytes_ > 0;
  const size_t data_queue_index = reply.data.size() > kMaxSmallPayloadBytes ? 2 : 1;
  reply.header.erase(0, std::exchange(queued_prefix_bytes_, 0));
  SendReply(std::move(reply), is_urgent ? 0 : data_queue_index);
}

void Transmission::SendReply(Reply reply, size_t queue_index) {
  replies_[queue_index].push_back(std::move(reply));
  if (!sender_.IsRunning()) sender_ = SendReplies();
}

bool Transmission::HasReplies() const { return !std::ranges::all_of(replies_, std::ranges::empty); }

std::vector<Transmission::Reply> Transmission::TakeReplyBatch() {
  auto& [empty_replies, small_replies, bulk_replies] = replies_;
  const auto acknowledgment = connection_order_.HasUnconfirmedTakeover(connection_)
                                  ? std::ranges::find_if(empty_replies, &Reply::acknowledges_write)
                                  : empty_replies.end();
  const bool confirms_takeover = acknowledgment != empty_replies.end();
  const auto end = confirms_takeover ? std::next(acknowledgment) : empty_replies.end();
  std::vector<Reply> batch(std::move_iterator(empty_replies.begin()), std::move_iterator(end));
  empty_replies.erase(empty_replies.begin(), end);
  if (confirms_takeover) return batch;
  for (size_t data_bytes = 0; data_bytes < kSocketSliceBytes && HasReplies();) {
    // Small replies pass a bulk one by at most its own size.
    const bool is_bulk =
        !bulk_replies.empty() &&
        (small_replies.empty() || passing_bytes_ >= bulk_replies.front().data.size());
    std::deque<Reply>& queue = is_bulk ? bulk_replies : small_replies;
    const size_t reply_bytes = batch.emplace_back(std::move(queue.front())).data.size();
    queue.pop_front();
    data_bytes += reply_bytes;
    passing_bytes_ = is_bulk || bulk_replies.empty() ? 0 : passing_bytes_ + reply_bytes;
  }
  return batch;
}

Task<> Transmission::SendReplies() {
  while (HasReplies()) {
    co_await runtime_.executor.Yield();
    const std::vector<Reply> batch = TakeReplyBatch();
    if (!send_status_.ok()) continue;
    std::vector<std::string_view> parts;
    for (const Reply& reply : batch) {
      parts.emplace_back(reply.header);
      if (!reply.data.empty()) parts.push_back(reply.data.view());
    }
    send_status_ = co_await stream_.Send(parts);
    if (!send_status_.ok()) stream_.StopReceiving();
    if (send_status_.ok() && batch.back().acknowledges_write &&
        connection_order_.HasUnconfirmedTakeover(connection_)) {
      co_await WaitUntilAcknowledgmentIsRead();
    }
  }
}

// Nothing follows the acknowledgment meanwhile, so a reset shows that the client has not read it.
// The timeout is for a client that reads only once several replies have arrived.
Task<> Transmission::WaitUntilAcknowledgmentIsRead() {
  has_acknowledged_write_ = true;
  const Instant start_time = runtime_.clock.Now();
  while (!stream_.HasPeerReadAll() && connection_order_.HasUnconfirmedTakeover(connection_)) {
    if (stream_.IsClosed()) co_return;
    const Duration waiting_time = runtime_.clock.Now() - start_time;
    if (waiting_time >= ConnectionOrder::kPredecessorTimeout && HasReplies()) break;
    co_await Sleep(runtime_.clock,
                   std::clamp(waiting_time / 4, kAcknowledgmentPollInterval, kMaxProbeDelay));
  }
  connection_order_.ConfirmTakeover(connection_);
}

}  // namespace cleat::nbd
