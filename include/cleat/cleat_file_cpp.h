#pragma once

// Owning C++20 handles for the file API. The contracts are those of cleat_file.h.

#include <cleat/cleat_cpp.h>
#include <cleat/cleat_file.h>

#include <vector>

namespace cleat::api {

class FileSystem {
 public:
  FileSystem(const std::string& socket_path, cleat_open_mode mode) {
    cleat_filesystem* filesystem = nullptr;
    ThrowIfError(cleat_attach_filesystem(socket_path.c_str(), mode, &filesystem));
    handle_.reset(filesystem);
  }
  cleat_filesystem* GetHandle() const { return handle_.get(); }

  [[nodiscard]] cleat_status Promote() const { return cleat_promote_filesystem(GetHandle()); }
  [[nodiscard]] cleat_status GetUsage(struct statvfs& usage) const {
    return cleat_stat_filesystem(GetHandle(), &usage);
  }
  [[nodiscard]] cleat_status StatPath(const std::string& path, struct stat& attributes) const {
    return cleat_stat_path(GetHandle(), path.c_str(), &attributes);
  }
  [[nodiscard]] cleat_status ChangeMode(const std::string& path, uint32_t mode) const {
    return cleat_change_mode(GetHandle(), path.c_str(), mode);
  }
  [[nodiscard]] cleat_status RenamePath(const std::string& source_path,
                                        const std::string& target_path) const {
    return cleat_rename_path(GetHandle(), source_path.c_str(), target_path.c_str());
  }
  [[nodiscard]] cleat_status RemoveFile(const std::string& path) const {
    return cleat_remove_file(GetHandle(), path.c_str());
  }
  [[nodiscard]] cleat_status CreateDirectory(const std::string& path, uint32_t mode = 0700) const {
    return cleat_create_directory(GetHandle(), path.c_str(), mode);
  }
  [[nodiscard]] cleat_status RemoveDirectory(const std::string& path) const {
    return cleat_remove_directory(GetHandle(), path.c_str());
  }
  // Appends to `names`.
  [[nodiscard]] cleat_status ListDirectory(const std::string& path,
                                           std::vector<std::string>& names) const {
    const auto append_name = [](void* output, const char* name, uint32_t /*mode*/) {
      static_cast<std::vector<std::string>*>(output)->emplace_back(name);
    };
    return cleat_list_directory(GetHandle(), path.c_str(), append_name, &names);
  }

 private:
  Handle<cleat_filesystem> handle_{nullptr, cleat_detach_filesystem};
};

class FileQueue {
 public:
  FileQueue(const FileSystem& filesystem, size_t depth) {
    cleat_file_queue* queue = nullptr;
    ThrowIfError(cleat_create_file_queue(filesystem.GetHandle(), depth, &queue));
    handle_.reset(queue);
  }
  cleat_file_queue* GetHandle() const { return handle_.get(); }
  int GetDescriptor() const { return cleat_get_file_queue_fd(GetHandle()); }

  // Returns the part of `completions` that was filled.
  std::span<cleat_file_completion> Poll(std::span<cleat_file_completion> completions,
                                        int64_t timeout_us = CLEAT_NO_TIMEOUT) const {
    return completions.first(
        cleat_poll_file_queue(GetHandle(), completions.data(), completions.size(), timeout_us));
  }

 private:
  Handle<cleat_file_queue> handle_{nullptr, cleat_destroy_file_queue};
};

class File {
 public:
  File(const FileSystem& filesystem, const std::string& path, int flags, uint32_t mode = 0600) {
    cleat_file* file = nullptr;
    ThrowIfError(cleat_open_file(filesystem.GetHandle(), path.c_str(), flags, mode, &file));
    handle_.reset(file);
  }
  cleat_file* GetHandle() const { return handle_.get(); }

  [[nodiscard]] cleat_status Read(uint64_t offset, std::span<char> data,
                                  size_t& read_length) const {
    return cleat_read_file(GetHandle(), offset, data.data(), data.size(), &read_length);
  }
  [[nodiscard]] cleat_status Write(uint64_t offset, std::span<const char> data) const {
    return cleat_write_file(GetHandle(), offset, data.data(), data.size());
  }
  [[nodiscard]] cleat_status Stat(struct stat& attributes) const {
    return cleat_stat_file(GetHandle(), &attributes);
  }
  [[nodiscard]] cleat_status Sync() const { return cleat_sync_file(GetHandle()); }
  [[nodiscard]] cleat_status Truncate(uint64_t size_bytes) const {
    return cleat_truncate_file(GetHandle(), size_bytes);
  }
  [[nodiscard]] cleat_status Allocate(int mode, uint64_t offset, uint64_t length) const {
    return cleat_allocate_file(GetHandle(), mode, offset, length);
  }

  [[nodiscard]] cleat_status SubmitRead(const FileQueue& queue, uint64_t offset,
                                        std::span<char> data, void* user_data) const {
    return cleat_submit_file_read(GetHandle(), queue.GetHandle(), offset, data.data(), data.size(),
                                  user_data);
  }
  [[nodiscard]] cleat_status SubmitWrite(const FileQueue& queue, uint64_t offset,
                                         std::span<const char> data, void* user_data) const {
    return cleat_submit_file_write(GetHandle(), queue.GetHandle(), offset, data.data(), data.size(),
                                   user_data);
  }

 private:
  Handle<cleat_file> handle_{nullptr, cleat_close_file};
};

}  // namespace cleat::api
