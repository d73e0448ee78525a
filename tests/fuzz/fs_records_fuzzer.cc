// Applies arbitrary journal records. Whatever is accepted must survive a metadata dump.

#include "fs/free_space.h"
#include "fs/metadata_dumper.h"

namespace cleat::cleatfs {
namespace {

// Most random records name no inode, so they are applied to a small tree.
Metadata MakeMetadata() {
  Transaction transaction;
  transaction.PutInode(kRootInode, {.mode = S_IFDIR});
  transaction.PutInode(2, {.mode = S_IFDIR});
  transaction.PutInode(3, {.mode = S_IFREG});
  transaction.AddEntry(kRootInode, "d", 2);
  transaction.AddEntry(2, "f", 3);
  transaction.MapExtent(3, {0, {kMiB, kMiB}});
  Metadata metadata;
  CLEAT_CHECK(metadata.ApplyRecords(transaction.GetBytes()).ok());
  return metadata;
}

void ApplyAndCopy(std::string_view records) {
  Metadata metadata = MakeMetadata();
  std::ignore = metadata.ApplyRecords(records);
  Metadata copy;
  MetadataDumper dumper(metadata);
  dumper.AdvanceCursor(UINT64_MAX);
  CLEAT_CHECK(dumper.GetOutputBytes() == metadata.GetDumpBytes());
  CLEAT_CHECK(copy.ApplyRecords(dumper.TakeOutput().GetBytes()).ok());
  CLEAT_CHECK(copy.GetAllocatedBytes() == metadata.GetAllocatedBytes());
  CLEAT_CHECK(copy.CheckTree().ok() == metadata.CheckTree().ok());
  CLEAT_CHECK(FreeSpace::Compute(copy, kMiB, kTiB).ok() ==
              FreeSpace::Compute(metadata, kMiB, kTiB).ok());
}

}  // namespace
}  // namespace cleat::cleatfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cleat::cleatfs::ApplyAndCopy({reinterpret_cast<const char*>(data), size});
  return 0;
}
