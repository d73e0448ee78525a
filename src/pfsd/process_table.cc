#include "pfsd/process_table.h"

#include <climits>
#include <map>
#include <unordered_map>

namespace cleat::pfsd {
namespace {

// As in PolarFS, a system call that receives one of these descriptors fails.
constexpr int kFirstDescriptor = 1 << 30;

struct ProcessTable {
  std::map<std::string, std::shared_ptr<Attachment>, std::less<>> mounts;
  std::unordered_map<int, std::shared_ptr<Descriptor>> descriptors;
  int last_fd = INT_MAX;
};

// Requires LockProcessState. Never destroyed, because exit handlers may call the library.
ProcessTable& GetProcessTable() {
  static auto* const kTable = new ProcessTable;
  return *kTable;
}

}  // namespace

using file_service::LockProcessState;

std::unique_lock<std::mutex> Descriptor::LockPosition() {
  const uint64_t generation = file_service::GetForkGeneration();
  if (const auto lock = LockProcessState();
      std::exchange(mutex_fork_generation_, generation) != generation) {
    std::construct_at(&position_mutex_);
  }
  return std::unique_lock(position_mutex_);
}

std::shared_ptr<Attachment> FindMount(std::string_view volume_name) {
  const auto lock = LockProcessState();
  const auto& mounts = GetProcessTable().mounts;
  const auto entry = mounts.find(volume_name);
  return entry == mounts.end() ? nullptr : entry->second;
}

std::shared_ptr<Attachment> ExchangeMount(const std::string& volume_name,
                                          std::shared_ptr<Attachment> attachment) {
  const auto lock = LockProcessState();
  return std::exchange(GetProcessTable().mounts[volume_name], std::move(attachment));
}

int AddDescriptor(const std::shared_ptr<Descriptor>& descriptor) {
  const auto lock = LockProcessState();
  ProcessTable& table = GetProcessTable();
  do {
    table.last_fd = table.last_fd == INT_MAX ? kFirstDescriptor : table.last_fd + 1;
  } while (!table.descriptors.try_emplace(table.last_fd, descriptor).second);
  return table.last_fd;
}

std::shared_ptr<Descriptor> FindDescriptor(int fd) {
  const auto lock = LockProcessState();
  const auto& descriptors = GetProcessTable().descriptors;
  const auto entry = descriptors.find(fd);
  return entry == descriptors.end() ? nullptr : entry->second;
}

std::shared_ptr<Descriptor> RemoveDescriptor(int fd) {
  const auto lock = LockProcessState();
  const auto node = GetProcessTable().descriptors.extract(fd);
  return node ? node.mapped() : nullptr;
}

}  // namespace cleat::pfsd
