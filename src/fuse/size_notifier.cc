#include "fuse/size_notifier.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "fuse/attribute_reload.h"
#include "fuse/calling_thread.h"

namespace cleat::cleatfs {
namespace {

constexpr Duration kSizeRefreshInterval = 40ms;
// For a thread to run after its reply, if it sends no further request. After that, /proc decides.
constexpr Duration kReplyUseTimeout = 1s;
constexpr Duration kBarrierPollInterval = 1ms;
// The mount receives no request while too many are active, which may all wait for the reload.
constexpr Duration kReloadTimeout = 30s;
// For the child of a reload, while it waits for a directory's lock.
constexpr Duration kDirectoryLockTimeout = 1s;
constexpr Duration kLockPollInterval = 100ms;
// A write may have locked a page that the reload must truncate.
constexpr Duration kMaxRefusalDelay = 1s;
// Of an inode that needs a reload. Any other keeps only its last reply.
constexpr size_t kMaxReplyCount = 64;
// The key of an entry that represents all replies that were not kept.
constexpr pid_t kOtherThreadsId = -1;

bool HasThreadExited(pid_t thread_id) {
  return thread_id != 0 && kill(thread_id, 0) != 0 && errno == ESRCH;
}

// Call for each insertion into `values`, whose keys are thread IDs. Only few calls search it.
void DropExitedThreads(std::map<pid_t, InodeNumber>& values) {
  constexpr size_t kSearchInterval = 256;
  if (values.size() % kSearchInterval != 0) return;
  std::erase_if(values, [](const auto& entry) { return HasThreadExited(entry.first); });
}

}  // namespace

void SizeNotifier::RecordLookup(InodeNumber directory, const std::string& name, InodeNumber number,
                                pid_t thread_id) {
  ++known_inodes_
        .try_emplace(number, KnownInode{.stable_size_bytes = FindSize(number)->size_bytes,
                                        .access_state = GetAccessState(number)})
        .first->second.lookup_count;
  known_inodes_[number].entries.emplace(directory, name);
  RecordAttributeReply(number, thread_id);
  if (!mount_.GetMetadata().FindInode(number)->IsDirectory()) return;
  directory_lookups_[thread_id] = number;
  DropExitedThreads(directory_lookups_);
  known_inodes_[number].names[directory] = name;
  if (IsThreadHidden(thread_id)) known_inodes_[number].hidden_lookup_parents.insert(directory);
  if (reload_.number == number) reload_.result.names[directory] = name;
}

void SizeNotifier::RecordForget(InodeNumber number, uint64_t count) {
  if (number == kReloadDirectory && !notifier_.IsStopped()) {
    directory_restorers_.Add(LookUpReloadDirectory(thread_, directory_));
  }
  const auto known = known_inodes_.find(number);
  if (known == known_inodes_.end()) return;
  known->second.lookup_count -= count;
  if (known->second.lookup_count == 0) known_inodes_.erase(known);
}

void SizeNotifier::RecordOpen(InodeNumber number, bool is_writable) {
  if (is_writable) writable_inodes_.insert(number);
  ++handle_counts_[number];
  if (!size_follower_.IsRunning()) size_follower_ = FollowSizes();
}

void SizeNotifier::RecordRelease(InodeNumber number, bool is_writable) {
  if (is_writable) writable_inodes_.extract(number);
  const auto count = handle_counts_.find(number);
  if (count != handle_counts_.end() && --count->second == 0) handle_counts_.erase(count);
}

void SizeNotifier::RecordAttributeReply(InodeNumber number, pid_t thread_id) {
  const uint64_t size_bytes = mount_.GetMetadata().FindInode(number)->attributes.size_bytes;
  const AccessState access_state = GetAccessState(number);
  if (number == kRootInode)
    known_inodes_.try_emplace(number, KnownInode{.lookup_count = 1, .access_state = access_state});
  const auto add_reply = [&](KnownInode& known) {
    known.min_size_bytes = std::min(known.min_size_bytes, size_bytes);
    known.max_size_bytes = std::max(known.max_size_bytes, size_bytes);
    if (known.stable_size_bytes != size_bytes) known.stable_size_bytes.reset();
    if (known.access_state != access_state) known.access_state.reset();
  };
  if (const auto known = known_inodes_.find(number); known != known_inodes_.end()) {
    add_reply(known->second);
    known->second.owners.insert(mount_.GetMetadata().GetInode(number).attributes.uid);
    std::map<pid_t, Reply>& replies = known->second.last_replies;
    if (!replies.contains(thread_id) &&
        replies.size() >= (NeedsReload(number) ? kMaxReplyCount : 1)) {
      replies = {{kOtherThreadsId, {.send_time = clock_.Now()}}};
    }
    // All callers outside the PID namespace share this ID, so its earlier reply may be pending too.
    if (const auto earlier = replies.find(0); thread_id == 0 && earlier != replies.end() &&
                                              (earlier->second.size_bytes != size_bytes ||
                                               earlier->second.access_state != access_state)) {
      replies[kOtherThreadsId] = {.send_time = clock_.Now()};
    }
    replies[thread_id] = {size_bytes, access_state, clock_.Now()};
  }
  if (reload_.number != number) return;
  add_reply(reload_.result);
  if (thread_id == reload_.process_id) ++reload_.reply_count;
}

InodeNumber SizeNotifier::FindReloadedInode(pid_t thread_id, std::string_view name) const {
  return thread_id == reload_.process_id && name.size() == kReloadNameBytes ? reload_.number : 0;
}

Task<Errno> SizeNotifier::RaiseSize(InodeNumber number) {
  while (NeedsRaise(number)) {
    const Semaphore::Permit permit = co_await update_limit_.Acquire();
    co_await WaitForBarriers(number);
    const std::optional<SizeVersion> size = FindSize(number);
    if (!size || !NeedsRaise(number)) break;
    KnownInode* known = FindOpenInode(number);
    known->max_size_bytes = std::max(known->max_size_bytes, size->size_bytes);
    if (known->stable_size_bytes != size->size_bytes) known->stable_size_bytes.reset();
    if (const Errno error = co_await notifier_.RaiseSize(number, size->size_bytes)) co_return error;
    if (const auto notified = known_inodes_.find(number); notified != known_inodes_.end()) {
      for (auto& [thread_id, reply] : notified->second.last_replies) {
        reply.precedes_notification = true;
      }
    }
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

Task<Errno> SizeNotifier::PrepareAttributeReply(InodeNumber number, pid_t thread_id,
                                                bool uses_size) {
  if (!known_inodes_.contains(number)) co_return 0;
  if (reload_.number == 0 || thread_id != reload_.process_id) {
    if (!NeedsReload(number)) known_inodes_[number].awaits_retry = false;
    // A retry must be fast, because each size notification during it causes another.
    bool needs_caller =
        known_inodes_[number].awaits_retry && CanReloadThroughCaller(number, thread_id, uses_size);
    if (!needs_caller) needs_caller = co_await ReloadIfStale(number, thread_id) != 0;
    if (needs_caller) {
      const Errno error = co_await ReloadThroughCaller(number, thread_id, uses_size);
      if (error == 0 || (uses_size ? NeedsReload(number) : HasStaleAccessState(number))) {
        co_return error;
      }
    }
    if (const Errno error = co_await RaiseSize(number)) co_return error;
  }
  co_await WaitForBarriers(number);
  co_return 0;
}

Task<> SizeNotifier::PrepareRefusal(InodeNumber number, bool is_write) {
  if (is_write) {
    const Task<> updates = WaitForReload(number);
    co_await WaitWithTimeout(clock_, updates, kMaxRefusalDelay);
  }
  const auto known = known_inodes_.find(number);
  if (known == known_inodes_.end()) co_return;
  // ReloadThroughCaller cannot check that its reply has been applied.
  known->second.last_replies[kOtherThreadsId] = {.send_time = clock_.Now()};
  known->second.has_refused_resize |= !is_write;
  if (std::exchange(known->second.was_reloaded_through_caller, false)) {
    known->second.max_size_bytes = UINT64_MAX;
  }
  if (std::exchange(known->second.has_access_state_from_caller, false)) {
    known->second.access_state.reset();
  }
}

Task<> SizeNotifier::PrepareResize(InodeNumber number, pid_t thread_id) {
  const auto known = known_inodes_.find(number);
  if (known == known_inodes_.end() || !FindSize(number)) co_return;
  // The next request with this thread ID may then precede the truncation.
  known->second.has_refused_resize |=
      thread_id == 0 ||
      (mount_.GetMetadata().GetInode(number).attributes.mode & (S_ISUID | S_ISGID)) != 0;
  announced_resizes_[thread_id] = number;
  DropExitedThreads(announced_resizes_);
  co_await WaitForBarriers(number);
}

Task<> SizeNotifier::WaitForReload(InodeNumber number) {
  while (reload_.number == number) co_await reload_finished_.Wait();
  co_await WaitForBarriers(number);
}

bool SizeNotifier::AdmitEmptyRead(InodeNumber number, uint64_t offset, pid_t thread_id) {
  const KnownInode* known = FindOpenInode(number);
  if (known == nullptr) return true;
  const std::optional<SizeVersion> size = FindSize(number);
  if (!size || std::max(size->size_bytes, known->max_size_bytes) > offset) return false;
  // Otherwise this is a later part of a large read, which the kernel does not repeat.
  if (known->was_reloaded) {
    barriers_[thread_id] = {number, offset + 1, WaitForReplyUse(thread_id)};
  }
  return true;
}

Task<Errno> SizeNotifier::ReloadIfStale(InodeNumber number, pid_t thread_id) {
  if (!NeedsReload(number)) co_return 0;
  const ReloadPermits permits = co_await AcquireReloadPermits(number);
  // A directory may be renamed meanwhile.
  for (std::filesystem::path failed_path; NeedsReload(number);) {
    const std::filesystem::path path = BuildReloadPath(number);
    if (notifier_.IsStopped()) co_return EIO;
    if (co_await RunReload(number, path)) break;
    if (std::exchange(failed_path, path) != path) continue;
    if (co_await ReloadThroughDescriptor(number, thread_id)) break;
    if (!std::exchange(has_reload_failed_, true)) {
      spdlog::warn("cannot reload the attributes of inode {} through {}", number,
                   directory_.string());
    }
    co_return EIO;
  }
  co_return 0;
}

// The child makes two requests. If an earlier reply displaces the first's, that also displaces all
// other earlier ones, so the second's or a later one takes effect.
Task<bool> SizeNotifier::RunReload(InodeNumber number, const std::filesystem::path& path) {
  // A lookup of an earlier name that is still in progress would move the directory back. The
  // child's own waits for it.
  std::vector<std::filesystem::path> earlier_paths;
  const Metadata& metadata = mount_.GetMetadata();
  for (const auto& [parent, name] : known_inodes_[number].names) {
    if (metadata.FindInode(parent) == nullptr || parent == metadata.FindInode(number)->parent)
      continue;
    earlier_paths.push_back(BuildReloadPath(parent) / name);
  }
  Result<ChildProcess> child = StartReload(thread_, earlier_paths, path);
  if (!child.ok()) co_return false;
  reload_ = {.number = number,
             .process_id = child->process_id,
             .result = {.access_state = GetAccessState(number)}};
  const std::optional<int> exit_status = co_await WaitForChild(*std::move(child));
  const Reload reload = std::exchange(reload_, {});
  reload_finished_.NotifyAll();
  if (const auto known = known_inodes_.find(number); known != known_inodes_.end()) {
    known->second.was_lookup_blocked = exit_status == kStaleLookupExitStatus;
  }
  if (exit_status != 0 || reload.reply_count < 2) co_return false;
  if (const auto known = known_inodes_.find(number); known != known_inodes_.end()) {
    known->second.max_size_bytes = reload.result.max_size_bytes;
    known->second.access_state = reload.result.access_state;
    known->second.was_reloaded = true;
    known->second.has_refused_resize = false;
    known->second.names = reload.result.names;
    std::erase_if(known->second.hidden_lookup_parents,
                  [&](InodeNumber parent) { return !reload.result.names.contains(parent); });
  }
  co_return true;
}

Task<bool> SizeNotifier::IsMoveBlocked(InodeNumber number) {
  const auto start_check = [this, number] { return CheckMove(number); };
  CoalescedCall& check = move_checks_.try_emplace(number, start_check).first->second;
  const Status status = co_await check.Call();
  co_return !status.ok();
}

// If the child cannot reach the mount point, the caller's own lookup must suffice.
Task<Status> SizeNotifier::CheckMove(InodeNumber number) {
  // An ancestor may be renamed meanwhile.
  for (std::filesystem::path tried_path; FindSize(number);) {
    const std::filesystem::path path = BuildReloadPath(number).parent_path();
    if (std::exchange(tried_path, path) == path) co_return Status();
    if (notifier_.IsStopped()) break;
    Result<ChildProcess> child = StartLookup(thread_, path);
    if (!child.ok() || co_await WaitForChild(*std::move(child)) == kStaleLookupExitStatus) break;
  }
  co_return Status::FromErrno(ESTALE, "cannot confirm a directory's move");
}

Task<std::optional<int>> SizeNotifier::WaitForChild(ChildProcess child) {
  const Task<> deadlock = WaitForDeadlock(child.process_id);
  const Instant deadline = clock_.Now() + kReloadTimeout;
  while (deadlock.IsRunning() && clock_.Now() < deadline) {
    // A mount that stops answers only the child of a reload.
    if (notifier_.IsStopped() && child.process_id != reload_.process_id) break;
    if (co_await WaitWithTimeout(clock_, child.exit, kLockPollInterval))
      co_return co_await child.exit;
  }
  abandoned_children_.Add(KillChildProcess(std::move(child)));
  co_return kStaleLookupExitStatus;
}

// A refused change of a name locks directories, and then asks for attributes that need the reload.
// The holder of a lock may instead be waiting out an outage, which the refresh excludes.
Task<> SizeNotifier::WaitForDeadlock(pid_t process_id) {
  for (Duration waiting_time{}; waiting_time < kDirectoryLockTimeout;) {
    co_await Sleep(clock_, kLockPollInterval);
    std::ignore = co_await mount_.ConfirmDirectories();
    const bool has_progressed = std::exchange(reload_.has_new_request, false);
    waiting_time = !has_progressed && IsWaitUninterruptible(process_id)
                       ? waiting_time + kLockPollInterval
                       : Duration();
  }
}

Task<bool> SizeNotifier::ReloadThroughDescriptor(InodeNumber number, pid_t thread_id) {
  const std::optional<SystemCall> call = co_await ReadSystemCall(clock_, thread_id);
  if (!call || !call->IsTransfer()) co_return false;
  if (!NeedsReload(number)) co_return true;
  const auto descriptor = static_cast<int>(call->arguments[0]);
  if (ReadInodeNumber(thread_id, descriptor) != number) co_return false;
  const std::filesystem::path path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
  co_return co_await RunReload(number, path);
}

// The kernel discards a reply if it has applied an update since the request began. That was after
// the thread's previous reply, so only a later notification or another thread's reply can do so.
Task<Errno> SizeNotifier::ReloadThroughCaller(InodeNumber number, pid_t thread_id, bool uses_size) {
  if (HasPendingMove(number)) co_await Sleep(clock_, kReplyUseTimeout);
  co_await WaitForLookups(number);
  const ReloadPermits permits = co_await AcquireReloadPermits(number);
  co_await WaitForBarriers(number);
  if (!NeedsReload(number) || !CanReloadThroughCaller(number, thread_id, uses_size))
    co_return ESTALE;
  KnownInode& known = known_inodes_[number];
  const Reply current = {FindSize(number)->size_bytes, GetAccessState(number), clock_.Now()};
  const auto previous = known.last_replies.extract(thread_id);
  const bool has_conflict = std::ranges::any_of(known.last_replies, [&](const auto& entry) {
    const Reply& reply = entry.second;
    return reply.access_state != current.access_state || reply.size_bytes > current.size_bytes ||
           (uses_size && reply.size_bytes < current.size_bytes);
  });
  if (has_conflict) {
    notifier_.InvalidateAttributes(number);
    known.last_replies.clear();
  }
  const InodeNumber parent = mount_.GetMetadata().FindInode(number)->parent;
  const auto is_earlier_name = [parent](const auto& entry) { return entry.first != parent; };
  // Only a lookup moves a directory, so the previous reply must then be to one.
  const bool has_moved = HasEarlierName(number);
  if (has_conflict || previous.empty() || previous.mapped().precedes_notification ||
      (has_moved && previous.mapped().access_state != current.access_state)) {
    if (!has_moved) known.last_replies[thread_id] = current;
    known.awaits_retry = true;
    co_return ESTALE;
  }
  std::erase_if(known.names, is_earlier_name);
  known.max_size_bytes = current.size_bytes;
  if (!MayBeResized(number) && known.access_state != current.access_state) {
    known.access_state = current.access_state;
    known.has_access_state_from_caller = true;
  }
  known.was_reloaded = known.was_reloaded_through_caller = true;
  known.awaits_retry = false;
  barriers_[thread_id] = {.number = number, .expiry = WaitForReplyUse(thread_id)};
  co_return 0;
}

// No timeout shows that a hidden thread has applied its reply.
bool SizeNotifier::CanReloadThroughCaller(InodeNumber number, pid_t thread_id, bool uses_size) {
  // What has kept the child from moving a directory may have kept the caller too.
  if (known_inodes_.at(number).was_lookup_blocked && HasEarlierName(number)) return false;
  return !IsThreadHidden(thread_id) && !HasPendingMove(number) &&
         (uses_size || !MayBeResized(number));
}

bool SizeNotifier::HasEarlierName(InodeNumber number) const {
  const Inode* inode = mount_.GetMetadata().FindInode(number);
  const std::map<InodeNumber, std::string>& names = known_inodes_.at(number).names;
  return inode != nullptr && names.size() > names.count(inode->parent);
}

bool SizeNotifier::MayBeResized(InodeNumber number) const {
  return known_inodes_.at(number).has_refused_resize || writable_inodes_.contains(number) ||
         std::ranges::any_of(announced_resizes_, [number](const auto& entry) {
           return entry.second == number && !HasThreadExited(entry.first);
         });
}

bool SizeNotifier::HasPendingMove(InodeNumber number) {
  if (!HasStaleAccessState(number)) return false;
  const KnownInode& known = known_inodes_[number];
  const InodeNumber parent = mount_.GetMetadata().FindInode(number)->parent;
  if (known.hidden_lookup_parents.size() > known.hidden_lookup_parents.count(parent)) return true;
  return HasEarlierName(number) && std::ranges::any_of(known.last_replies, [&](const auto& entry) {
           return entry.second.access_state != GetAccessState(number) &&
                  entry.second.send_time + kReplyUseTimeout > clock_.Now();
         });
}

Task<> SizeNotifier::WaitForLookups(InodeNumber number) {
  std::vector<Task<>> waits;
  for (const auto& [thread_id, directory] : directory_lookups_) {
    if (directory == number) waits.push_back(WaitUntilThreadHasRun(clock_, thread_id));
  }
  for (const Task<>& wait : waits) co_await wait;
}

Task<> SizeNotifier::WaitForReplyUse(pid_t thread_id) {
  co_await Sleep(clock_, kReplyUseTimeout);
  co_await WaitUntilThreadHasRun(clock_, thread_id);
}

bool SizeNotifier::HasStaleAccessState(InodeNumber number) const {
  const auto known = known_inodes_.find(number);
  return known != known_inodes_.end() && FindSize(number) &&
         known->second.access_state != GetAccessState(number);
}

SizeNotifier::AccessState SizeNotifier::GetAccessState(InodeNumber number) const {
  const Inode& inode = *mount_.GetMetadata().FindInode(number);
  if (S_ISLNK(inode.attributes.mode)) return {};  // The child would follow it.
  return {inode.attributes.mode, inode.attributes.uid, inode.attributes.gid, inode.parent};
}

// The kernel would move a directory to any other name by which it is looked up.
std::filesystem::path SizeNotifier::BuildReloadPath(InodeNumber number, NameCache* names) const {
  const Metadata& metadata = mount_.GetMetadata();
  if (!metadata.FindInode(number)->IsDirectory()) return BuildFileReloadPath(directory_);
  std::filesystem::path path = ".";
  while (number != kRootInode && !metadata.IsOrphan(number)) {
    const InodeNumber child = std::exchange(number, metadata.FindInode(number)->parent);
    const auto& entries = metadata.FindInode(number)->entries;
    if (names == nullptr) {
      const auto is_child = [child](const auto& entry) { return entry.second == child; };
      path = std::ranges::find_if(entries, is_child)->first / path;
      continue;
    }
    if (!names->contains(child)) {
      for (const auto& [name, entry_number] : entries) names->emplace(entry_number, name);
    }
    path = names->at(child) / path;
  }
  return directory_ / path;
}

std::optional<SizeNotifier::SizeVersion> SizeNotifier::FindSize(InodeNumber number) const {
  const Inode* inode = mount_.GetMetadata().FindInode(number);
  if (inode == nullptr) return std::nullopt;
  return SizeVersion{inode->attributes.size_bytes, inode->attributes.truncation_count};
}

SizeNotifier::KnownInode* SizeNotifier::FindOpenInode(InodeNumber number) {
  const auto known = known_inodes_.find(number);
  return known != known_inodes_.end() && handle_counts_.contains(number) ? &known->second : nullptr;
}

// A notification makes the kernel discard only its own inode's replies, and no directory gets one.
Task<SizeNotifier::ReloadPermits> SizeNotifier::AcquireReloadPermits(InodeNumber number) {
  ReloadPermits permits;
  permits.first = co_await reload_limit_.Acquire();
  const Inode* inode = mount_.GetMetadata().FindInode(number);
  if (inode == nullptr || !inode->IsDirectory()) permits.second = co_await update_limit_.Acquire();
  co_return permits;
}

Task<> SizeNotifier::WaitForUpdates() { co_await AcquireReloadPermits(/*number=*/0); }

Task<Errno> SizeNotifier::FinishUpdates(WriteDrainer& drainer,
                                        Callback<void(InheritedInodes)> on_finished) {
  const auto needs_update = [this](const auto& entry) {
    return NeedsReload(entry.first) || NeedsRaise(entry.first);
  };
  while (true) {
    for (const auto& [number, count] : std::map(handle_counts_)) {
      if (const Errno error = co_await ReloadIfStale(number, /*thread_id=*/0)) co_return error;
      if (co_await RaiseSize(number) == EIO) co_return EIO;
    }
    const std::set<InodeNumber> numbers = ListInodesToDrain();
    if (const Errno error = co_await drainer.DrainWrites(numbers)) co_return error;
    for (const InodeNumber number : numbers) {
      KnownInode* known = FindOpenInode(number);
      if (known != nullptr && FindSize(number))
        known->stable_size_bytes = FindSize(number)->size_bytes;
    }
    const ReloadPermits permits = co_await AcquireReloadPermits(/*number=*/0);
    if (std::ranges::none_of(handle_counts_, needs_update) && ListInodesToDrain().empty()) break;
  }
  std::vector<std::filesystem::path> stale_paths = ListStalePaths();
  InheritedInodes inherited;
  for (auto& [number, known] : known_inodes_) {
    if (const Inode* inode = mount_.GetMetadata().FindInode(number)) {
      known.owners.erase(inode->attributes.uid);
      if (!known.owners.empty()) inherited.former_owners[number] = std::move(known.owners);
      if (inode->IsRegularFile() && mount_.GetMetadata().IsOrphan(number)) {
        inherited.orphan_lookup_counts[number] = known.lookup_count;
      }
    }
    if (handle_counts_.contains(number)) continue;
    // That of a symbolic link is not tracked, and a caller may not have applied its reply yet.
    inherited.closed_inodes[number] = {
        .may_have_stale_access_state = HasStaleAccessState(number) ||
                                       known.access_state == AccessState() ||
                                       known.has_access_state_from_caller,
        .may_have_earlier_parent = HasEarlierName(number)};
  }
  known_inodes_.clear();
  handle_counts_.clear();
  writable_inodes_.clear();
  barriers_.clear();
  on_finished(std::move(inherited));
  // A lost name keeps its inode from being deleted, or its directory from being moved. fchmod(2)
  // checks the kernel's copy of the owner without a request.
  const Task<> lookups = LookUpPaths(thread_, std::move(stale_paths));
  const Instant deadline = clock_.Now() + kReloadTimeout;
  while (lookups.IsRunning() && !notifier_.IsStopped() && clock_.Now() < deadline) {
    co_await WaitWithTimeout(clock_, lookups, kLockPollInterval);
  }
  co_return 0;
}

std::vector<std::filesystem::path> SizeNotifier::ListStalePaths() const {
  std::vector<std::filesystem::path> paths = {BuildFileReloadPath(directory_)};
  std::set<InodeNumber> stale_inodes;
  NameCache names;
  for (const auto& [number, known] : known_inodes_) {
    if (HasStaleAccessState(number)) stale_inodes.insert(number);
    for (const auto& [parent, name] : known.entries) {
      const Inode* directory = mount_.GetMetadata().FindInode(parent);
      if (directory != nullptr && directory->FindEntry(name) != number) {
        paths.push_back(BuildReloadPath(parent, &names) / name);
      }
    }
  }
  // The kernel may have none of their present names.
  for (const auto& [parent, directory] : mount_.GetMetadata().GetInodes()) {
    if (stale_inodes.empty()) break;
    for (const auto& [name, number] : directory.entries) {
      if (stale_inodes.erase(number) > 0) paths.push_back(BuildReloadPath(parent, &names) / name);
    }
  }
  return paths;
}

std::set<InodeNumber> SizeNotifier::ListInodesToDrain() {
  std::set<InodeNumber> numbers;
  for (const InodeNumber number : writable_inodes_) {
    const KnownInode* known = FindOpenInode(number);
    const std::optional<SizeVersion> size = FindSize(number);
    if (known != nullptr && size && known->stable_size_bytes != size->size_bytes &&
        !NeedsRaise(number) && !NeedsReload(number)) {
      numbers.insert(number);
    }
  }
  return numbers;
}

bool SizeNotifier::NeedsRaise(InodeNumber number) {
  const KnownInode* known = FindOpenInode(number);
  const std::optional<SizeVersion> size = FindSize(number);
  return known != nullptr && size && size->size_bytes > known->min_size_bytes;
}

bool SizeNotifier::NeedsReload(InodeNumber number) {
  const auto known = known_inodes_.find(number);
  const std::optional<SizeVersion> size = FindSize(number);
  if (known == known_inodes_.end() || !size) return false;
  return HasStaleAccessState(number) ||
         (handle_counts_.contains(number) && size->size_bytes < known->second.max_size_bytes);
}

Task<> SizeNotifier::WaitForBarriers(InodeNumber number) {
  const auto is_blocking = [&](const auto& entry) {
    return entry.second.number == number &&
           entry.second.min_size_bytes <= FindSize(number).value_or(SizeVersion()).size_bytes;
  };
  while (true) {
    std::erase_if(barriers_, [](const auto& entry) { return entry.second.expiry.IsDone(); });
    if (std::ranges::none_of(barriers_, is_blocking)) co_return;
    co_await Sleep(clock_, kBarrierPollInterval);
  }
}

Task<> SizeNotifier::FollowSizes() {
  while (true) {
    co_await Sleep(clock_, kSizeRefreshInterval);
    if (handle_counts_.empty()) co_return;
    if (co_await mount_.ConfirmMetadata() != 0) continue;
    std::vector<Task<Errno>> updates;
    updates.reserve(handle_counts_.size());
    for (const auto& [number, count] : handle_counts_) updates.push_back(RaiseSize(number));
    for (const Task<Errno>& update : updates) co_await update;
  }
}

}  // namespace cleat::cleatfs
