#pragma once

#include "fuse/file_handler.h"

namespace cleat::cleatfs {

// Answers the requests that read or change names and attributes. Loop thread only.
class InodeHandler {
 public:
  InodeHandler(RequestContext& context, FileHandler& files) : context_(context), files_(files) {}

  Task<Errno> LookUp(fuse_req_t request, EntryName entry);
  Task<Errno> GetAttributes(fuse_req_t request, InodeNumber number, bool has_handle);
  // No inode has extended attributes. These two serve the kernel's requests before a file's change.
  Task<Errno> GetExtendedAttribute(fuse_req_t request, InodeNumber number, std::string name,
                                   size_t buffer_bytes);
  Task<Errno> RemoveExtendedAttribute(fuse_req_t request, InodeNumber number, std::string name);
  Task<Errno> ReadLink(fuse_req_t request, InodeNumber number);
  Task<Errno> GetUsage(fuse_req_t request);

  // Also opens the new file if `file` is set.
  Task<Errno> Create(fuse_req_t request, EntryName entry, uint32_t mode, std::string target,
                     std::optional<fuse_file_info> file);
  Task<Errno> Link(fuse_req_t request, EntryName entry, InodeNumber number);
  Task<Errno> Remove(fuse_req_t request, const EntryName& entry, bool is_directory);
  Task<Errno> Rename(fuse_req_t request, const EntryName& source, const EntryName& target,
                     unsigned flags);
  // `has_explicit_time` says that a time in `changes` is the caller's, and not the present.
  Task<Errno> ChangeAttributes(fuse_req_t request, InodeNumber number, AttributeChanges changes,
                               bool has_explicit_time);

 private:
  // Returns 0 if there is no such entry or directory. The inode of a reload may have been deleted.
  InodeNumber FindEntry(fuse_req_t request, const EntryName& entry) const;
  Errno ReplyWithEntry(fuse_req_t request, const EntryName& entry,
                       std::optional<fuse_file_info> file = std::nullopt);
  Errno ReplyWithAttributes(fuse_req_t request, InodeNumber number);

  RequestContext& context_;
  FileHandler& files_;
};

}  // namespace cleat::cleatfs
