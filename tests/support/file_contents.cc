#include "support/file_contents.h"

#include <array>
#include <cstring>

#include "io/disk.h"

namespace cleat {
namespace {

constexpr std::array<char, kBlockBytes> kZeroBlock = {};

const char* GetBytes(const FileBlock& block) {
  return block.data.empty() ? kZeroBlock.data() : block.data.data();
}

}  // namespace

FileBlock FileBlock::CopyFrom(const char* bytes) {
  if (std::memcmp(bytes, kZeroBlock.data(), kBlockBytes) == 0) return {.allocated = true};
  return {.data = Buffer::CopyFrom({bytes, kBlockBytes}), .allocated = true};
}

void FileBlock::CopyTo(char* destination) const {
  std::memcpy(destination, GetBytes(*this), kBlockBytes);
}

FileBlock MixSectors(const FileBlock& first, const FileBlock& second, Random& random) {
  if (first.data.data() == second.data.data() || random.DrawBool()) {
    return random.DrawBool() ? first : second;
  }
  std::array<char, kBlockBytes> bytes;
  for (size_t offset = 0; offset < kBlockBytes; offset += kSectorBytes) {
    std::memcpy(&bytes[offset], GetBytes(random.DrawBool() ? first : second) + offset,
                kSectorBytes);
  }
  return FileBlock::CopyFrom(bytes.data());
}

FileBlock FileContents::GetBlock(uint64_t index) const {
  const auto entry = blocks_.find(index);
  return entry == blocks_.end() ? FileBlock{} : FileBlock{entry->second, true};
}

bool FileContents::IsDurablyAllocated(uint64_t index) const {
  const auto unsynced = unsynced_blocks_.find(index);
  return unsynced == unsynced_blocks_.end() ? blocks_.contains(index)
                                            : unsynced->second.front().previous.allocated;
}

std::vector<uint64_t> FileContents::ListNonzeroBlocks() const {
  std::vector<uint64_t> indices;
  for (const auto& [index, data] : blocks_) {
    if (!data.empty()) indices.push_back(index);
  }
  return indices;
}

void FileContents::SetBlock(uint64_t index, FileBlock block, bool durable) {
  if (durable) {
    unsynced_blocks_.erase(index);
  } else {
    unsynced_blocks_[index].push_back({++change_count_, GetBlock(index)});
  }
  StoreBlock(index, std::move(block));
}

void FileContents::Extend(uint64_t size_bytes) {
  if (size_bytes <= size_bytes_) return;
  size_bytes_ = size_bytes;
  unsynced_sizes_.push_back({++change_count_, size_bytes});
}

void FileContents::PunchHole(ByteRange range) {
  while (true) {
    const auto entry = blocks_.lower_bound(range.offset / kBlockBytes);
    if (entry == blocks_.end() || entry->first >= range.end() / kBlockBytes) return;
    SetBlock(entry->first, {}, /*durable=*/false);
  }
}

void FileContents::Truncate(uint64_t size_bytes) {
  const uint64_t last_index = size_bytes / kBlockBytes;
  std::string last_block(kBlockBytes, '\0');
  GetBlock(last_index).data.view().copy(last_block.data(), size_bytes % kBlockBytes);
  SyncChanges(change_count_);
  SetDurableSize(size_bytes);
  if (size_bytes % kBlockBytes != 0) StoreBlock(last_index, FileBlock::CopyFrom(last_block.data()));
}

void FileContents::SyncChanges(uint64_t change_count) {
  for (auto entry = unsynced_blocks_.begin(); entry != unsynced_blocks_.end();) {
    auto& history = entry->second;
    history.erase(history.begin(), std::ranges::find_if(history, [&](const Undo& undo) {
                    return undo.change_number > change_count;
                  }));
    entry = history.empty() ? unsynced_blocks_.erase(entry) : std::next(entry);
  }
  std::erase_if(unsynced_sizes_, [&](const SizeChange& change) {
    if (change.change_number > change_count) return false;
    durable_size_bytes_ = std::max(durable_size_bytes_, change.size_bytes);
    return true;
  });
}

void FileContents::TearUnsyncedChanges(Random& random) {
  for (const auto& [index, history] : std::exchange(unsynced_blocks_, {})) {
    FileBlock block = history.front().previous;
    for (size_t version = 1; version < history.size(); ++version) {
      block = MixSectors(block, history[version].previous, random);
    }
    StoreBlock(index, MixSectors(block, GetBlock(index), random));
  }
  const bool keeps_extension = !unsynced_sizes_.empty() && random.DrawBool(0.7);
  const uint64_t size_bytes = keeps_extension ? random.DrawElement(unsynced_sizes_).size_bytes : 0;
  SetDurableSize(std::max(size_bytes, durable_size_bytes_));
}

void FileContents::DropUnsyncedChanges() {
  for (const auto& [index, history] : std::exchange(unsynced_blocks_, {})) {
    StoreBlock(index, history.front().previous);
  }
  SetDurableSize(durable_size_bytes_);
}

void FileContents::StoreBlock(uint64_t index, FileBlock block) {
  if (block.allocated) {
    blocks_[index] = std::move(block.data);
  } else {
    blocks_.erase(index);
  }
}

void FileContents::SetDurableSize(uint64_t size_bytes) {
  size_bytes_ = durable_size_bytes_ = size_bytes;
  unsynced_sizes_.clear();
  blocks_.erase(blocks_.lower_bound(size_bytes / kBlockBytes), blocks_.end());
}

}  // namespace cleat
