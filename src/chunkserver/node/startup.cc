#include "chunkserver/node/startup.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "base/tuning.h"
#include "chunkserver/node/checked_file.h"
#include "chunkserver/node/disk_monitor.h"
#include "chunkserver/node/record_archive.h"
#include "chunkserver/node/revocation_archive.h"
#include "chunkserver/node/summary_archive.h"
#include "chunkserver/node/version_archive.h"
#include "replication/peer_support.h"
#include "rpc/heartbeat_methods.h"
#include "store/store_files.h"

namespace cleat {
namespace {

constexpr std::string_view kLockFileName = "lock";
constexpr Duration kAttemptTimeout = kQueuedCallTimeout / 2;
constexpr Duration kRefusalRetryDelay = 500ms;
constexpr uint64_t kRefusalsPerLogLine = 1min / kRefusalRetryDelay;

proto::RegisterRequest MakeRequest(const NodeContext& context) {
  proto::RegisterRequest request;
  *request.mutable_identity() = context.identity;
  request.set_has_one_shard(true);
  request.set_rack(context.options.rack);
  request.set_supports_snapshots(true);
  request.set_address(context.options.advertised_address);
  request.set_process_token(context.process_token);
  request.set_exit_token(context.options.exit_token);
  request.set_log_file_id(context.identity.log_file_id());
  request.set_known_version(context.known_version);
  request.set_revocation_digest(context.rpc.GetRevocations().GetDigest());
  for (const uint64_t position : context.GetPositions()) request.add_positions(position);
  return request;
}

Task<Status> WriteIdentityFile(Disk& disk, proto::DiskIdentity identity) {
  const Status status = co_await OverwriteCheckedFile(disk, std::string(kIdentityFileName),
                                                      identity.SerializeAsString());
  co_return status.WithContext("writing the identity file");
}

class Startup {
 public:
  Startup(NodeContext& context, Callback<void(const Status&)> on_directory_refused)
      : context_(context),
        identity_(context.identity),
        on_directory_refused_(std::move(on_directory_refused)) {}

  Task<Status> Run() {
    CLEAT_CO_RETURN_IF_ERROR(co_await LoadIdentity());
    if (identity_.relay_key().empty()) identity_.set_relay_key(context_.options.new_relay_key);
    const Task<> version_load = LoadKnownVersion(context_);
    if (identity_.cluster_id() != 0) {
      CLEAT_CO_RETURN_IF_ERROR(co_await CheckCluster(version_load));
      CLEAT_CO_RETURN_IF_ERROR(co_await CheckIsNotRunning());
    }
    if (!is_damaged_) {
      // M3: the disk has the new boot count before etcd does.
      if (identity_.registered_boot_count() == identity_.boot_count()) {
        identity_.set_boot_token(context_.runtime.random());
      }
      identity_.set_boot_count(identity_.boot_count() + 1);
      CLEAT_CO_RETURN_IF_ERROR(co_await StoreIdentity());
      if (!identity_.is_formatted()) CLEAT_CO_RETURN_IF_ERROR(co_await FormatStore());
      CLEAT_CO_RETURN_IF_ERROR(co_await OpenStore());
    } else if (!context_.disk.GetAttributes(GetLogFileName(1)).ok()) {
      CLEAT_CO_RETURN_IF_ERROR(co_await InspectUnidentifiedStore());
    }
    co_await version_load;
    CLEAT_CO_RETURN_IF_ERROR(co_await Register());

    ShardOptions options = context_.options.shard;
    options.cluster_id = identity_.cluster_id();
    options.boot_count = identity_.boot_count();
    options.has_unconfirmed_replicas = has_unconfirmed_replicas_;
    options.is_unconfirmed_copy = identity_.is_unconfirmed_copy();
    context_.rpc.SetClusterId(identity_.cluster_id());
    co_await context_.shard.StartShard(options);
    co_return Status();
  }

 private:
  Task<Status> LoadIdentity() {
    const Result<std::string> contents =
        co_await ReadCheckedFile(context_.disk, std::string(kIdentityFileName));
    if (contents.ok() && identity_.ParseFromString(*contents)) co_return CheckIdentity();
    const Status status = contents.status().code() == StatusCode::kNotFound
                              ? co_await CheckDirectoryIsEmpty()
                              : contents.status();
    if (contents.ok() || status.code() == StatusCode::kCorruptData) {
      // Nothing then shows whose data the store holds.
      spdlog::error("the identity file is damaged");
      is_damaged_ = true;
    } else {
      CLEAT_CO_RETURN_IF_ERROR(status);
    }
    identity_.Clear();
    identity_.set_node_name(context_.options.name);
    identity_.set_shard_count(1);
    identity_.set_boot_count(is_damaged_ ? 1 : 0);
    GenerateDiskId();
    co_return Status();
  }

