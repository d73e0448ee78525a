#include "unit/fs/fake_volume.h"

namespace cleat::cleatfs {

FakeVolume::FakeVolume(Scheduler& scheduler, FakeStorage& storage, bool is_writer)
    : scheduler_(scheduler),
      storage_(storage),
      writer_epoch_(is_writer ? ++storage.writer_epoch : 0),
      size_bytes_(storage.bytes.size()) {}

FakeVolume::~FakeVolume() {
  if (writer_epoch_ != storage_.writer_epoch) return;
  for (RequestId request_id = 1; request_id < next_request_id_; ++request_id) {
    if (pending_writes_.contains(request_id) && scheduler_.GetRandom().DrawBool()) {
      ApplyRequest(request_id);
    }
  }
}

Task<> FakeVolume::WaitForLatency() {
  const LatencyModel latency{{10us, 1ms}, 0.05, {1ms, 30ms}};
  return scheduler_.Sleep(latency.DrawLatency(scheduler_.GetRandom()));
}

Task<Status> FakeVolume::PublishReaderState(std::string state) {
  co_await WaitForLatency();
  storage_.reader_states[this] = std::move(state);
  co_return Status();
}

Task<Result<ReaderStateList>> FakeVolume::ListReaderStates() {
  ReaderStateList list = {.is_complete = storage_.knows_all_readers};
  for (const auto& [volume, state] : storage_.reader_states) list.states.push_back(state);
  co_await WaitForLatency();
  co_return list;
}

Task<Status> FakeVolume::CheckNoForcedRecovery(Duration timeout) {
  if (observed_writer_epoch_ <= open_epoch_) co_return Status();
  for (Duration waited{}; !storage_.answers_recovery_checks; waited += 100ms) {
    if (waited >= timeout) co_return Status(StatusCode::kTimeout);
    co_await scheduler_.Sleep(100ms);
  }
  co_return storage_.recovery_epoch > open_epoch_ ? Status(StatusCode::kFenced) : Status();
}

Task<Status> FakeVolume::RefreshSize(Duration /*timeout*/) {
  ++storage_.size_request_count;
  co_await WaitForLatency();
  size_bytes_ = storage_.bytes.size();
  co_return Status();
}

Task<Status> FakeVolume::Write(uint64_t offset, Buffer data, Duration /*timeout*/,
                               WriteOptions options) {
  storage_.max_write_bytes = std::max<uint64_t>(storage_.max_write_bytes, data.size());
  if (options.is_serial) ++storage_.serial_write_count;
  return StartRequest({{offset, data.size()}, data});
}

Task<Status> FakeVolume::Discard(ByteRange range, Duration /*timeout*/) {
  return StartRequest({range, {}});
}

Task<Status> FakeVolume::StartRequest(PendingWrite write) {
  CLEAT_CHECK(writer_epoch_ != 0 && write.range.FitsWithin(size_bytes_));
  pending_writes_.emplace(next_request_id_, std::move(write));
  return Retry(next_request_id_++, kNoTimeout);
}

Task<Status> FakeVolume::Retry(RequestId request_id, Duration /*timeout*/) {
  co_await WaitForLatency();
  while (pending_writes_.contains(request_id) &&
         pending_writes_[request_id].range.Overlaps(storage_.stalled_range)) {
    co_await scheduler_.Sleep(100ms);
  }
  if (writer_epoch_ != storage_.writer_epoch) co_return Status(StatusCode::kFenced);
  if (pending_writes_.contains(request_id) &&
      pending_writes_[request_id].range.Overlaps(storage_.full_range)) {
    co_return Status(StatusCode::kNoSpace);
  }
  ApplyRequest(request_id);
  co_await WaitForLatency();
  co_return Status();
}

void FakeVolume::ApplyRequest(RequestId request_id) {
  const auto node = pending_writes_.extract(request_id);
  if (!node) return;
  const PendingWrite& write = node.mapped();
  std::vector<RequestId> dependencies;
  for (const auto& [other_id, other] : pending_writes_) {
    if (other_id < request_id && other.range.Overlaps(write.range))
      dependencies.push_back(other_id);
  }
  for (const RequestId dependency : dependencies) ApplyRequest(dependency);
  char* target = storage_.bytes.data() + write.range.offset;
  std::fill_n(target, write.range.length, '\0');
  std::ranges::copy(write.data.view(), target);
  ++storage_.write_count;
  storage_.payload_bytes += write.data.size();
}

Task<Result<Buffer>> FakeVolume::Read(ByteRange range, Duration /*timeout*/) {
  if (writer_epoch_ == 0 && storage_.reader_latency > 0s)
    co_await scheduler_.Sleep(storage_.reader_latency);
  co_await WaitForLatency();
  CLEAT_CHECK(range.FitsWithin(storage_.bytes.size()));
  if (writer_epoch_ != 0 && writer_epoch_ != storage_.writer_epoch) {
    co_return Status(StatusCode::kFenced);
  }
  ++storage_.read_count;
  if (writer_epoch_ == 0) storage_.read_bytes += range.length;
  observed_writer_epoch_ = storage_.writer_epoch;
  Buffer data =
      Buffer::CopyFrom(std::string_view(storage_.bytes).substr(range.offset, range.length));
  co_await WaitForLatency();
  co_return data;
}

}  // namespace cleat::cleatfs
