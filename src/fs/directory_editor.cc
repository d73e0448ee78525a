#include "fs/directory_editor.h"

namespace cleat::cleatfs {
namespace {

// More than any change of names needs.
constexpr uint64_t kMinMetadataSpaceForReplacedInodes = 8 * kKiB;

}  // namespace

Task<Errno> DirectoryEditor::AdmitChange() {
  co_await journal_.WaitForCapacity();
  if (!journal_.HasMetadataSpace(kMinMetadataSpaceForReplacedInodes))
    inodes_.DeleteInodesKeptForReaders();
  co_return queue_.GetFailure().ok() ? 0 : EIO;
}

Errno DirectoryEditor::CheckDirectory(const EntryName& entry) const {
  const Inode* directory = metadata_.FindInode(entry.directory);
  if (directory == nullptr || metadata_.IsOrphan(entry.directory)) return ENOENT;
  if (!directory->IsDirectory()) return ENOTDIR;
  if (entry.name.size() > kMaxNameBytes) return ENAMETOOLONG;
  return IsValidName(entry.name) ? 0 : EINVAL;
}

Errno DirectoryEditor::CheckNewEntry(const EntryName& entry, uint64_t extra_record_bytes) const {
  if (const Errno error = CheckDirectory(entry)) return error;
  if (metadata_.GetInode(entry.directory).FindEntry(entry.name) != 0) return EEXIST;
  const uint64_t record_bytes = kEntryRecordBytes + entry.name.size() + extra_record_bytes;
  return journal_.HasMetadataSpace(record_bytes) ? 0 : ENOSPC;
}

Errno DirectoryEditor::CheckRemovable(InodeNumber number, bool is_directory) const {
  const Inode& inode = metadata_.GetInode(number);
  if (inode.IsDirectory() != is_directory) return is_directory ? ENOTDIR : EISDIR;
  return inode.entries.empty() ? 0 : ENOTEMPTY;
}

bool DirectoryEditor::IsWithinDirectory(InodeNumber directory, InodeNumber ancestor) const {
  while (directory != ancestor && directory != kRootInode)
    directory = metadata_.GetInode(directory).parent;
  return directory == ancestor;
}

void DirectoryEditor::TouchInode(Transaction& transaction, InodeNumber number,
                                 bool is_modified) const {
  Attributes attributes = metadata_.GetInode(number).attributes;
  attributes.change_time_ns = GetWallTimeNs();
  if (is_modified) attributes.modification_time_ns = attributes.change_time_ns;
  transaction.PutInode(number, attributes);
}

Task<Errno> DirectoryEditor::Create(EntryName entry, NewInode inode) {
  if (const Errno error = co_await AdmitChange()) co_return error;
  if (!IsSupportedFileType(inode.mode)) co_return EPERM;
  if (const Errno error = CheckNewEntry(entry, kInodeRecordBytes + inode.symlink_target.size())) {
    co_return error;
  }
  if (const Attributes& parent = metadata_.GetInode(entry.directory).attributes;
      parent.mode & S_ISGID) {
    inode.gid = parent.gid;
    if (S_ISDIR(inode.mode)) inode.mode |= S_ISGID;
  }
  const int64_t now_ns = GetWallTimeNs();
  const InodeNumber number = metadata_.GetNextInodeNumber();
  Transaction transaction;
  transaction.PutInode(number,
                       {.size_bytes = inode.symlink_target.size(),
                        .access_time_ns = now_ns,
                        .modification_time_ns = now_ns,
                        .change_time_ns = now_ns,
                        .mode = inode.mode,
                        .uid = inode.uid,
                        .gid = inode.gid},
                       inode.symlink_target);
  transaction.AddEntry(entry.directory, entry.name, number);
  TouchInode(transaction, entry.directory, /*is_modified=*/true);
  inodes_.Commit(transaction, {entry.directory, number});
  co_return 0;
}

Task<Errno> DirectoryEditor::Link(EntryName entry, InodeNumber number) {
  if (const Errno error = co_await AdmitChange()) co_return error;
  if (const Errno error = CheckNewEntry(entry, 0)) co_return error;
  const Inode* inode = metadata_.FindInode(number);
  if (inode == nullptr || metadata_.IsOrphan(number)) co_return ENOENT;
  if (inode->IsDirectory()) co_return EPERM;
  Transaction transaction;
  transaction.AddEntry(entry.directory, entry.name, number);
  TouchInode(transaction, entry.directory, /*is_modified=*/true);
  TouchInode(transaction, number, /*is_modified=*/false);
  inodes_.Commit(transaction, {entry.directory, number});
  co_return 0;
}

Task<Errno> DirectoryEditor::Remove(EntryName entry, bool is_directory) {
  if (const Errno error = co_await AdmitChange()) co_return error;
  if (const Errno error = CheckDirectory(entry)) co_return error;
  const InodeNumber number = metadata_.GetInode(entry.directory).FindEntry(entry.name);
  if (number == 0) co_return ENOENT;
  if (const Errno error = CheckRemovable(number, is_directory)) co_return error;
  Transaction transaction;
  transaction.RemoveEntry(entry.directory, entry.name);
  TouchInode(transaction, entry.directory, /*is_modified=*/true);
  TouchInode(transaction, number, /*is_modified=*/false);
  inodes_.Commit(transaction, {entry.directory, number});
  inodes_.DeleteIfUnused(number);
  co_return 0;
}

Task<Errno> DirectoryEditor::Rename(EntryName source, EntryName target, bool may_replace) {
  if (const Errno error = co_await AdmitChange()) co_return error;
  if (const Errno error = CheckDirectory(source)) co_return error;
  if (const Errno error = CheckDirectory(target)) co_return error;
  const InodeNumber number = metadata_.GetInode(source.directory).FindEntry(source.name);
  const InodeNumber replaced = metadata_.GetInode(target.directory).FindEntry(target.name);
  if (number == 0) co_return ENOENT;
  if (replaced != 0 && !may_replace) co_return EEXIST;
  if (replaced == number) co_return 0;
  if (IsWithinDirectory(target.directory, number)) co_return EINVAL;

  Transaction transaction;
  if (replaced != 0) {
    if (const Errno error = CheckRemovable(replaced, metadata_.GetInode(number).IsDirectory())) {
      co_return error;
    }
    transaction.RemoveEntry(target.directory, target.name);
    TouchInode(transaction, replaced, /*is_modified=*/false);
  } else if (target.name.size() > source.name.size() &&
             !journal_.HasMetadataSpace(target.name.size() - source.name.size())) {
    co_return ENOSPC;
  }
  transaction.RemoveEntry(source.directory, source.name);
  transaction.AddEntry(target.directory, target.name, number);
  TouchInode(transaction, source.directory, /*is_modified=*/true);
  TouchInode(transaction, target.directory, /*is_modified=*/true);
  TouchInode(transaction, number, /*is_modified=*/false);
  inodes_.Commit(transaction, {source.directory, target.directory, number});
  if (replaced != 0) inodes_.RetainReplacedInode(replaced);
  co_return 0;
}

}  // namespace cleat::cleatfs
