#include "fuse/request_context.h"

namespace cleat::cleatfs {

Task<> ReplyWithResult(fuse_req_t request, Task<Errno> result) {
  if (const Errno error = co_await result; error != kReplied) fuse_reply_err(request, error);
}

RequestContext::RequestContext(fuse_session* session, IoThread& thread,
                               const std::filesystem::path& directory, FileSystem& file_system,
                               Writer* writer)
    : executor(thread.GetRuntime().executor),
      clock(thread.GetRuntime().clock),
      file_system(file_system),
      writer(writer),
      notifier(session, executor),
      size_notifier(notifier, thread, file_system, directory) {}

Task<Errno> RequestContext::RefreshInode(fuse_req_t request, InodeNumber number) {
  if (const Errno error = co_await Refresh(request)) co_return error;
  const Inode* inode = GetMetadata().FindInode(number);
  if (inode == nullptr) co_return ESTALE;
  // The kernel resolves ".." by itself, after it has asked for the directory's attributes.
  const auto known = known_directories_.find(number);
  co_return known != known_directories_.end() && known->second.parent != inode->parent ? ESTALE : 0;
}

Task<Errno> RequestContext::FinishChange(InodeNumber number, Task<Errno> change) const {
  if (const Errno error = co_await change) co_return error;
  co_return co_await writer->SyncWithTimes(number);
}

void RequestContext::RecordLookup(const EntryName& entry, InodeNumber number, pid_t thread_id) {
  if (writer != nullptr) {
    writer->AddReference(number);
    return;
  }
  size_notifier.RecordLookup(entry.directory, entry.name, number, thread_id);
  if (!GetMetadata().GetInode(number).IsDirectory()) return;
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
  if (writer != nullptr) writer->DropReferences(number, count);
}

}  // namespace cleat::cleatfs
