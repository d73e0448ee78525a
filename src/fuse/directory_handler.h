#pragma once

#include <deque>

#include "fuse/request_context.h"

namespace cleat::cleatfs {

// Answers the requests on open directories. Loop thread only.
class DirectoryHandler {
 public:
  explicit DirectoryHandler(RequestContext& context) : context_(context) {}

  Task<Errno> OpenDirectory(fuse_req_t request, fuse_file_info file);
  Task<Errno> ReadDirectory(fuse_req_t request, InodeNumber number, FileHandle handle,
                            size_t first_index, size_t max_bytes);
  Task<Errno> ReleaseDirectory(fuse_req_t request, FileHandle handle);

 private:
  struct ListedEntry {
    std::string name;
    InodeNumber number = 0;
    uint32_t mode = 0;
  };

  // The entries that a handle has reached, in the order of their names. Each keeps its index.
  struct Listing {
    std::deque<ListedEntry> entries;
    std::string last_name;
    std::string max_name;  // As of the first read, so that a caller which adds names terminates.
  };

  void StartListing(InodeNumber number, FileHandle handle);
  // Adds one slice of entries.
  void ExtendListing(InodeNumber number, Listing& listing) const;
  Task<> FreeListing(FileHandle handle);

  RequestContext& context_;
  std::unordered_map<FileHandle, Listing> listings_;
  FileHandle next_handle_ = 1;
  TaskGroup deallocations_;
};

}  // namespace cleat::cleatfs
