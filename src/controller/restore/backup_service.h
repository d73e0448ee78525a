#pragma once

#include "controller/leader_context.h"
#include "controller/metadata/metadata_cache.h"
#include "controller/restore/reported_history.h"
#include "controller/restore/restored_nodes.h"
#include "rpc/admin.pb.h"

namespace cleat {

// Copies the metadata store out at one revision, and replaces it by such a copy. Not thread-safe.
class BackupService {
 public:
  BackupService(LeaderContext& context, const ReportedHistory& history)
      : context_(context), history_(history) {}

  Task<Result<proto::BackupPage>> BackUp(proto::BackupRequest request);
  // After the last page the leadership ends, and the next leader loads the restored metadata.
  Task<Result<Empty>> Restore(proto::RestoreRequest request);
  bool IsRestoring() const { return is_restoring_; }

 private:
  struct Upload {
    uint64_t token = 0;
    uint64_t page_count = 0;
    uint64_t byte_count = 0;
    MetadataSnapshot entries;
  };

  Status AddPage(proto::RestoreRequest& request);
  // Returns the highest version in the backup.
  Task<Result<uint64_t>> LoadBackup(const MetadataSnapshot& entries, ClusterState& backup);
  Task<Status> ReplaceMetadata(MetadataSnapshot entries, const proto::RestoreRequest& request,
                               uint64_t unix_time_seconds);
  Task<> WriteEntry(std::string key, Revision expected_revision, std::string value,
                    std::vector<DeleteRange> deletions = {});
  Task<> EndLeadership();

  LeaderContext& context_;
  const ReportedHistory& history_;
  Upload upload_;
  bool is_restoring_ = false;
  Task<> ending_;
};

}  // namespace cleat
