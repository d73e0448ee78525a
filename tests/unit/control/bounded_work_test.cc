// No request of a writer's or reader's credential, however large or repetitive, occupies a server's
// thread for long or gets an unbounded response (K750, K1140, K1141).

#include <google/protobuf/descriptor.h>
#include <google/protobuf/unknown_field_set.h>

#include <ctime>

#include "base/crc32c.h"
#include "replication/log_runs.h"
#include "rpc/client_messages.h"
#include "rpc/reader_state_limits.h"
#include "rpc/reader_state_methods.h"
#include "rpc/revocation_exchange.h"
#include "rpc/routing_methods.h"
#include "rpc/snapshot_methods.h"
#include "unit/control/test_cluster.h"

namespace cleat {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::UnknownFieldSet;

// In CPU time, so that it does not depend on the machine's load.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr Duration kMaxEventCpuTime = 5s;
#else
constexpr Duration kMaxEventCpuTime = 500ms;
#endif
constexpr size_t kMaxResponseBodyBytes = kMaxReaderStatesPerVolume * kMaxReaderStateBytes + kKiB;
constexpr size_t kMaxRepeatedBytes = kMaxMessageHeaderBytes - kMiB;
constexpr uint64_t kLargestChunkCount = kMaxVolumeBytes / kChunkBytes;
constexpr uint8_t kListOpenCallsId = 19;

// The bytes after the Envelope.
struct RawBody {
  size_t GetEncodedBytes() const { return bytes.size(); }
  void Encode(char* output) const { std::ranges::copy(bytes, output); }
  static std::optional<RawBody> Decode(std::string_view bytes) {
    return RawBody{std::string(bytes)};
  }

