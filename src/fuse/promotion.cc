#include "fuse/promotion.h"

#include <fcntl.h>

#include "io/unique_fd.h"

namespace cleat::cleatfs {

Result<uint64_t> RequestPromotion(const std::filesystem::path& directory) {
  const UniqueFd root(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!root && errno == EIO) {
    return Status(StatusCode::kIoError,
                  "the mount on {} has been fenced or has failed; mount again", directory.string());
  }
  if (!root) return Status::FromErrno(errno, "cannot open " + directory.string());
  PromotionReply reply;
  if (ioctl(root.get(), kPromoteIoctl, &reply) != 0) {
    if (errno != ENOTTY) return Status::FromErrno(errno, "cannot promote " + directory.string());
    return Status(StatusCode::kInvalidArgument,
                  "{} is not a Cleat mount point, or its mount runs release 0.2.0",
                  directory.string());
  }
  const auto code = static_cast<StatusCode>(reply.status_code);
  if (code == StatusCode::kOk) return reply.writer_epoch;
  reply.message.back() = '\0';
  return Status(code, "cannot promote {}: {}", directory.string(), reply.message.data());
}

}  // namespace cleat::cleatfs
