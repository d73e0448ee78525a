#include "cli/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <thread>

namespace cleat {

Result<UniqueFd> LockFile(const std::filesystem::path& path, Duration timeout, LockMode mode) {
  const bool is_shared = mode == LockMode::kShared;
  const std::string operation = fmt::format("cannot lock {}", path.string());
  UniqueFd file(
      open(path.c_str(), (is_shared ? O_RDONLY : O_RDWR | O_CREAT) | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file) return Status::FromErrno(errno, operation);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(file.get(), (is_shared ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return Status::FromErrno(errno, operation);
    if (std::chrono::steady_clock::now() >= deadline) {
      return Status(StatusCode::kConflict, "{} is in use by another process",
                    path.parent_path().string());
    }
    std::this_thread::sleep_for(5ms);
  }
  return file;
}

}  // namespace cleat
