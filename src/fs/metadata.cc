#include "fs/metadata.h"

#include <limits>

#include "base/product_limits.h"
#include "fs/format.h"

namespace cleat::cleatfs {
namespace {

constexpr InodeNumber kMaxInodeNumber = std::numeric_limits<int64_t>::max();
constexpr size_t kMaxTruncationCount = 65536;

bool IsExtentAligned(uint64_t value) { return value % kExtentAlignmentBytes == 0; }

}  // namespace

bool IsValidName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

bool IsSupportedFileType(uint32_t mode) {
  return S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) || S_ISSOCK(mode);
}

const Inode* Metadata::FindInode(InodeNumber number) const {
  const auto inode = inodes_.find(number);
  return inode == inodes_.end() ? nullptr : &inode->second;
}

const Inode& Metadata::GetInode(InodeNumber number) const {
  const Inode* inode = FindInode(number);
  CLEAT_CHECK(inode != nullptr);
  return *inode;
}

bool Metadata::IsOrphan(InodeNumber number) const {
  const Inode* inode = FindInode(number);
  return inode != nullptr && number != kRootInode && inode->entry_reference_count == 0;
}

Status Metadata::ApplyRecords(std::string_view records) {
  while (!records.empty()) {
    const std::optional<RecordHeader> header = ConsumeStruct<RecordHeader>(records);
    if (!header || header->body_bytes > records.size()) {
      return {StatusCode::kCorruptData, "a record is truncated"};
    }
    if (!ApplyRecord(*header, records.substr(0, header->body_bytes))) {
      return {StatusCode::kCorruptData, "a record of type {} for inode {} is invalid",
              static_cast<uint32_t>(header->type), header->inode};
    }
    records.remove_prefix(header->body_bytes);
  }
  return {};
}

bool Metadata::ApplyRecord(const RecordHeader& header, std::string_view body) {
  if (header.inode == 0 || header.inode > kMaxInodeNumber) return false;
  const auto found = inodes_.find(header.inode);
  Inode* inode = found == inodes_.end() ? nullptr : &found->second;
  switch (header.type) {
    case RecordType::kPutInode:
      return PutInode(header.inode, body);
    case RecordType::kDeleteInode:
      return inode != nullptr && DeleteInode(header.inode, *inode);
    case RecordType::kAddEntry:
      return inode != nullptr && AddEntry(header.inode, *inode, body);
    case RecordType::kRemoveEntry:
      return inode != nullptr && RemoveEntry(*inode, body);
    case RecordType::kMapExtent:
      return inode != nullptr && MapExtent(*inode, body);
    case RecordType::kUnmapTail:
      return inode != nullptr && UnmapTail(header.inode, *inode, body);
    case RecordType::kReserveInodeNumbers:
      next_inode_number_ = std::max(next_inode_number_, header.inode);
      return true;
  }
  return false;
}

bool Metadata::PutInode(InodeNumber number, std::string_view body) {
  const std::optional<Attributes> attributes = ConsumeStruct<Attributes>(body);
  if (!attributes || !IsSupportedFileType(attributes->mode) ||
      attributes->size_bytes > kMaxFileBytes) {
    return false;
  }
  const auto [position, is_new] = inodes_.try_emplace(number);
  Inode& inode = position->second;
  if (is_new) {
    inode.symlink_target = body;
    next_inode_number_ = std::max(next_inode_number_, number + 1);
    dump_bytes_ += kInodeRecordBytes + body.size();
  } else if ((inode.attributes.mode & S_IFMT) != (attributes->mode & S_IFMT)) {
    return false;
  }
  if (attributes->size_bytes < inode.attributes.size_bytes) {
    RecordTruncation(number, attributes->size_bytes);
  }
  inode.attributes = *attributes;
  return true;
}

template <typename Change>
void Metadata::ChangeExtents(Inode& inode, Change change) {
  allocated_bytes_ -= inode.extents.GetMappedBytes();
  dump_bytes_ -= inode.extents.GetExtentCount() * kExtentRecordBytes;
  change(inode.extents);
  allocated_bytes_ += inode.extents.GetMappedBytes();
  dump_bytes_ += inode.extents.GetExtentCount() * kExtentRecordBytes;
}

