#pragma once

#include <optional>
#include <string>

#include "controller/etcd/member_router.h"

namespace cleat {

// Keeps etcd's database below its quota, and ends a NOSPACE alarm once there is space again. Every
// controller runs one, because none can be elected during that alarm. Not thread-safe.
class SpaceKeeper {
 public:
  SpaceKeeper(Clock& clock, MemberRouter& router);

  MetadataSpace GetSpace() const;

 private:
  Task<> TrackAlarm();
  Task<> MaintainSpace();
  bool HasAlarm(std::string_view type) const;
  // The size of the largest member's database file, which etcd compares with the quota.
  uint64_t GetSizeBytes() const;
  bool IsNearQuota() const;
  Task<Status> RefreshQuota();
  Task<Status> ReclaimSpace();
  Task<Status> DisarmAlarm();
  // Returns the response's body. Goes to the routed member if `member_index` is absent.
  Task<Result<std::string>> CallMember(std::optional<size_t> member_index, std::string_view path,
                                       std::string request, Duration timeout);

  Clock& clock_;
  MemberRouter& router_;
  uint64_t quota_bytes_ = 0;
  Revision reclaimed_revision_ = 0;
  uint64_t reclaimed_size_bytes_ = 0;  // After the last reclamation.
  std::optional<Instant> last_alarm_time_;
  TaskGroup tasks_;
};

}  // namespace cleat
