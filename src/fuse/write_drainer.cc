#include "fuse/write_drainer.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include "fuse/attribute_reload.h"

namespace cleat::cleatfs {
namespace {

// A write can hold the lock without limit, as in a page fault.
constexpr Duration kLockTimeout = 1s;

// chown(2) needs no permission to change nothing, and sends FUSE_SETATTR under the inode's lock.
Result<ChildProcess> StartLockingInodes(IoThread& thread, const std::filesystem::path& directory,
                                        const std::set<InodeNumber>& numbers) {
  std::vector<std::filesystem::path> paths;
  paths.reserve(numbers.size());
  for (const InodeNumber number : numbers) paths.push_back(directory / std::to_string(number));
  return ForkChildProcess(thread, [&paths] {
    for (const std::filesystem::path& path : paths) {
      std::ignore = chown(path.c_str(), -1, -1);
      // The kernel then drops the name, which would keep the inode from being deleted.
      std::ignore = access(path.c_str(), F_OK);
    }
    return 0;
  });
}

}  // namespace

Task<Errno> WriteDrainer::DrainWrites(std::set<InodeNumber> numbers) {
  draining_inodes_.insert(numbers.begin(), numbers.end());
  while (!numbers.empty()) {
    Result<ChildProcess> child =
        StartLockingInodes(thread_, BuildFileReloadPath(mount_point_).parent_path(), numbers);
    if (!child.ok()) break;
    last_lookups_[child->process_id] = 0;
    const bool has_exited = co_await WaitForChild(*child, numbers);
    blocked_children_.Add(ForgetAfterExit(*std::move(child)));
    if (has_exited) break;
  }
  for (const InodeNumber number : numbers) draining_inodes_.erase(number);
  co_return numbers.empty() ? 0 : EIO;
}

Task<bool> WriteDrainer::WaitForChild(const ChildProcess& child, std::set<InodeNumber>& numbers) {
  while (true) {
    const bool has_exited =
        co_await WaitWithTimeout(thread_.GetRuntime().clock, child.exit, kLockTimeout);
    const bool has_progressed =
        std::erase_if(numbers, [this](InodeNumber number) { return !IsDraining(number); }) > 0;
    if (has_exited || numbers.empty()) co_return true;
    if (!has_progressed && numbers.erase(last_lookups_[child.process_id]) > 0) co_return false;
  }
}

Task<> WriteDrainer::ForgetAfterExit(ChildProcess child) {
  co_await child.exit;
  last_lookups_.erase(child.process_id);
}

InodeNumber WriteDrainer::ResolveName(pid_t thread_id, std::string_view name) {
  const auto child = last_lookups_.find(thread_id);
  InodeNumber number = 0;
  if (child == last_lookups_.end() || !absl::SimpleAtoi(std::string(name), &number) ||
      !IsDraining(number)) {
    return 0;
  }
  return child->second = number;
}

bool WriteDrainer::RecordAttributeChange(pid_t thread_id, InodeNumber number) {
  if (!IsChild(thread_id)) return false;
  draining_inodes_.erase(number);
  return true;
}

}  // namespace cleat::cleatfs