  Status CheckIdentity() const {
    if (identity_.node_name() != context_.options.name) {
      return {StatusCode::kConflict, "the data directory belongs to node {}, not {}",
              identity_.node_name(), context_.options.name};
    }
    return {};
  }

  // M3. Without the identity file, only the store shows whose directory this is. The controller
  // judges the log's file ID, its replicas and its position, which stays zero if the store does not
  // open.
  Task<Status> InspectUnidentifiedStore() {
    const auto replica_ids = co_await context_.shard.InspectStore();
    if (!replica_ids.ok()) {
      spdlog::error("a store does not open: {}", replica_ids.status());
      co_return Status();
    }
    RecordArchive archive(context_, nullptr);
    co_await archive.Load();
    for (const auto& [chunk, replica_id] : *replica_ids) {
      unidentified_replica_ids_.push_back(replica_id.value);
      const ChunkRecord* record = archive.Find(chunk);
      if (record == nullptr) continue;
      const auto replica = std::ranges::find(record->replicas, replica_id, &ReplicaRecord::id);
      if (replica != record->replicas.end() && replica->node != context_.id) {
        co_return Status(StatusCode::kConflict,
                         "the data directory belongs to the node with ID {:016x}, not to {}",
                         replica->node.value, context_.options.name);
      }
    }
    co_return Status();
  }

  Task<Status> CheckDirectoryIsEmpty() {
    CLEAT_CO_ASSIGN_OR_RETURN(const auto names, co_await context_.disk.ListFiles());
    // The identity is durable before any log is created.
    if (std::ranges::binary_search(names, kIdentityFileName) &&
        std::ranges::binary_search(names, GetLogFileName(0))) {
      co_return Status(StatusCode::kCorruptData, "the identity file was truncated");
    }
    for (const std::string& name : names) {
      if (name == kLockFileName || name == kIdentityFileName) continue;
      // The previous process may have created these after the directory was wiped.
      if (name.starts_with(kRecordArchiveFileName)) continue;
      if (name.starts_with(kRevocationArchiveFileName) || name == kVersionArchiveFileName) continue;
      if (name.starts_with(kStoreFilePrefix)) {
        CLEAT_CO_ASSIGN_OR_RETURN(const FileAttributes file, context_.disk.GetAttributes(name));
        if (file.size_bytes == 0) continue;
      }
      co_return Status(StatusCode::kConflict,
                       "the data directory has no identity file but is not empty (it has \"{}\"); "
                       "empty it to use it as a new disk",
                       name);
    }
    co_return Status();
  }

  void GenerateDiskId() {
    identity_.set_disk_id(context_.runtime.random() | 1);
    is_new_disk_ = true;
  }

  Task<Status> StoreIdentity() { return WriteIdentityFile(context_.disk, identity_); }

  // M5. The position reveals a log that is older than the identity file.
  bool HasStoppedCleanly(const proto::RegisterResponse& response) const {
    return response.has_latest_boot_count() && !identity_.is_unconfirmed_copy() &&
           identity_.stopped_boot_count() == identity_.registered_boot_count() &&
           context_.shard.GetPosition() >= identity_.stopped_position();
  }

  // M5. Tools that copy files create new ones, so a restored backup has another log file.
  Status DetectCopy() {
    CLEAT_ASSIGN_OR_RETURN(const FileAttributes log,
                           context_.disk.GetAttributes(GetLogFileName(0)));
    const bool is_copy = identity_.is_unconfirmed_copy() ||
                         (identity_.log_file_id() != 0 && identity_.log_file_id() != log.id);
    identity_.set_is_unconfirmed_copy(is_copy && has_unconfirmed_replicas_);
    identity_.set_log_file_id(log.id);
    if (!identity_.is_unconfirmed_copy()) return {};
    CLEAT_COVER("copied_directory_detected");
    spdlog::warn(
        "the data directory is a copy, which may lack acknowledged writes: each replica votes only "
        "together with both other members until it has caught up");
    return {};
  }

