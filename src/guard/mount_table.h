#pragma once

#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

namespace cleat::guard {

// Returns a mount point of each Cleat file system that the process sees, by device number. Empty if
// the mountinfo(5) in `process_directory` is unreadable. Sends no request to a mount.
inline std::map<dev_t, std::string> ListMounts(const std::filesystem::path& process_directory) {
  std::map<dev_t, std::string> mounts;
  std::ifstream table(process_directory / "mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (line.find(" - fuse.cleat ") == std::string::npos &&
        line.find(" - fuseblk.cleat ") == std::string::npos) {
      continue;
    }
    std::string unused_field;
    std::string mount_point;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char separator = 0;
    std::istringstream(line) >> unused_field >> unused_field >> major_number >> separator >>
        minor_number >> unused_field >> mount_point;
    mounts.emplace(makedev(major_number, minor_number), mount_point);
  }
  return mounts;
}

}  // namespace cleat::guard
