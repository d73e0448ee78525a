#pragma once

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

  RequestContext& context_;
  std::unordered_map<FileHandle, std::vector<ListedEntry>> listings_;
  FileHandle next_handle_ = 1;
};

}  // namespace cleat::cleatfs