  Task<Status> FormatStore() {
    // The controller has no positions for this disk ID, so their number may change.
    if (identity_.shard_count() != 1) {
      identity_.set_shard_count(1);
      identity_.set_is_formatted(false);
      CLEAT_CO_RETURN_IF_ERROR(co_await StoreIdentity());
    }
    const Status status = co_await context_.shard.FormatStore();
    CLEAT_CO_RETURN_IF_ERROR(status.WithContext("formatting the data directory"));
    identity_.set_is_formatted(true);
    co_return co_await StoreIdentity();
  }

  Task<Status> OpenStore() {
    const Status status = co_await context_.shard.OpenStore(identity_.shard_count());
    is_damaged_ = status.code() == StatusCode::kCorruptData;
    if (is_damaged_) {
      spdlog::error("a store is damaged: {}", status);
      co_return Status();
    }
    context_.known_version = std::max(context_.known_version, context_.shard.GetStoredVersion());
    co_return status.WithContext("opening the data directory");
  }

  // Waits for a leader.
  template <typename Request, typename Response>
  Task<Result<Response>> CallLeader(Method<Request, Response> method, Request request) {
    for (size_t conflict_count = 0;;) {
      Result<Response> response =
          co_await context_.controllers.Call(method, request, kQueuedCallTimeout, kAttemptTimeout);
      if (response.status().code() == StatusCode::kTimeout) {
        spdlog::warn("not registered yet: {}", response.status());
        continue;
      }
      // One of the controllers may lead another cluster.
      if (response.status().code() != StatusCode::kConflict ||
          ++conflict_count >= context_.controllers.GetControllerCount()) {
        co_return response;
      }
    }
  }

  // Before the first write, so that another cluster's directory stays as it is. A leader of any
  // release compares the cluster IDs first, and then refuses a boot count that it has not seen.
  Task<Status> CheckCluster(const Task<>& version_load) {
    proto::HeartbeatRequest request;
    request.set_cluster_id(identity_.cluster_id());
    request.set_node_id(context_.id.value);
    request.set_disk_id(identity_.disk_id());
    request.set_boot_count(UINT64_MAX);
    const auto is_own_cluster = [](const Status& status) {
      return status.code() == StatusCode::kNotFound || status.code() == StatusCode::kFenced;
    };
    // A failover may be waiting for this node, so the first attempt does not wait for the disk.
    Status status =
        (co_await context_.controllers.Call(kHeartbeat, request, kResendDelay)).status();
    if (is_own_cluster(status)) co_return Status();
    // A restore of lost metadata needs the version.
    co_await version_load.WaitUntilDone();
    request.set_known_version(context_.known_version);
    status = (co_await CallLeader(kHeartbeat, request)).status();
    co_return is_own_cluster(status) ? Status()
                                     : status.WithContext("registering with the controller");
  }

  // Likewise for a copy of a running node's directory. The registration repeats the check.
  Task<Status> CheckIsNotRunning() {
    const Status status = (co_await context_.controllers.CallOnce(
                               kCheckNodeIsNotRunning, MakeRequest(context_), kResendDelay))
                              .status();
    co_return status.code() == StatusCode::kAlreadyExists ? status : Status();
  }

  Task<Status> Register() {
    for (uint64_t refusal_count = 0;;) {
      proto::RegisterRequest request = MakeRequest(context_);
      request.set_is_new_disk(is_new_disk_);
      request.set_is_damaged(is_damaged_);
      const Result<FileAttributes> log = context_.disk.GetAttributes(GetLogFileName(0));
      request.set_log_file_id(log.ok() ? log->id : 0);
      if (is_damaged_) {
        request.mutable_replica_ids()->Add(unidentified_replica_ids_.begin(),
                                           unidentified_replica_ids_.end());
        RecordArchive archive(context_, nullptr);
        co_await archive.Load();
        request.set_chunk_records(archive.Encode());
        SummaryArchive summary(context_, nullptr);
        co_await summary.Load();
        request.set_cluster_summary(summary.GetSummary());
      }
      request.set_can_raise_boot_count(true);
      request.set_erased_disk_id(erased_disk_id_);
      const auto response = co_await CallLeader(kRegister, request);
      if (response.status().code() == StatusCode::kNotFound) {
        if (refusal_count++ % kRefusalsPerLogLine == 0) spdlog::error("{}", response.status());
        if (on_directory_refused_) on_directory_refused_(response.status());
        co_await Sleep(context_.runtime.clock, kRefusalRetryDelay);
        continue;
      }
      CLEAT_CO_RETURN_IF_ERROR(response.status().WithContext("registering with the controller"));
      identity_.set_cluster_id(response->cluster_id());
      if (response->reset_boot_count() != 0) {
        identity_.set_reserved_boot_count(response->reserved_boot_count());
        CLEAT_CO_RETURN_IF_ERROR(co_await ResetDisk(response->reset_boot_count()));
      } else if (response->next_boot_count() != 0) {
        identity_.set_boot_count(response->next_boot_count());
        CLEAT_CO_RETURN_IF_ERROR(co_await StoreIdentity());
      } else {
        if (identity_.registered_boot_count() == 0) {
          identity_.set_replacement_version(response->replacement_version());
        } else {
          has_unconfirmed_replicas_ = !HasStoppedCleanly(*response);
        }
        CLEAT_CO_RETURN_IF_ERROR(DetectCopy());
        break;
      }
    }
    identity_.set_registered_boot_count(identity_.boot_count());
    co_return co_await StoreIdentity();
  }

