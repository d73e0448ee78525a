#include "fs/fuse/size_notifier.h"

#include <spdlog/spdlog.h>

#include "fs/fuse/child_process.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kSizeRefreshInterval = 40ms;
// For a thread to run after its reply, if it sends no further request.
constexpr Duration kEmptyReadTimeout = 1s;
constexpr Duration kEmptyReadPollInterval = 1ms;
// The mount receives no request while too many are active, which may all wait for the reload.
constexpr Duration kReloadTimeout = 30s;
// No file has such a name.
constexpr size_t kReloadNameBytes = kMaxNameBytes + 1;

}  // namespace

void SizeNotifier::RecordLookup(InodeNumber number, const struct stat& attributes) {
  const Permissions permissions = {attributes.st_mode, attributes.st_uid, attributes.st_gid};
  ++known_inodes_.try_emplace(number, KnownInode{.permissions = permissions})
        .first->second.lookup_count;
  RecordAttributeReply(number, attributes);
}

void SizeNotifier::RecordForget(InodeNumber number, uint64_t count) {
  const auto known = known_inodes_.find(number);
  if (known == known_inodes_.end()) return;
  known->second.lookup_count -= count;
  if (known->second.lookup_count == 0) known_inodes_.erase(known);
}

void SizeNotifier::RecordOpen(InodeNumber number) {
  ++handle_counts_[number];
  if (!size_follower_.IsRunning()) size_follower_ = FollowSizes();
}

void SizeNotifier::RecordRelease(InodeNumber number) {
  const auto count = handle_counts_.find(number);
  if (count != handle_counts_.end() && --count->second == 0) handle_counts_.erase(count);
}

void SizeNotifier::RecordAttributeReply(InodeNumber number, const struct stat& attributes) {
  const auto add_reply = [&attributes](KnownInode& known) {
    known.min_size_bytes = std::min<uint64_t>(known.min_size_bytes, attributes.st_size);
    known.max_size_bytes = std::max<uint64_t>(known.max_size_bytes, attributes.st_size);
    if (known.permissions !=
        Permissions{attributes.st_mode, attributes.st_uid, attributes.st_gid}) {
      known.permissions.reset();
    }
  };
  if (const auto known = known_inodes_.find(number); known != known_inodes_.end()) {
    add_reply(known->second);
  }
  if (reload_.number == number) add_reply(reload_.result);
}

InodeNumber SizeNotifier::FindReloadedInode(pid_t thread_id, std::string_view name) const {
  return thread_id == reload_.process_id && name.size() == kReloadNameBytes ? reload_.number : 0;
}

Task<Errno> SizeNotifier::RaiseSize(InodeNumber number) {
  while (NeedsRaise(number)) {
    const Semaphore::Permit permit = co_await update_limit_.Acquire();
    co_await WaitForEmptyReads(number);
    const std::optional<SizeVersion> size = FindSize(number);
    if (!size || !NeedsRaise(number)) break;
    KnownInode* known = FindOpenInode(number);
    known->max_size_bytes = std::max(known->max_size_bytes, size->size_bytes);
    if (const Errno error = co_await notifier_.RaiseSize(number, size->size_bytes)) co_return error;
    // After a truncation, a reply may have lowered the size again.
    const std::optional<SizeVersion> current = FindSize(number);
    known = FindOpenInode(number);
    if (known == nullptr || !current || current->truncation_count != size->truncation_count)
      continue;
    known->min_size_bytes = size->size_bytes;
    break;
  }
  co_return FindSize(number) ? 0 : ESTALE;
}

Task<Errno> SizeNotifier::PrepareAttributeReply(InodeNumber number, pid_t thread_id) {
  if (!handle_counts_.contains(number)) co_return 0;
  if (reload_.number == 0 || thread_id != reload_.process_id) {
    // If the reload fails, as after a lazy unmount, no notification may discard the reply.
    if (co_await ReloadIfStale(number) == 0) {
      if (const Errno error = co_await RaiseSize(number)) co_return error;
    }
  }
  co_await WaitForEmptyReads(number);
  co_return 0;
}

bool SizeNotifier::AdmitEmptyRead(InodeNumber number, uint64_t offset, pid_t thread_id) {
  const KnownInode* known = FindOpenInode(number);
  if (known == nullptr) return true;
  const std::optional<SizeVersion> size = FindSize(number);
  if (!size || std::max(size->size_bytes, known->max_size_bytes) > offset) return false;
  // Otherwise this is a later part of a large read, which the kernel does not repeat.
  if (known->was_reloaded) {
    empty_reads_[thread_id] = {number, offset, clock_.Now() + kEmptyReadTimeout};
  }
  return true;
}

