#include "base/files.h"

#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>

#include "base/parse.h"

namespace cleat {
namespace {

using Stream = std::unique_ptr<FILE, decltype(&fclose)>;

bool RenameWithoutReplacing(const char* old_path, const char* new_path) {
  if (renameat2(AT_FDCWD, old_path, AT_FDCWD, new_path, RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL) return false;
  // NFS and many FUSE file systems lack the flag, and some lack hard links too.
  const int fd = open(new_path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  return fd >= 0 && close(fd) == 0 && rename(old_path, new_path) == 0;
}

}  // namespace

Status PublishFile(const std::string& temporary_path, const std::filesystem::path& path,
                   ExistingFile existing_file) {
  const bool is_renamed = existing_file == ExistingFile::kKeep
                              ? RenameWithoutReplacing(temporary_path.c_str(), path.c_str())
                              : rename(temporary_path.c_str(), path.c_str()) == 0;
  if (is_renamed) return SyncParentDirectory(path);
  return Status::FromErrno(errno, fmt::format("cannot write {}", path.string()));
}

Status SyncParentDirectory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const std::unique_ptr<DIR, decltype(&closedir)> directory(opendir(parent.c_str()), &closedir);
  if (directory && fsync(dirfd(directory.get())) == 0) return {};
  return Status::FromErrno(errno, fmt::format("cannot sync {}", parent.string()));
}

Result<std::string> ReadWholeFile(const std::filesystem::path& path, uint64_t max_bytes) {
  const std::string operation = fmt::format("cannot read {}", path.string());
  const Stream file(fopen(path.c_str(), "re"), &fclose);
  if (!file) return Status::FromErrno(errno, operation);
  std::string contents;
  std::array<char, 16 * kKiB> block;
  while (!feof(file.get())) {
    contents.append(block.data(), fread(block.data(), 1, block.size(), file.get()));
    if (ferror(file.get())) return Status::FromErrno(errno, operation);
    if (contents.size() > max_bytes) {
      return Status(StatusCode::kTooLarge, "{}: it is larger than {}", operation,
                    FormatSize(max_bytes));
    }
  }
  return contents;
}

Status WriteWholeFile(const std::filesystem::path& path, std::string_view contents,
                      ExistingFile existing_file) {
  const std::string operation = fmt::format("cannot write {}", path.string());
  std::string temporary_path = path.string() + ".XXXXXX";
  const int fd = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (fd < 0) return Status::FromErrno(errno, operation);
  const Stream file(fdopen(fd, "w"), &fclose);
  const bool is_written =
      file && fwrite(contents.data(), 1, contents.size(), file.get()) == contents.size() &&
      fflush(file.get()) == 0 && fsync(fd) == 0;
  const Status status = is_written ? PublishFile(temporary_path, path, existing_file)
                                   : Status::FromErrno(errno, operation);
  if (!status.ok()) unlink(temporary_path.c_str());
  return status;
}

uint64_t GetMaxDescriptorCount() {
  rlimit limit{};
  CLEAT_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_max;
}

void RaiseDescriptorLimit() {
  const rlimit limit{GetMaxDescriptorCount(), GetMaxDescriptorCount()};
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    spdlog::warn("{}", Status::FromErrno(errno, "cannot raise the file descriptor limit"));
  }
}

Status CreatePrivateDirectory(const std::filesystem::path& path) {
  if (!path.has_filename() && path.has_relative_path()) {
    return CreatePrivateDirectory(path.parent_path());
  }
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  // If this fails, so does mkdir.
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path(), error);
  if (mkdir(path.c_str(), S_IRWXU) == 0) return SyncParentDirectory(path);
  const int error_number = errno;
  if (std::filesystem::is_directory(path, error)) return {};
  return Status::FromErrno(error_number, fmt::format("cannot create directory {}", path.string()));
}

bool FileExists(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace cleat
