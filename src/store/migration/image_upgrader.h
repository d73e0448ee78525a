#pragma once

#include <deque>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "store/replica/replica_parts.h"

namespace cleat {

// Rewrites the table of an image that an earlier release has written.
class ImageUpgrader {
 public:
  explicit ImageUpgrader(const ReplicaParts& parts);
  ImageUpgrader(const ImageUpgrader&) = delete;

  bool IsUpgradeNeeded() const;
  // See ImageUpdate::UpgradeNextPages. The Task must be awaited.
  Task<Status> UpgradeNextPages();
  const std::string& GetFileName() const;

 private:
  ReplicaMetadataWriter& metadata_;
  DamageTracker& damage_;
  ReplicaImage& image_;
};

// Upgrades one image at a time. One that fails is tried again after the others.
Task<> UpgradeImages(ReplicaContext& context, std::deque<std::shared_ptr<ImageUpgrader>> upgraders);

}  // namespace cleat
