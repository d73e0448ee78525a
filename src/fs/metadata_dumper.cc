#include "fs/metadata_dumper.h"

namespace cleat::cleatfs {

void MetadataDumper::AdvanceCursor(uint64_t slice_bytes) {
  // A step without a record takes time too.
  constexpr uint64_t kMinStepBytes = 16;
  for (uint64_t work_bytes = 0; work_bytes < slice_bytes && !IsFinished();) {
    const uint64_t previous_bytes = GetOutputBytes();
    if (phase_ == Phase::kInodes) {
      AdvanceInInodes();
    } else {
      AdvanceInEntries();
    }
    work_bytes += std::max(GetOutputBytes() - previous_bytes, kMinStepBytes);
  }
}

void MetadataDumper::AdvanceInInodes() {
  if (const Inode* inode = metadata_.FindInode(inode_number_)) {
    if (const std::optional<Extent> extent = inode->extents.FindNextExtent(file_offset_)) {
      output_.MapExtent(inode_number_, *extent);
      file_offset_ = extent->GetFileRange().end();
      return;
    }
  }
  const auto next = metadata_.GetInodes().upper_bound(inode_number_);
  if (next == metadata_.GetInodes().end()) {
    output_.ReserveInodeNumbers(metadata_.GetNextInodeNumber());
    phase_ = Phase::kEntries;
    inode_number_ = 0;
    return;
  }
  inode_number_ = next->first;
  file_offset_ = 0;
  output_.PutInode(inode_number_, next->second.attributes, next->second.symlink_target);
}

void MetadataDumper::AdvanceInEntries() {
  const auto directory = metadata_.GetInodes().lower_bound(inode_number_);
  if (directory == metadata_.GetInodes().end()) {
    phase_ = Phase::kFinished;
    return;
  }
  if (std::exchange(inode_number_, directory->first) != directory->first) name_.clear();
  const auto entry = directory->second.entries.upper_bound(name_);
  if (entry == directory->second.entries.end()) {
    ++inode_number_;
    name_.clear();
    return;
  }
  name_ = entry->first;
  output_.AddEntry(inode_number_, name_, entry->second);
}

void MetadataDumper::RecordChanges(std::string_view records) {
  while (const std::optional<RecordHeader> header = ConsumeStruct<RecordHeader>(records)) {
    RecordChange(*header, records.substr(0, header->body_bytes));
    records.remove_prefix(header->body_bytes);
  }
}

void MetadataDumper::RecordChange(const RecordHeader& header, std::string_view body) {
  using enum RecordType;
  if (header.type == kMapExtent && phase_ == Phase::kInodes && header.inode == inode_number_) {
    Extent extent = ConsumeStruct<Extent>(body).value_or(Extent());
    extent.volume_range.length = extent.GetFileRange().Intersect({0, file_offset_}).length;
    if (!extent.volume_range.empty()) output_.MapExtent(header.inode, extent);
    return;
  }
  bool has_passed = phase_ != Phase::kInodes || header.inode <= inode_number_;
  if (header.type == kAddEntry || header.type == kRemoveEntry) {
    const size_t name_offset = header.type == kAddEntry ? sizeof(InodeNumber) : 0;
    has_passed = HasPassedEntry(header.inode, body.substr(name_offset));
  }
  if (has_passed) output_.AddRecord(header.type, header.inode, body);
}

bool MetadataDumper::HasPassedEntry(InodeNumber directory, std::string_view name) const {
  if (phase_ != Phase::kEntries) return IsFinished();
  return directory < inode_number_ || (directory == inode_number_ && name <= name_);
}

}  // namespace cleat::cleatfs
