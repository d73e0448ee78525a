#include "io/net/connection.h"

#include <poll.h>

#include <algorithm>

#include "base/allocation_failure.h"
#include "base/tuning.h"

namespace cleat {

std::shared_ptr<Connection> Connection::Start(ConnectionResources& resources, ConnectionState state,
                                              Owner& owner, FrameQueue& queue) {
  auto connection = std::make_shared<Connection>(resources, std::move(state), owner, queue);
  if (connection->IsReceivingBulk()) connection->AcquireBudget();
  connection->ScheduleSend();
  connection->ScheduleReceive();
  return connection;
}

Connection::Connection(ConnectionResources& resources, ConnectionState state, Owner& owner,
                       FrameQueue& queue)
    : resources_(resources),
      socket_(std::move(state.socket)),
      owner_(&owner),
      queue_(queue),
      pause_threshold_bytes_(state.pause_threshold_bytes),
      unsent_bytes_(std::move(state.unsent_bytes)),
      unparsed_bytes_(std::move(state.unparsed_bytes)),
      parser_(std::move(state.parser)),
      due_timer_(resources.loop),
      expiration_timer_(resources.loop) {
  watcher_.emplace(resources.loop, socket_.fd.get(), POLLIN | POLLOUT | POLLRDHUP,
                   [this](uint32_t events) { shared_from_this()->HandleEvents(events); });
  if (socket_.expiration_time) {
    expiration_timer_.Start(GetTimeUntilExpired(*socket_.expiration_time), [this] {
      // Not kPermissionDenied: the peer may present a renewed certificate on the next connection.
      shared_from_this()->Fail({StatusCode::kUnavailable, "the peer's certificate has expired"});
    });
  }
}

void Connection::Close() {
  owner_ = nullptr;
  watcher_.reset();
  socket_.fd = {};
  due_timer_.Cancel();
  expiration_timer_.Cancel();
  ReleaseBudget();
}

ConnectionState Connection::Detach() {
  ConnectionState state{std::move(socket_), pause_threshold_bytes_, std::move(parser_),
                        std::move(unsent_bytes_), std::move(unparsed_bytes_)};
  Close();
  return state;
}

void Connection::Fail(const Status& reason) {
  if (!IsOpen()) return;
  Owner& owner = *owner_;
  Close();
  owner.HandleFailure(reason);
}

Status Connection::GetHangUpReason() const {
  // The kernel reports a socket's error only once.
  int error_number = send_errno_;
  socklen_t size = sizeof(error_number);
  if (error_number == 0) getsockopt(socket_.fd.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number == 0 || error_number == EPIPE) return MakeEndOfStreamError();
  return MakeSocketError(error_number, send_errno_ != 0 ? "send" : "receive");
}

void Connection::HandleEvents(uint32_t events) {
  hung_up_ |= (events & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
  readable_ |= hung_up_ || (events & POLLIN) != 0;
  if (hung_up_ && !CanReceive()) return Fail(GetHangUpReason());
  // A failed socket always reports POLLOUT, so a repeated send would spin.
  if (!writable_ && send_errno_ == 0 && (events & POLLOUT) != 0) {
    writable_ = true;
    ScheduleSend();
  }
  if (receive_scheduled_) return;
  GetReceiveClass() == WorkClass::kForeground ? ReceiveFrames() : ScheduleReceive();
}

WorkClass Connection::SelectClass(bool is_bulk_frame) const {
  const WorkClass work_class = owner_->GetWorkClass();
  return work_class == WorkClass::kForeground && is_bulk_frame ? WorkClass::kBacklog : work_class;
}

bool Connection::HasDueBytes(Instant now) const {
  return !unsent_bytes_.empty() || (!queue_.IsEmpty() && queue_.GetNextDueTime() <= now);
}

void Connection::ScheduleSend() {
  if (send_scheduled_ || !writable_ || (unsent_bytes_.empty() && queue_.IsEmpty())) return;
  if (!HasDueBytes(Instant())) {  // Only injected latency sets a due time.
    if (const Instant now = resources_.loop.Now(); !HasDueBytes(now)) {
      if (due_timer_.IsPending()) return;
      return due_timer_.Start(queue_.GetNextDueTime() - now, [this] { ScheduleSend(); });
    }
  }
  send_scheduled_ = true;
  if (!queue_.IsEmpty() && queue_.IsNextFrameBulk()) {
    owner_->HandleBulkTransfer();
    // Only connections for the requests of clients have this class.
    if (owner_->GetWorkClass() == WorkClass::kBacklog && !std::exchange(has_bulk_timeout_, true)) {
      SetSendTimeout(socket_.fd.get(), kBulkStallTimeout);
    }
  }
  auto send = [self = shared_from_this()] { self->SendFrames(); };
  const WorkClass work_class = GetSendClass();
  if (work_class == WorkClass::kForeground)
    return resources_.loop.Defer(EventLoop::Stage::kSend, std::move(send));
  // A write needs one backup, which has it sooner if the two sends are not interleaved.
  const bool continues_frame = std::exchange(has_send_progressed_, false) &&
                               queue_.GetPoppedBytes() % kBulkTurnBytes >= kSocketSliceBytes;
  continues_frame
      ? resources_.loop.GetSlices().PushFront(work_class, std::move(send), socket_.peer.volume)
      : resources_.loop.GetSlices().PushBack(work_class, std::move(send), socket_.peer.volume);
}

void Connection::SendFrames() {
  send_scheduled_ = false;
  if (!IsOpen()) return;
  const Instant now = resources_.loop.Now();
  do {
    SendSlice(now);
  } while (writable_ && HasDueBytes(now) && GetSendClass() == WorkClass::kForeground);
  if (owner_->GetWorkClass() != WorkClass::kForeground) UpdateSendWindow(now);
  owner_->HandleSendProgress();
  ScheduleSend();
  ScheduleReceive();
}

void Connection::UpdateSendWindow(Instant now) {
  if (send_window_.GetBytes() == 0 || (!writable_ && send_window_.IsUpdateDue(now))) {
    ApplySendWindow(socket_.fd.get(), send_window_, now);
  }
  if (!HasDueBytes(now)) send_window_.RecordIdleSender();
}

void Connection::SendSlice(Instant now) {
  if (!unsent_bytes_.empty()) {
    std::string(SendBytes(unsent_bytes_)).swap(unsent_bytes_);
    return;
  }
  unsent_bytes_ = SendBytes(socket_.tls ? EncryptSlice(now) : TakePlaintextSlice(now));
}

std::string_view Connection::TakePlaintextSlice(Instant now) {
  const size_t header_bytes = sizeof(ChecksumStream::RecordHeader);
  std::string& buffer = resources_.encryption_scratch;
  buffer.resize(std::max(buffer.size(), header_bytes + kSocketSliceBytes));
  const size_t data_bytes = queue_.Pop({buffer.data() + header_bytes, kSocketSliceBytes}, now);
  if (data_bytes == 0) return {};
  socket_.checksums.SealRecord({buffer.data(), header_bytes + data_bytes});
  return {buffer.data(), header_bytes + data_bytes};
}

std::string_view Connection::EncryptSlice(Instant now) {
  std::string_view records;
  for (std::span<char> buffer = resources_.send_buffer; !buffer.empty();) {
    const Buffer payload = queue_.PopPayload(buffer.size());
    std::string_view plaintext = payload.view();
    if (payload.empty())
      plaintext = {buffer.data(), queue_.Pop(buffer, now, kMaxCopiedPayloadBytes)};
    if (plaintext.empty()) break;
    records = socket_.tls->Encrypt(plaintext, resources_.encryption_scratch, records.size());
    buffer = buffer.first(buffer.size() - plaintext.size());
  }
  return records;
}

std::string_view Connection::SendBytes(std::string_view bytes) {
  while (writable_ && !bytes.empty()) {
    const ssize_t size = send(socket_.fd.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      bytes.remove_prefix(size);
      has_send_progressed_ = true;
      continue;
    }
    writable_ = false;
    if (errno == EAGAIN) break;
    // The receive path reports the failure, after any TLS alert that explains it.
    send_errno_ = errno;
    shutdown(socket_.fd.get(), SHUT_RDWR);
  }
  return bytes;
}

bool Connection::CanReceive() const {
  return IsOpen() && (readable_ || !unparsed_bytes_.empty()) &&
         budget_state_ != BudgetState::kWaiting &&
         queue_.GetQueuedBytes() <= pause_threshold_bytes_;
}

void Connection::ScheduleReceive() {
  if (receive_scheduled_ || !CanReceive()) return;
  receive_scheduled_ = true;
  if (IsReceivingBulk()) owner_->HandleBulkTransfer();
  auto receive = [self = shared_from_this()] {
    self->receive_scheduled_ = false;
    self->ReceiveFrames();
  };
  const WorkClass work_class = GetReceiveClass();
  work_class == WorkClass::kForeground
      ? resources_.loop.Defer(EventLoop::Stage::kNextIteration, std::move(receive))
      : resources_.loop.GetSlices().PushBack(work_class, std::move(receive), socket_.peer.volume);
}

void Connection::ResumeReceive() {
  receive_scheduled_ = false;
  ScheduleReceive();
}

void Connection::ReceiveFrames() {
  for (int slice_count = 0; slice_count < kMaxReceiveSlices && CanReceive(); ++slice_count) {
    if (!owner_->PollReceiveWindow(GetReceiveClass())) {
      receive_scheduled_ = true;
      return;
    }
    const bool was_foreground = GetReceiveClass() == WorkClass::kForeground;
    if (const Status status = ReceiveSlice(); !status.ok()) return Fail(status);
    if (!IsOpen()) return;
    owner_->HandleReceiveProgress();
    if (!was_foreground || GetReceiveClass() != WorkClass::kForeground) break;
  }
  if (hung_up_ && !CanReceive()) return Fail(GetHangUpReason());
  ScheduleReceive();
}

Status Connection::ReceiveSlice() {
  if (!unparsed_bytes_.empty()) return ParseFrames(std::exchange(unparsed_bytes_, {}));
  std::vector<char>& buffer = resources_.receive_buffer;
  const ssize_t size = recv(socket_.fd.get(), buffer.data(), buffer.size(), 0);
  if (size == 0) return GetHangUpReason();
  if (size < 0 && errno != EAGAIN) return MakeSocketError(errno, "receive");
  // A short read has emptied the socket, and later bytes raise a new event.
  readable_ = size == std::ssize(buffer) || (hung_up_ && size > 0);
  if (size < 0) return {};
  received_bytes_ += size;
  std::string_view bytes(buffer.data(), size);
  if (!socket_.tls) {
    CLEAT_ASSIGN_OR_RETURN(bytes,
                           socket_.checksums.VerifyRecords(bytes, resources_.decryption_scratch));
    return ParseFrames(bytes);
  }
  // A sender gives a large payload its own records, which are decrypted into the message's memory.
  while (IsOpen() && !bytes.empty()) {
    CLEAT_ASSIGN_OR_RETURN(const std::string_view plaintext,
                           socket_.tls->DecryptRecord(bytes, parser_.GetPayloadSpace(),
                                                      resources_.decryption_scratch));
    CLEAT_RETURN_IF_ERROR(ParseFrames(plaintext));
  }
  return {};
}

Status Connection::ParseFrames(std::string_view bytes) {
  while (IsOpen()) {
    if (parser_.GetState() == FrameParser::State::kComplete) {
      ReleaseBudget();
      owner_->HandleMessage(parser_.TakeMessage());
      RunReadyTasks();
    } else if (parser_.GetState() != FrameParser::State::kNeedsAllocation) {
      if (bytes.empty()) break;
      CLEAT_RETURN_IF_ERROR(parser_.Consume(bytes));
    } else if (!IsReceivingBulk() || AcquireBudget()) {
      CLEAT_RETURN_IF_ERROR(CatchAllocationFailure([this] {
        parser_.AllocateMessage();
        return Status();
      }));
    } else {
      unparsed_bytes_ += bytes;
      break;
    }
  }
  return {};
}

bool Connection::AcquireBudget() {
  if (budget_state_ == BudgetState::kNone) {
    const bool granted = resources_.receive_budget.Acquire(*this, parser_.GetFrameBytes());
    budget_state_ = granted ? BudgetState::kGranted : BudgetState::kWaiting;
  }
  return budget_state_ == BudgetState::kGranted;
}

void Connection::ReleaseBudget() {
  if (std::exchange(budget_state_, BudgetState::kNone) != BudgetState::kNone) {
    resources_.receive_budget.Release(*this);
  }
}

void Connection::HandleGrant() {
  budget_state_ = BudgetState::kGranted;
  ScheduleReceive();
}

void Connection::HandleEviction() {
  shared_from_this()->Fail({StatusCode::kUnavailable,
                            "a frame of {} bytes arrived too slowly while receive memory was full",
                            parser_.GetFrameBytes()});
}

}  // namespace cleat
