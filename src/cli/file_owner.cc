#include "cli/file_owner.h"

#include <unistd.h>

#include <tuple>

namespace cleat {

void InheritDirectoryOwner(const std::filesystem::path& path) {
  if (struct stat directory = {}; stat((path.parent_path() / ".").c_str(), &directory) == 0) {
    std::ignore = lchown(path.c_str(), directory.st_uid, directory.st_gid);
  }
}

FileOwnerGuard::FileOwnerGuard(std::filesystem::path path) : path_(std::move(path)) {
  if (struct stat attributes = {}; stat(path_.c_str(), &attributes) == 0) attributes_ = attributes;
}

FileOwnerGuard::~FileOwnerGuard() {
  if (attributes_) std::ignore = lchown(path_.c_str(), attributes_->st_uid, attributes_->st_gid);
}

}  // namespace cleat