// The child's stat(2) is two requests. If an earlier reply displaces the first's, that also
// displaces all other earlier ones, so the second's or a later one takes effect.
Task<Errno> SizeNotifier::ReloadIfStale(InodeNumber number) {
  if (!NeedsReload(number)) co_return 0;
  const Semaphore::Permit permit = co_await update_limit_.Acquire();
  if (!NeedsReload(number)) co_return 0;
  if (notifier_.IsStopped()) co_return EIO;
  const Attributes& attributes = file_system_.GetMetadata().FindInode(number)->attributes;
  const Result<ChildProcess> child = StartChildProcess(
      thread_, {"/usr/bin/test", "-e", directory_ / std::string(kReloadNameBytes, '_')},
      kReloadTimeout);
  reload_ = {
      .number = number,
      .process_id = child.ok() ? child->process_id : 0,
      .result = {.max_size_bytes = attributes.size_bytes,
                 .permissions = Permissions{attributes.mode, attributes.uid, attributes.gid}}};
  bool has_succeeded = false;
  if (child.ok()) has_succeeded = co_await child->has_succeeded;
  const KnownInode result = std::exchange(reload_, {}).result;
  if (!std::exchange(has_reload_failed_, !has_succeeded) && !has_succeeded) {
    spdlog::warn("cannot reload the attributes of inode {} through {}: {}", number,
                 directory_.string(), child.ok() ? "the lookup failed" : child.status().message());
  }
  if (!has_succeeded) co_return EIO;
  if (KnownInode* known = FindOpenInode(number)) {
    known->max_size_bytes = result.max_size_bytes;
    known->permissions = result.permissions;
    known->was_reloaded = true;
  }
  co_return 0;
}

std::optional<SizeNotifier::SizeVersion> SizeNotifier::FindSize(InodeNumber number) const {
  const Inode* inode = file_system_.GetMetadata().FindInode(number);
  if (inode == nullptr) return std::nullopt;
  return SizeVersion{inode->attributes.size_bytes, inode->attributes.truncation_count};
}

SizeNotifier::KnownInode* SizeNotifier::FindOpenInode(InodeNumber number) {
  const auto known = known_inodes_.find(number);
  return known != known_inodes_.end() && handle_counts_.contains(number) ? &known->second : nullptr;
}

Task<> SizeNotifier::WaitForUpdates() { co_await update_limit_.Acquire(); }

bool SizeNotifier::NeedsRaise(InodeNumber number) {
  const KnownInode* known = FindOpenInode(number);
  const std::optional<SizeVersion> size = FindSize(number);
  return known != nullptr && size && size->size_bytes > known->min_size_bytes;
}

bool SizeNotifier::NeedsReload(InodeNumber number) {
  const KnownInode* known = FindOpenInode(number);
  const Inode* inode = file_system_.GetMetadata().FindInode(number);
  if (known == nullptr || inode == nullptr) return false;
  const Attributes& attributes = inode->attributes;
  return attributes.size_bytes < known->max_size_bytes ||
         known->permissions != Permissions{attributes.mode, attributes.uid, attributes.gid};
}

Task<> SizeNotifier::WaitForEmptyReads(InodeNumber number) {
  const auto is_below_size = [&](const auto& entry) {
    return entry.second.number == number &&
           entry.second.offset < FindSize(number).value_or(SizeVersion()).size_bytes;
  };
  while (true) {
    std::erase_if(empty_reads_,
                  [this](const auto& entry) { return entry.second.expiry_time <= clock_.Now(); });
    if (std::ranges::none_of(empty_reads_, is_below_size)) co_return;
    co_await Sleep(clock_, kEmptyReadPollInterval);
  }
}

Task<> SizeNotifier::FollowSizes() {
  while (true) {
    co_await Sleep(clock_, kSizeRefreshInterval);
    if (handle_counts_.empty()) co_return;
    if (co_await file_system_.Refresh() != 0) continue;
    std::vector<Task<Errno>> updates;
    updates.reserve(handle_counts_.size());
    for (const auto& [number, count] : handle_counts_) updates.push_back(RaiseSize(number));
    for (const Task<Errno>& update : updates) co_await update;
  }
}

}  // namespace cleat::cleatfs