  // An intact store keeps its files, for a forced recovery.
  Task<Status> ResetDisk(uint64_t boot_count) {
    CLEAT_COVER("disk_identity_replaced");
    spdlog::warn("the controller treats this disk as new: its replicas will be rebuilt");
    if (is_damaged_) erased_disk_id_ = identity_.disk_id();
    GenerateDiskId();
    identity_.set_boot_count(boot_count);
    identity_.set_registered_boot_count(0);
    CLEAT_CO_RETURN_IF_ERROR(co_await StoreIdentity());
    if (!is_damaged_) co_return Status();
    CLEAT_COVER("damaged_store_erased");
    for (int attempt_count = 0; attempt_count < kMaxFailedAttempts; ++attempt_count) {
      CLEAT_CO_RETURN_IF_ERROR(co_await FormatStore());
      CLEAT_CO_RETURN_IF_ERROR(co_await OpenStore());
      if (!is_damaged_) co_return Status();
    }
    co_return Status(StatusCode::kIoError,
                     "the log was damaged after each of {} formats: replace the disk",
                     kMaxFailedAttempts);
  }

  NodeContext& context_;
  proto::DiskIdentity& identity_;
  Callback<void(const Status&)> on_directory_refused_;
  bool is_new_disk_ = false;
  std::vector<uint64_t> unidentified_replica_ids_;
  uint64_t erased_disk_id_ = 0;
  bool is_damaged_ = false;
  bool has_unconfirmed_replicas_ = false;
};

}  // namespace

Task<Status> StartNode(NodeContext& context, Callback<void(const Status&)> on_directory_refused) {
  Startup startup(context, std::move(on_directory_refused));
  co_return co_await startup.Run();
}

Task<> ConfirmCopy(NodeContext& context) {
  if (!context.identity.is_unconfirmed_copy()) co_return;
  context.has_copy_mark = true;
  while (context.shard.HasUnconfirmedReplicas()) {
    co_await Sleep(context.runtime.clock, kPingInterval);
  }
  context.identity.set_is_unconfirmed_copy(false);
  while (true) {
    const Status status = co_await WriteIdentityFile(context.disk, context.identity);
    if (status.ok()) break;
    spdlog::warn("{}", status);
    co_await Sleep(context.runtime.clock, kDiskFailureTimeout);
  }
  context.has_copy_mark = false;
  spdlog::info("every replica of the copied data directory has caught up");
}

Task<> RecordGracefulStop(NodeContext& context) {
  if (context.shard.HasUnconfirmedReplicas()) co_return;
  // A wiped directory must stay empty.
  if (!(co_await context.disk.Open(std::string(kIdentityFileName), OpenMode::kExisting)).ok()) {
    co_return;
  }
  proto::DiskIdentity identity = context.identity;
  identity.set_stopped_boot_count(identity.boot_count());
  identity.set_stopped_position(context.shard.GetPosition());
  const Status status = co_await WriteIdentityFile(context.disk, std::move(identity));
  if (!status.ok()) spdlog::warn("{}", status);
}

Task<Status> RegisterAgain(NodeContext& context) {
  CLEAT_CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await context.controllers.CallOnce(kRegister, MakeRequest(context), kAttemptTimeout));
  if (response.reset_boot_count() == 0) co_return Status();
  co_return Status(StatusCode::kFenced, "the controller knows a later process of this node");
}

}  // namespace cleat
