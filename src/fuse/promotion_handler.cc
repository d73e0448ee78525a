#include "fuse/promotion_handler.h"

#include <unistd.h>

#include "fuse/promotion.h"

namespace cleat::cleatfs {

Task<Errno> PromotionHandler::HandleIoctl(fuse_req_t request, InodeNumber number,
                                          unsigned command) {
  if (command != kPromoteIoctl || number != kRootInode) co_return ENOTTY;
  Status status(StatusCode::kPermissionDenied, "that needs root, or the user who mounted it");
  if (const uid_t uid = fuse_req_ctx(request)->uid; uid == 0 || uid == geteuid()) {
    if (const Errno error = co_await context_.CancelIfKilled(request, WaitForPromotion(status))) {
      co_return error;
    }
  }
  PromotionReply reply = {.writer_epoch = context_.mount.GetWriterEpoch(),
                          .status_code = static_cast<uint64_t>(status.code())};
  status.message().copy(reply.message.data(), reply.message.size() - 1);
  fuse_reply_ioctl(request, /*result=*/0, &reply, sizeof(reply));
  co_return kReplied;
}

Task<Errno> PromotionHandler::WaitForPromotion(Status& result) {
  result = co_await promotion_.Call();
  co_return 0;
}

Task<Status> PromotionHandler::PromoteMount() {
  CLEAT_CO_RETURN_IF_ERROR(co_await context_.mount.Promote());
  if (context_.writer != nullptr) co_return Status();
  if (co_await context_.StartWriting([this] { files_.StartFenceMonitor(); }) != 0) {
    co_return Status(StatusCode::kIoError,
                     "the previous writer is fenced, but the kernel's size of an open file cannot "
                     "be updated; close the files on the mount, and repeat the promotion");
  }
  write_behind_request_ = writes_.RequestWriteBehind();
  co_return Status();
}

}  // namespace cleat::cleatfs
