// A FUSE file that behaves like a disk with a volatile write cache, for use under a loop device.
// A write reaches the backing file at the next flush, or in part earlier. Killing the process is
// therefore a power loss.
//
// Usage: cleat_volatile_disk BACKING_FILE MOUNT_FILE

#include <fcntl.h>
#include <fuse.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <random>
#include <span>
#include <string>
#include <unordered_map>

namespace {

constexpr size_t kSectorBytes = 512;
// The block size of the loop device, so every request consists of whole blocks.
constexpr size_t kBlockBytes = 4096;

class VolatileDisk {
 public:
  explicit VolatileDisk(std::span<char> medium) : medium_(medium) {}

  size_t GetSize() const { return medium_.size(); }
  bool IsValidRange(size_t offset, size_t length) const {
    return (offset | length) % kBlockBytes == 0 && offset + length <= medium_.size();
  }

  void Read(size_t offset, std::span<char> data) const {
    for (size_t position = 0; position < data.size(); position += kBlockBytes) {
      const auto cached = cache_.find(offset + position);
      std::memcpy(&data[position],
                  cached != cache_.end() ? cached->second.data() : &medium_[offset + position],
                  kBlockBytes);
    }
  }

  // Of each write, the medium gets no sector, all sectors, or a random subset.
  void Write(size_t offset, std::span<const char> data) {
    constexpr std::array kProbabilities = {0.0, 0.0, 0.5, 0.95, 1.0};
    std::bernoulli_distribution is_stored(kProbabilities[random_() % kProbabilities.size()]);
    for (size_t position = 0; position < data.size(); position += kSectorBytes) {
      if (position % kBlockBytes == 0) {
        std::memcpy(cache_[offset + position].data(), &data[position], kBlockBytes);
      }
      if (!is_stored(random_)) continue;
      std::memcpy(&medium_[offset + position], &data[position], kSectorBytes);
    }
  }

  void Flush() {
    for (const auto& [offset, block] : cache_) std::ranges::copy(block, &medium_[offset]);
    cache_ = {};
  }

 private:
  std::span<char> medium_;
  std::unordered_map<size_t, std::array<char, kBlockBytes>> cache_;  // By offset.
  std::minstd_rand random_{std::random_device()()};
};

VolatileDisk& GetDisk() { return *static_cast<VolatileDisk*>(fuse_get_context()->private_data); }

fuse_operations MakeOperations() {
  fuse_operations operations{};
  operations.getattr = [](const char*, struct stat* attributes, fuse_file_info*) {
    attributes->st_mode = S_IFREG | S_IRUSR | S_IWUSR;
    attributes->st_nlink = 1;
    attributes->st_size = static_cast<off_t>(GetDisk().GetSize());
    return 0;
  };
  operations.open = [](const char*, fuse_file_info* file) {
    file->direct_io = 1;
    return 0;
  };
  operations.read = [](const char*, char* data, size_t length, off_t offset, fuse_file_info*) {
    if (!GetDisk().IsValidRange(offset, length)) return -EINVAL;
    GetDisk().Read(offset, {data, length});
    return static_cast<int>(length);
  };
  operations.write = [](const char*, const char* data, size_t length, off_t offset,
                        fuse_file_info*) {
    if (!GetDisk().IsValidRange(offset, length)) return -EINVAL;
    GetDisk().Write(offset, {data, length});
    return static_cast<int>(length);
  };
  operations.fsync = [](const char*, int, fuse_file_info*) {
    GetDisk().Flush();
    return 0;
  };
  return operations;
}

}  // namespace

int main(int argument_count, char** argument_values) {
  if (argument_count != 3) {
    std::fputs("Usage: cleat_volatile_disk BACKING_FILE MOUNT_FILE\n", stderr);
    return 2;
  }
  const int descriptor = open(argument_values[1], O_RDWR | O_CLOEXEC);
  struct stat attributes{};
  void* const medium =
      descriptor < 0 || fstat(descriptor, &attributes) != 0
          ? MAP_FAILED
          : mmap(nullptr, attributes.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (medium == MAP_FAILED) {
    std::perror(argument_values[1]);
    return 1;
  }
  VolatileDisk disk({static_cast<char*>(medium), static_cast<size_t>(attributes.st_size)});
  std::string foreground_flag = "-f";
  std::string single_thread_flag = "-s";
  std::array arguments = {argument_values[0], foreground_flag.data(), single_thread_flag.data(),
                          argument_values[2]};
  const fuse_operations operations = MakeOperations();
  return fuse_main(arguments.size(), arguments.data(), &operations, &disk);
}
