#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/volume.h"
#include "io/runtime.h"

namespace cleat {

class ClusterConnections;
class ControllerClient;

// kImporter is a writer, and the only mode for a volume whose import has not finished.
enum class AccessMode : uint8_t { kReader, kWriter, kImporter };

// An open whose condition does not hold has no effect, however long its request was delayed.
struct OpenCondition {
  VolumeId volume_id;  // Unless zero, the open fails with kNotFound if the name has another volume.
  // If set, a writer's open fails with kFenced unless this is still the volume's writer epoch.
  std::optional<WriterEpoch> writer_epoch;
  uint64_t guard_identity = 0;  // For kImporter. See proto::ImportClaim.
};

// A cluster as seen from one event loop. Its volumes share its connections. It is the receiver of
// the runtime's network, so a loop has at most one. Not thread-safe.
class Client {
 public:
  // `controller_addresses` (HOST:PORT) is not empty. Connects on first use. `description` names
  // this process to an administrator who tries to delete one of its open volumes. `cluster_id` is
  // as in ClientConfig.
  Client(Runtime& runtime, const std::vector<std::string>& controller_addresses,
         std::string description = "an unnamed process", uint64_t cluster_id = 0);
  Client(const Client&) = delete;
  ~Client();

  // As a writer, completes once every chunk refuses all earlier writers (W7). A reader may name
  // VOLUME@SNAPSHOT. The Task must not outlive this object.
  Task<Result<std::unique_ptr<Volume>>> OpenVolume(std::string name, AccessMode mode,
                                                   Duration timeout = kDefaultRequestTimeout,
                                                   OpenCondition condition = {});
  // For snapshot_requests.h.
  ControllerClient& GetControllers();
  // Requires that an open has succeeded.
  uint64_t GetClusterId();
  // For a gateway with clients of its own. Fails with kPermissionDenied if the credential is
  // revoked.
  Task<Status> CheckCredential(VolumeId volume, uint64_t credential_id, Duration timeout);
  // Completes once the controller knows of the volumes destroyed so far, or after a timeout.
  Task<> WaitForCloseReports();

 private:
  // Fails with kAlreadyExists if the writer epoch may belong to another writer. Updates
  // `condition`, so that a repetition does not take this attempt for another writer's open.
  Task<Result<std::unique_ptr<Volume>>> OpenVolumeOnce(std::string name, AccessMode mode,
                                                       Duration timeout, OpenCondition& condition);

  std::string description_;
  std::unique_ptr<ClusterConnections> connections_;
};

}  // namespace cleat
