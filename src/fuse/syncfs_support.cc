#include "fuse/syncfs_support.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "fuse/child_process.h"
#include "fuse/kernel_version.h"

namespace cleat::cleatfs {
namespace {

constexpr off_t kDeviceBytes = 4096;
constexpr int kMaxAttachAttempts = 16;
constexpr size_t kMaxLabelBytes = 128;

}  // namespace

Result<PlaceholderDevice> CreatePlaceholderDevice(const std::string& label) {
  // On an earlier kernel the device brings nothing, and can hang the exit of a container (K731).
  if (!IsKernelAtLeast("6.18")) {
    return Status(StatusCode::kUnsupportedVersion, "that needs Linux 6.18");
  }
  if (geteuid() != 0) return Status(StatusCode::kPermissionDenied, "that needs root");
  const UniqueFd contents(memfd_create(label.substr(0, kMaxLabelBytes).c_str(), MFD_CLOEXEC));
  if (!contents || ftruncate(contents.get(), kDeviceBytes) != 0) {
    return Status::FromErrno(errno, "cannot create a memory file");
  }
  const UniqueFd control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (!control) return Status::FromErrno(errno, "cannot open /dev/loop-control");
  const loop_config config = {.fd = static_cast<uint32_t>(contents.get()),
                              .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (int attempt = 1;; ++attempt) {
    const int index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (index < 0) return Status::FromErrno(errno, "cannot find a free loop device");
    std::string path = fmt::format("/dev/loop{}", index);
    UniqueFd device(open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (device && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) {
      return PlaceholderDevice{std::move(device), std::move(path)};
    }
    // Another process may have taken the device.
    if (const int error = errno; error != EBUSY || attempt == kMaxAttachAttempts) {
      return Status::FromErrno(error, "cannot attach " + path);
    }
  }
}

Task<Status> RunSyncfs(IoThread& thread, std::filesystem::path directory) {
  const Result<ChildProcess> child =
      StartChildProcess(thread, {"/bin/sync", "--file-system", directory});
  if (child.ok()) co_await child->exit;
  co_return child.status();
}

}  // namespace cleat::cleatfs
