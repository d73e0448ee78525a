#include "store/migration/image_upgrader.h"

#include <spdlog/spdlog.h>

#include "store/damage_tracker.h"
#include "store/replica/metadata_writer.h"
#include "store/replica/replica_image.h"

namespace cleat {

ImageUpgrader::ImageUpgrader(const ReplicaParts& parts)
    : metadata_(parts.metadata), damage_(parts.damage), image_(parts.image) {}

bool ImageUpgrader::IsUpgradeNeeded() const {
  return metadata_.GetNext().image.has_version1_pages && !damage_.GetState().is_damaged &&
         metadata_.CheckUsable().ok();
}

const std::string& ImageUpgrader::GetFileName() const { return image_.GetBlocks().GetFileName(); }

Task<Status> ImageUpgrader::UpgradeNextPages() {
  const ReplicaImage::Lock lock = co_await image_.AcquireLock();
  if (!IsUpgradeNeeded()) co_return Status();
  ImageUpdate update = image_.MakeUpdate(WorkClass::kRepair);
  Status status = co_await image_.BeginUpdate(update, /*is_requested=*/false);
  if (status.ok()) status = co_await update.UpgradeNextPages();
  if (status.ok()) status = co_await update.Commit();
  CLEAT_CO_RETURN_IF_ERROR(image_.FinishUpdate(update, status, {}));
  co_return co_await metadata_.SaveNext(/*is_requested=*/false);
}

Task<> UpgradeImages(ReplicaContext& context,
                     std::deque<std::shared_ptr<ImageUpgrader>> upgraders) {
  spdlog::info("upgrading {} images to format version {}", upgraders.size(), kImageVersion);
  for (; !upgraders.empty(); upgraders.pop_front()) {
    Status status;
    while (status.ok() && upgraders.front()->IsUpgradeNeeded()) {
      status = co_await upgraders.front()->UpgradeNextPages();
    }
    if (status.ok()) continue;
    spdlog::warn("the upgrade of {} will be retried: {}", upgraders.front()->GetFileName(), status);
    upgraders.push_back(upgraders.front());
    co_await Sleep(context.images.clock, kReadErrorTimeout);
  }
  if (context.log.GetFailure().ok()) spdlog::info("the images are upgraded");
}

}  // namespace cleat