bool Metadata::DeleteInode(InodeNumber number, Inode& inode) {
  if (!IsOrphan(number) || !inode.entries.empty()) return false;
  ChangeExtents(inode, [](ExtentMap& extents) { extents = {}; });
  dump_bytes_ -= kInodeRecordBytes + inode.symlink_target.size();
  inodes_.erase(number);
  return true;
}

bool Metadata::AddEntry(InodeNumber number, Inode& directory, std::string_view body) {
  const auto found = inodes_.find(ConsumeStruct<InodeNumber>(body).value_or(0));
  if (found == inodes_.end() || !directory.IsDirectory() || !IsValidName(body)) return false;
  auto& [child_number, child] = *found;
  if (child.IsDirectory() && !IsOrphan(child_number)) return false;
  if (!directory.entries.emplace(body, child_number).second) return false;
  if (child.entry_reference_count++ == 0) ++named_inode_count_;
  if (child.IsDirectory()) {
    child.parent = number;
    ++directory.subdirectory_count;
  }
  dump_bytes_ += kEntryRecordBytes + body.size();
  return true;
}

bool Metadata::RemoveEntry(Inode& directory, std::string_view name) {
  const auto entry = directory.entries.find(name);
  if (entry == directory.entries.end()) return false;
  Inode& child = inodes_.at(entry->second);
  if (--child.entry_reference_count == 0) --named_inode_count_;
  if (child.IsDirectory()) --directory.subdirectory_count;
  directory.entries.erase(entry);
  dump_bytes_ -= kEntryRecordBytes + name.size();
  return true;
}

bool Metadata::MapExtent(Inode& inode, std::string_view body) {
  const std::optional<Extent> extent = ConsumeStruct<Extent>(body);
  if (!extent || !inode.IsRegularFile() || extent->volume_range.empty() ||
      !IsExtentAligned(extent->file_offset | extent->volume_range.offset |
                       extent->volume_range.length) ||
      !extent->volume_range.FitsWithin(kMaxVolumeBytes) ||
      !extent->GetFileRange().FitsWithin(kMaxFileBytes) ||
      !inode.extents.FindExtents(extent->GetFileRange()).empty()) {
    return false;
  }
  ChangeExtents(inode, [&](ExtentMap& extents) { extents.MapExtent(*extent); });
  return true;
}

bool Metadata::UnmapTail(InodeNumber number, Inode& inode, std::string_view body) {
  const std::optional<uint64_t> file_offset = ConsumeStruct<uint64_t>(body);
  if (!file_offset || !IsExtentAligned(*file_offset)) return false;
  ChangeExtents(inode, [&](ExtentMap& extents) { extents.UnmapTail(*file_offset); });
  RecordTruncation(number, *file_offset);
  return true;
}

void Metadata::RecordTruncation(InodeNumber number, uint64_t file_offset) {
  truncations_.emplace_back(number, file_offset);
  if (truncations_.size() <= kMaxTruncationCount) return;
  truncations_.pop_front();
  ++dropped_truncation_count_;
}

uint64_t Metadata::FindLowestTruncation(InodeNumber number, uint64_t truncation_index) const {
  if (truncation_index < dropped_truncation_count_ || truncation_index > GetTruncationIndex()) {
    return 0;
  }
  uint64_t lowest_offset = UINT64_MAX;
  for (size_t index = truncation_index - dropped_truncation_count_; index < truncations_.size();
       ++index) {
    const auto [truncated_number, offset] = truncations_[index];
    if (truncated_number == number) lowest_offset = std::min(lowest_offset, offset);
  }
  return lowest_offset;
}

Status Metadata::CheckTree() const {
  const Inode* root = FindInode(kRootInode);
  if (root == nullptr || !root->IsDirectory()) {
    return {StatusCode::kCorruptData, "the root directory is missing"};
  }
  uint64_t unreachable_count = 0;
  for (const auto& [number, inode] : inodes_) unreachable_count += inode.entries.size();
  // A directory has at most one name, so this visits none twice.
  for (std::vector<const Inode*> stack = {root}; !stack.empty();) {
    const Inode& inode = *stack.back();
    stack.pop_back();
    unreachable_count -= inode.entries.size();
    for (const auto& [name, child] : inode.entries) stack.push_back(FindInode(child));
  }
  if (unreachable_count == 0) return {};
  return {StatusCode::kCorruptData, "{} directory entries are unreachable from the root",
          unreachable_count};
}

}  // namespace cleat::cleatfs
