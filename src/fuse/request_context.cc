#include "fuse/request_context.h"

namespace cleat::cleatfs {

Task<> ReplyWithResult(fuse_req_t request, Task<Errno> result) {
  if (const Errno error = co_await result; error != kReplied) fuse_reply_err(request, error);
}

RequestContext::RequestContext(fuse_session* session, IoThread& thread,
                               const std::filesystem::path& directory, Mount& mount)
    : executor(thread.GetRuntime().executor),
      clock(thread.GetRuntime().clock),
      mount(mount),
      writer(mount.GetWriter()),
      notifier(session, executor),
      write_drainer(thread, directory),
      size_notifier(notifier, thread, mount, directory) {}

Task<Errno> RequestContext::RefreshInode(fuse_req_t request, InodeNumber number) {
  // RequestPromotion opens the root, also while a dead writer's flag fails other calls (F3).
  Task<Errno> refresh = number == kRootInode ? mount.ConfirmDirectories() : mount.ConfirmMetadata();
  if (const Errno error = co_await CancelIfKilled(request, std::move(refresh))) co_return error;
  const Inode* inode = GetMetadata().FindInode(number);
  if (inode == nullptr) co_return ESTALE;
  // The kernel resolves ".." by itself, after it has asked for the directory's attributes.
  const auto known = known_directories_.find(number);
  if (known == known_directories_.end()) co_return 0;
  if (known->second.parent != inode->parent) co_return ESTALE;
  if (writer == nullptr) co_return 0;  // SizeNotifier::PrepareAttributeReply checks the move.
  if (co_await size_notifier.IsMoveBlocked(number)) co_return ESTALE;
  known_directories_.erase(number);
  co_return 0;
}

Task<Errno> RequestContext::FinishChange(InodeNumber number, Task<Errno> change) const {
  if (const Errno error = co_await change) co_return error;
  co_return co_await SyncInode(number, /*includes_times=*/true);
}

Task<Errno> RequestContext::SyncInode(InodeNumber number, bool includes_times) const {
  Task<Errno> sync = includes_times ? writer->SyncWithTimes(number) : writer->Sync(number);
  if (sync.IsRunning()) return sync;
  // No reply of the volume would show a fence.
  return sync.TakeResult() == 0 ? writer->ConfirmMetadata() : MakeCompletedTask(EIO);
}

void RequestContext::RecordLookup(const EntryName& entry, InodeNumber number, pid_t thread_id) {
  mount.AddReference(number);
  if (writer != nullptr) {
    unconfirmed_inodes_.erase(number);
    if (!known_directories_.contains(number)) return;
  } else {
    size_notifier.RecordLookup(entry.directory, entry.name, number, thread_id);
    if (!GetMetadata().GetInode(number).IsDirectory()) return;
  }
  KnownDirectory& known = known_directories_[number];
  known.parent = entry.directory;
  ++known.lookup_count;
}

void RequestContext::RecordForget(InodeNumber number, uint64_t count) {
  if (const auto known = known_directories_.find(number); known != known_directories_.end()) {
    known->second.lookup_count -= count;
    if (known->second.lookup_count == 0) known_directories_.erase(known);
  }
  size_notifier.RecordForget(number, count);
  if (const auto orphan = orphan_lookup_counts_.find(number);
      orphan != orphan_lookup_counts_.end()) {
    const uint64_t dropped_count = std::min(count, orphan->second);
    count -= dropped_count;
    orphan->second -= dropped_count;
    if (orphan->second == 0) orphan_lookup_counts_.erase(orphan);
  }
  mount.DropReferences(number, count);
}

void RequestContext::RecordAttributeReply(InodeNumber number, pid_t thread_id) {
  if (writer == nullptr) size_notifier.RecordAttributeReply(number, thread_id);
  unconfirmed_inodes_.erase(number);
}

Task<Errno> RequestContext::StartWriting(Callback<> on_promoted) {
  const auto start_writing = [&](InheritedInodes inherited) {
    writer = mount.GetWriter();
    unconfirmed_inodes_ = std::move(inherited.closed_inodes);
    former_owners_ = std::move(inherited.former_owners);
    // The kernel itself makes all later moves.
    std::erase_if(known_directories_, [this](const auto& entry) {
      const auto closed = unconfirmed_inodes_.find(entry.first);
      return closed == unconfirmed_inodes_.end() || !closed->second.may_have_earlier_parent;
    });
    // The kernel may cache such a file's name where no path leads, as in a removed directory. So
    // only its open files keep it, as on a reader.
    orphan_lookup_counts_ = std::move(inherited.orphan_lookup_counts);
    for (const auto& [number, count] : orphan_lookup_counts_) mount.DropReferences(number, count);
    on_promoted();
  };
  co_return co_await size_notifier.FinishUpdates(write_drainer, start_writing);
}

}  // namespace cleat::cleatfs
