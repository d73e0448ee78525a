#include "guard/guard.h"

#include <absl/strings/match.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/file.h>

#include <cstdio>
#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "guard/mount_table.h"
#include "guard/query_client.h"
#include "io/unique_fd.h"

namespace cleat::guard {
namespace {

constexpr const char* kModuleListPath = "/sys/kernel/security/lsm";
constexpr const char* kBpfMountPath = "/sys/fs/bpf";
constexpr const char* kPinDirectory = "/sys/fs/bpf/cleat-guard";
constexpr const char* kStagingDirectory = "/sys/fs/bpf/cleat-guard-staging";
// It reports the guard as active, so a directory has its pin only while it has all others, even if
// this process is killed.
constexpr const char* kQueryHookName = "CheckIoctl";

constexpr unsigned char kHooksObject[] = {
#include "hooks.bpf.inc"
};

Status CheckKernelSupport() {
  std::string modules;
  if (!std::getline(std::ifstream(kModuleListPath), modules)) {
    return {StatusCode::kUnsupportedVersion,
            "cannot read {}; the guard needs securityfs, and a kernel with CONFIG_BPF_LSM",
            kModuleListPath};
  }
  // The kernel would accept the hooks, and never call them.
  if (!absl::StrContains("," + modules + ",", ",bpf,")) {
    return {StatusCode::kUnsupportedVersion,
            "the BPF security module is not active; boot a kernel that has CONFIG_BPF_LSM with the "
            "parameter lsm={},bpf",
            modules};
  }
  // The hooks use one of its types.
  if (std::error_code error; !std::filesystem::exists("/sys/fs/fuse", error)) {
    return {StatusCode::kNotFound, "the FUSE module is not loaded; run `modprobe fuse`"};
  }
  return {};
}

// Serializes changes of the pins until `lock` is closed. The lock is on their file system, so it
// also covers containers that share it.
Status LockPins(UniqueFd& lock) {
  lock = UniqueFd(open(kBpfMountPath, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock && errno == ENOENT) return {};  // No pin can exist.
  if (lock && flock(lock.get(), LOCK_EX) == 0) return {};
  const int error = errno;
  return Status::FromErrno(error, fmt::format("cannot lock {}", kBpfMountPath));
}

Status CreateDirectory(const char* path) {
  std::error_code error;
  std::filesystem::create_directory(path, error);
  if (!error) return {};
  return Status::FromErrno(error.value(),
                           fmt::format("cannot create {}, which needs a mount of type bpf", path));
}

bool HasAllHooks(const std::filesystem::path& pin_directory) {
  std::error_code error;
  return std::filesystem::exists(pin_directory / kQueryHookName, error);
}

// The kernel detaches the hooks that are pinned in it.
Status RemoveDirectory(const char* path) {
  std::error_code error;
  std::filesystem::remove(std::filesystem::path(path) / kQueryHookName, error);
  if (!error) std::filesystem::remove_all(path, error);
  return error ? Status::FromErrno(error.value(), fmt::format("cannot remove {}", path)) : Status();
}

Status AttachHook(const bpf_program* program, const std::filesystem::path& pin_directory) {
  const std::filesystem::path path = pin_directory / bpf_program__name(program);
  const std::unique_ptr<bpf_link, decltype(&bpf_link__destroy)> link(bpf_program__attach(program),
                                                                     bpf_link__destroy);
  if (link && bpf_link__pin(link.get(), path.c_str()) == 0) return {};
  const int error = errno;
  return Status::FromErrno(error,
                           fmt::format("cannot attach {}", bpf_program__section_name(program)));
}

Status AttachHooks(const std::filesystem::path& pin_directory) {
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(kHooksObject, sizeof(kHooksObject), nullptr), bpf_object__close);
  if (!object || bpf_object__load(object.get()) != 0) {
    return Status::FromErrno(errno, "the kernel did not load the hooks");  // libbpf prints why.
  }
  const bpf_program* query_hook = bpf_object__find_program_by_name(object.get(), kQueryHookName);
  CLEAT_CHECK(query_hook != nullptr);
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, object.get()) {
    if (program != query_hook) CLEAT_RETURN_IF_ERROR(AttachHook(program, pin_directory));
  }
  return AttachHook(query_hook, pin_directory);
}

Status ExchangeDirectories() {
  CLEAT_RETURN_IF_ERROR(CreateDirectory(kPinDirectory));
  if (renameat2(AT_FDCWD, kStagingDirectory, AT_FDCWD, kPinDirectory, RENAME_EXCHANGE) != 0) {
    return Status::FromErrno(errno, "cannot replace the earlier hooks");
  }
  return {};
}

// Leaves the earlier hooks in kStagingDirectory, or after a failure the new ones.
Status ExchangeHooks() {
  CLEAT_RETURN_IF_ERROR(CreateDirectory(kStagingDirectory));
  CLEAT_RETURN_IF_ERROR(AttachHooks(kStagingDirectory));
  return ExchangeDirectories();
}

}  // namespace

Status StartGuard() {
  CLEAT_RETURN_IF_ERROR(CheckKernelSupport());
  UniqueFd lock;
  CLEAT_RETURN_IF_ERROR(LockPins(lock));
  // Mounts may rely on the hooks of a call that was killed before its exchange.
  if (HasAllHooks(kStagingDirectory) && !HasAllHooks(kPinDirectory)) {
    CLEAT_RETURN_IF_ERROR(ExchangeDirectories());
  }
  CLEAT_RETURN_IF_ERROR(RemoveDirectory(kStagingDirectory));
  const Status exchange_status = ExchangeHooks();
  const Status removal_status = RemoveDirectory(kStagingDirectory);
  return exchange_status.ok() ? removal_status : exchange_status;
}

Status CheckNoMountExists() {
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    const std::map<dev_t, std::string> mounts = ListMounts(process->path());
    if (mounts.empty()) continue;
    return {StatusCode::kUnavailable,
            "{}/mountinfo lists a mount on {}, which may need the guard; unmount it first, or pass "
            "--force, which stops every mount without allow_unguarded_mounts",
            process->path().string(), mounts.begin()->second};
  }
  return error ? Status::FromErrno(error.value(), "cannot list /proc") : Status();
}

Status StopGuard() {
  UniqueFd lock;
  CLEAT_RETURN_IF_ERROR(LockPins(lock));
  CLEAT_RETURN_IF_ERROR(RemoveDirectory(kStagingDirectory));
  return RemoveDirectory(kPinDirectory);
}

Status CheckGuardIsActive() {
  if (QueryClient().IsGuardActive()) return {};
  return {StatusCode::kNotFound, "{}", kInactiveGuardMessage};
}

}  // namespace cleat::guard