  std::string bytes;
};

Duration GetThreadCpuTime() {
  timespec time = {};
  CLEAT_CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

std::string EncodeBytesField(int number, const std::string& bytes) {
  UnknownFieldSet fields;
  fields.AddLengthDelimited(number, bytes);
  std::string encoded;
  CLEAT_CHECK(fields.SerializeToString(&encoded));
  return encoded;
}

std::string RepeatBytes(std::string_view bytes, size_t count) {
  std::string repeated(bytes);
  const size_t total_bytes = std::min(count, kMaxRepeatedBytes / bytes.size()) * bytes.size();
  while (repeated.size() < total_bytes) repeated.append(repeated, 0, total_bytes - repeated.size());
  return repeated;
}

// Calls `visit` with each encoding that inflates one field of `type`, at any depth.
void VisitInflatedFields(const Descriptor& type,
                         absl::FunctionRef<void(std::string_view, const std::string&)> visit) {
  visit("an unknown field", RepeatBytes(EncodeBytesField(2000, ""), SIZE_MAX));
  for (int index = 0; index < type.field_count(); ++index) {
    const FieldDescriptor& field = *type.field(index);
    const auto visit_value = [&](std::string_view name, const std::string& bytes) {
      visit(name, EncodeBytesField(field.number(), bytes));
    };
    if (field.cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      visit_value(field.full_name(), RepeatBytes("x", SIZE_MAX));
    } else if (field.message_type() != nullptr) {
      VisitInflatedFields(*field.message_type(), visit_value);
    }
    if (!field.is_repeated()) continue;
    for (const size_t count : {kLargestChunkCount, 16 * kLargestChunkCount, SIZE_MAX}) {
      if (field.is_packable()) {
        visit_value(field.full_name(), std::string(std::min(count, kMaxRepeatedBytes), '\0'));
      } else {
        visit(field.full_name(), RepeatBytes(EncodeBytesField(field.number(), ""), count));
      }
    }
  }
}

class BoundedWorkTest : public ClusterTest {
 protected:
  void StartWithChunks(uint64_t chunk_count) {
    log_bytes_ = 128 * kMiB;
    StartCluster(3, 3);
    volume_id_ = {CreateVolume("v", chunk_count)->volume_id()};
    ASSERT_TRUE(WaitUntilHealthy());
  }

  // A new credential has all of its rate limits left.
  void ConnectWithNewCredential() {
    caller_ = &ConnectAs(
        {.role = Role::kWriter, .volume = volume_id_, .credential_id = ++credential_id_});
    channel_ = caller_->network.Connect(server_, server_role_);
  }

  Task<Result<Packet<RawBody>>> StartCall(uint8_t method_id, std::string body,
                                          Buffer payload = {}) {
    tested_ids_.insert(method_id);
    return caller_->rpc.Call(channel_, Method<RawBody, RawBody>{method_id, kWriters},
                             {{std::move(body)}, std::move(payload)}, 60s);
  }

  Status WaitForBoundedCall(Task<Result<Packet<RawBody>>> call) {
    Duration longest_time{};
    Duration event_start_time = GetThreadCpuTime();
    EXPECT_TRUE(simulation_.RunUntil([&] {
      const Duration now = GetThreadCpuTime();
      longest_time = std::max(longest_time, now - std::exchange(event_start_time, now));
      return call.IsDone();
    }));
    const Result<Packet<RawBody>> response = call.TakeResult();
    const size_t response_bytes =
        response.ok() ? response->body.bytes.size() : response.status().message().size();
    EXPECT_LT(longest_time / 1ms, kMaxEventCpuTime / 1ms);
    EXPECT_LE(response_bytes, kMaxResponseBodyBytes);
    EXPECT_NE(response.status().code(), StatusCode::kTimeout);
    return response.status();
  }

  template <typename Request, typename Response>
  Status CheckRequest(Method<Request, Response> method, const Request& request) {
    SCOPED_TRACE(request.GetTypeName());
    ConnectWithNewCredential();
    return WaitForBoundedCall(StartCall(method.id, request.SerializeAsString()));
  }

  // `request` must succeed. Each field is then inflated in turn.
  template <typename Request, typename Response>
  void CheckAllFields(Method<Request, Response> method, const Request& request) {
    const Status status = CheckRequest(method, request);
    EXPECT_TRUE(status.ok()) << request.GetTypeName() << ": " << status.message();
    VisitInflatedFields(*Request::descriptor(), [&](std::string_view name,
                                                    const std::string& bytes) {
      SCOPED_TRACE(
          fmt::format("{} with {} bytes of {}", request.GetTypeName(), bytes.size(), name));
      ConnectWithNewCredential();
      std::ignore = WaitForBoundedCall(StartCall(method.id, request.SerializeAsString() + bytes));
    });
  }

  // Sends `count` requests at once, of which the first must succeed. Then inflates the trailer.
  void CheckRepetitions(uint8_t method_id, size_t count,
                        absl::FunctionRef<std::string()> encode_body, const Buffer& payload = {}) {
    SCOPED_TRACE(fmt::format("method {}", method_id));
    ConnectWithNewCredential();
    std::deque<Task<Result<Packet<RawBody>>>> calls;
    while (calls.size() < count) calls.push_back(StartCall(method_id, encode_body(), payload));
    const Status status = WaitForBoundedCall(std::move(calls.front()));
    EXPECT_TRUE(status.ok()) << status.message();
    for (calls.pop_front(); !calls.empty(); calls.pop_front()) {
      std::ignore = WaitForBoundedCall(std::move(calls.front()));
    }
    std::ignore =
        WaitForBoundedCall(StartCall(method_id, encode_body() + RepeatBytes("x", SIZE_MAX)));
  }

  template <typename Body>
  void CheckCopies(uint8_t method_id, size_t count, const Body& body) {
    CheckRepetitions(method_id, count, [&] { return std::string(ViewBytes(body)); });
  }

  // Every method that allows a reader allows a writer too.
  void ExpectNoUntestedMethod() {
    ConnectWithNewCredential();
    const std::set<int> tested_ids = tested_ids_;
    for (int id = 0; id <= UINT8_MAX; ++id) {
      if (tested_ids.contains(id)) continue;
      const Status status = simulation_.RunUntilDone(StartCall(id, {})).status();
      EXPECT_TRUE(ControllerClient::IsUnknownMethod(status) ||
                  status.message().starts_with("the role writer does not allow"))
          << "send this test's requests to method " << id
          << ", which answered: " << status.message();
    }
  }

  void SelectLeader() {
    server_ = {GetLeader().machine->GetName() + ":1"};
    server_role_ = Role::kController;
  }

  SnapshotId CreateSnapshot(const std::string& name) {
    proto::CreateSnapshotRequest request;
    request.set_volume_name("v");
    request.set_name(name);
    request.set_identity(simulation_.GetEventCount());
    return Call(kCreateSnapshot, request)->snapshot_id();
  }

  VolumeId volume_id_;
  Endpoint server_;
  Role server_role_ = Role::kChunkserver;
  uint64_t credential_id_ = 100;
  TestCaller* caller_ = nullptr;
  std::shared_ptr<Channel> channel_;
  std::set<int> tested_ids_;
};

TEST_F(BoundedWorkTest, EachMethodOfTheController) {
  StartWithChunks(kLargestChunkCount);
  SelectLeader();
  CheckCopies(kListOpenCallsId, 100, uint64_t{0});
  CheckCopies(kGetLeaderAccess.id, 100, Empty());
  CheckAllFields(kGetRevocations, {});

  proto::BeginChangeRequest begin;
  begin.set_volume_name("v");
  CheckAllFields(kBeginChange, begin);
  proto::GetVolumeRequest get_volume;
  get_volume.set_name("v");
  CheckAllFields(kGetVolume, get_volume);
  proto::OpenVolumeRequest open;
  open.set_name("v");
  open.set_as_writer(true);
  open.mutable_user()->set_handle_id(1);
  open.mutable_user()->set_supports_snapshots(true);
  CheckAllFields(kOpenVolume, open);

  proto::GetRoutesRequest routes;
  routes.set_volume_id(volume_id_.value);
  CheckAllFields(kGetRoutes, routes);
  for (uint64_t index = 0; index < kLargestChunkCount; ++index) {
    routes.add_chunk_indexes(index);
    routes.add_congested_chunk_indexes(index);
    routes.add_stalled_chunk_indexes(index);
    for (proto::ChunkEpoch* entry : {routes.add_unanswered_chunks(), routes.add_known_epochs()}) {
      entry->set_index(index);
      entry->set_epoch(1);
    }
  }
  EXPECT_TRUE(CheckRequest(kGetRoutes, routes).ok());

  proto::PublishReaderStateRequest state;
  state.set_volume_id(volume_id_.value);
  state.set_state(std::string(kMaxReaderStateBytes, 's'));
  CheckAllFields(kPublishReaderState, state);
  CheckRepetitions(kPublishReaderState.id, 2 * kMaxReaderStatesPerVolume, [&] {
    state.set_handle_id(state.handle_id() + 1);
    return state.SerializeAsString();
  });
  proto::ListReaderStatesRequest states;
  states.set_volume_id(volume_id_.value);
  CheckAllFields(kListReaderStates, states);

  proto::CreateSnapshotRequest snapshot;
  snapshot.set_volume_name("v");
  snapshot.set_name("monday");
  snapshot.set_identity(1);
  CheckAllFields(kCreateSnapshot, snapshot);
  proto::ListSnapshotsRequest snapshots;
  snapshots.set_volume_name("v");
  CheckAllFields(kListSnapshots, snapshots);
  proto::DeleteSnapshotRequest deletion;
  deletion.set_volume_id(volume_id_.value);
  deletion.set_snapshot_id(Call(kListSnapshots, snapshots)->snapshots(0).snapshot_id());
  CheckAllFields(kDeleteSnapshot, deletion);

  proto::ReportUseRequest use;
  use.set_volume_id(volume_id_.value);
  *use.mutable_user() = open.user();
  use.set_writer_epoch(1);
  use.set_has_fenced(true);
  CheckAllFields(kReportUse, use);
  // The close of a writer whose acknowledgments have as many gaps as a message can list.
  LogRuns runs;
  for (Seq seq = 1; runs.size() < 128; seq += 2) runs.push_back({seq, seq, uint64_t{1} << 62});
  use.set_is_closed(true);
  for (uint64_t index = 0; index < kLargestChunkCount; ++index) {
    proto::WitnessReport& report = *use.add_witness_reports();
    report.set_chunk_index(index);
    report.set_acknowledged(std::string(ViewArrayBytes<LogRun>(runs)));
    use.add_unanswered_chunk_indexes(index);
  }
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(CheckRequest(kReportUse, use).ok());
  ExpectNoUntestedMethod();
}

// K1140
TEST_F(BoundedWorkTest, MillionsOfValuesAreNotParsed) {
  StartWithChunks(1);
  SelectLeader();
  const std::string empty_fields = RepeatBytes(EncodeBytesField(6, ""), SIZE_MAX);
  // As witness_reports, as unknown fields of the user, and as unanswered_chunk_indexes.
  for (const std::string& body :
       {empty_fields, EncodeBytesField(2, empty_fields), EncodeBytesField(400, empty_fields)}) {
    ConnectWithNewCredential();
    EXPECT_EQ(WaitForBoundedCall(StartCall(kReportUse.id, body)).message(),
              "the ReportUseRequest is malformed, or has over 131072 values");
  }
}

// K1140. One credential lists the largest reader states as often as its requests are admitted.
TEST_F(BoundedWorkTest, ResponseBytesOfOneCredential) {
  StartWithChunks(1);
  SelectLeader();
  ConnectWithNewCredential();
  proto::PublishReaderStateRequest state;
  state.set_volume_id(volume_id_.value);
  state.set_state(std::string(kMaxReaderStateBytes, 's'));
  for (uint64_t handle_id = 1; handle_id <= kMaxReaderStatesPerVolume; ++handle_id) {
    state.set_handle_id(handle_id);
    ASSERT_TRUE(
        WaitForBoundedCall(StartCall(kPublishReaderState.id, state.SerializeAsString())).ok());
  }
  proto::ListReaderStatesRequest request;
  request.set_volume_id(volume_id_.value);
  const auto list_states = [&] {
    return simulation_.RunUntilDone(StartCall(kListReaderStates.id, request.SerializeAsString()));
  };
  uint64_t response_bytes = 0;
  for (const Duration end_time = simulation_.GetTime() + 2s; simulation_.GetTime() < end_time;) {
    if (const auto response = list_states(); response.ok())
      response_bytes += response->body.bytes.size();
    simulation_.RunFor(4ms);
  }
  EXPECT_LT(response_bytes, 128 * kMiB);
  // The rate of a writer's periodic polls is admitted at once.
  for (int count = 0; count < 10; ++count) {
    simulation_.RunFor(1s);
    EXPECT_TRUE(list_states().ok());
  }
}

// K1141. One credential reports as many handles as its rate limit allows before they expire.
TEST_F(BoundedWorkTest, HandlesOfOneVolume) {
  StartWithChunks(1);
  SelectLeader();
  ConnectWithNewCredential();
  proto::ReportUseRequest use;
  use.set_volume_id(volume_id_.value);
  use.mutable_user()->set_description(std::string(160, '\1'));
  for (uint64_t handle_id = 1; handle_id <= 7000; ++handle_id) {
    use.mutable_user()->set_handle_id(handle_id);
    ASSERT_TRUE(WaitForBoundedCall(StartCall(kReportUse.id, use.SerializeAsString())).ok());
    simulation_.RunFor(3700us);
  }
  proto::GetVolumeRequest request;
  request.set_name("v");
  EXPECT_TRUE(CheckRequest(kGetVolume, request).ok());
}

TEST_F(BoundedWorkTest, EachMethodOfTheChunkserver) {
  StartWithChunks(1);
  proto::LimitVolumeRequest limit;
  limit.set_name("v");
  limit.set_iops_limit(10'000'000);
  ASSERT_TRUE(Call(kLimitVolume, limit).ok());
  server_ = {GetPrimary().name + ":1", /*thread_index=*/0};
  CheckCopies(kListOpenCallsId, 1000, uint64_t{0});
  ExpectNoUntestedMethod();

  server_.thread_index = 1;
  const ChunkId chunk{volume_id_, 0};
  const SnapshotId base_id = CreateSnapshot("monday");
  WriteRequest write{.chunk = chunk, .writer_epoch = 1};
  CheckRepetitions(kFence.id, 1000, [&] {
    return std::string(ViewBytes(FenceRequest{chunk, ++write.writer_epoch})) + "a token!" +
           std::string(ViewBytes(base_id));
  });
  --write.writer_epoch;  // The last fence was refused for its trailer.
  // Each request depends on as many of its predecessors as it may.
  const auto check_writes = [&](uint8_t method_id, size_t count, uint64_t length, uint64_t stride) {
    const Buffer payload =
        Buffer::CopyFrom(std::string(method_id == kDiscard.id ? 0 : length, 'w'));
    write.payload_crc = ComputeCrc32c(payload.view());
    write.completed_below = write.request_id + 1;
    write.has_snapshot_id = 1;
    CheckRepetitions(
        method_id, count,
        [&] {
          write.range = {(++write.request_id - write.completed_below) * stride, length};
          std::string body = std::string(ViewBytes(write)) + std::string(ViewBytes(base_id));
          for (RequestId id = write.request_id -
                              std::min(write.request_id - write.completed_below, kMaxDependencies);
               id < write.request_id; ++id) {
            body += ViewBytes(id);
          }
          return body;
        },
        payload);
  };
  check_writes(kWrite.id, 1, kMaxRequestBytes, 0);
  check_writes(kDiscard.id, kMaxRequestSpan, kChunkBytes, 0);
  check_writes(kWriteFromReserve.id, kMaxRequestSpan, 1, 0);
  check_writes(kWrite.id, kMaxRequestSpan, 1, 2);
  check_writes(kWrite.id, kMaxRequestSpan, 1, 2 * kBlockBytes);
  const SnapshotId snapshot_id = CreateSnapshot("tuesday");

  CheckCopies(kRead.id, 4, ReadRequest{chunk, {0, kMaxRequestBytes}});
  CheckCopies(kRead.id, 1000, ReadRequest{chunk, {0, 2 * kMaxRequestSpan}});
  CheckCopies(kReadSnapshot.id, 4, ReadRequest{chunk, {0, kMaxRequestBytes}, snapshot_id});
  CheckCopies(kFindLeadingRun.id, 1000, ReadRequest{chunk, {kGiB, kChunkBytes - kGiB}});
  CheckCopies(kListChanges.id, 100,
              ListChangesRequest{chunk, {0, kChunkBytes}, snapshot_id, base_id});
  CheckCopies(kCheckSpace.id, 1000, chunk);
  const ChargeRequest charge{volume_id_, {Duration::max(), Duration::max()}, DecodeLimits(limit)};
  CheckCopies(kCharge.id, 1000, charge);
  CheckCopies(kChargeFallback.id, 1000, FallbackChargeRequest{charge, 0});
  ExpectNoUntestedMethod();
}

}  // namespace
}  // namespace cleat
