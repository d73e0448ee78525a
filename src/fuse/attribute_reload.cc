#include "fuse/attribute_reload.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace cleat::cleatfs {
namespace {

// The kernel discards a reply that overlaps a write or a truncation, even a refused one.
constexpr int kMaxReloadAttempts = 256;

std::filesystem::path BuildDirectoryPath(const std::filesystem::path& mount_point) {
  return mount_point / std::string(kReloadDirectoryNameBytes, '_');
}

void StatPaths(const std::vector<std::filesystem::path>& paths) {
  struct stat unused = {};
  for (const std::filesystem::path& path : paths) lstat(path.c_str(), &unused);
}

std::optional<std::array<uint64_t, 4>> ReadAttributes(int descriptor, int sync_flag) {
  struct statx values = {};
  if (statx(descriptor, "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &values) != 0) return {};
  return {{values.stx_size, values.stx_mode, values.stx_uid, values.stx_gid}};
}

int GetLookupExitStatus() { return errno == ESTALE ? kStaleLookupExitStatus : 1; }

bool ReloadAttributes(int descriptor) {
  for (int attempt = 0; attempt < kMaxReloadAttempts; ++attempt) {
    const auto reply = ReadAttributes(descriptor, AT_STATX_FORCE_SYNC);
    if (!reply) break;
    if (attempt > 0 && reply == ReadAttributes(descriptor, AT_STATX_DONT_SYNC)) return true;
  }
  return false;
}

}  // namespace

std::filesystem::path BuildFileReloadPath(const std::filesystem::path& mount_point) {
  return BuildDirectoryPath(mount_point) / std::string(kReloadNameBytes, '_');
}

Task<> LookUpPaths(IoThread& thread, std::vector<std::filesystem::path> paths) {
  const Result<ChildProcess> child = ForkChildProcess(thread, [&paths] {
    StatPaths(paths);
    return 0;
  });
  if (child.ok()) co_await child->exit;
}

Task<> LookUpReloadDirectory(IoThread& thread, const std::filesystem::path& mount_point) {
  return LookUpPaths(thread, {BuildDirectoryPath(mount_point)});
}

Result<ChildProcess> StartLookup(IoThread& thread, const std::filesystem::path& path) {
  return ForkChildProcess(
      thread, [&path] { return open(path.c_str(), O_PATH) < 0 ? GetLookupExitStatus() : 0; });
}

Result<ChildProcess> StartReload(IoThread& thread,
                                 const std::vector<std::filesystem::path>& earlier_paths,
                                 const std::filesystem::path& path) {
  return ForkChildProcess(thread, [&] {
    StatPaths(earlier_paths);
    const int descriptor = open(path.c_str(), O_PATH);
    if (descriptor < 0) return GetLookupExitStatus();
    return ReloadAttributes(descriptor) ? 0 : 1;
  });
}

}  // namespace cleat::cleatfs
