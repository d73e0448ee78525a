// The file systems of several volumes share the reserve of full disks (K1076).

#include "fs/maintenance.h"
#include "fs/writer.h"
#include "simulation/scenarios/scenario_test.h"

namespace cleat {
namespace {

using cleatfs::Errno;
using cleatfs::InodeNumber;
using cleatfs::kRootInode;

// One volume's file system, with a file to fill the disks and another to delete.
class FileSystemClient {
 public:
  FileSystemClient(Cluster& cluster, Node& node)
      : clock_(node.process->GetRuntime().clock),
        client_(node.process->GetRuntime(), cluster.GetControllerAddresses(), node.GetName(),
                cluster.GetClusterId()) {}

  Task<Status> FormatAndOpen(std::string name) {
    CLEAT_CO_ASSIGN_OR_RETURN(volume_, co_await client_.OpenVolume(name, AccessMode::kWriter));
    CLEAT_CO_RETURN_IF_ERROR(co_await cleatfs::FormatVolume(*volume_, {}));
    CLEAT_CO_ASSIGN_OR_RETURN(writer_, co_await cleatfs::Writer::Open(*volume_, clock_));
    for (const char* file_name : {"old", "new"}) {
      file_ = writer_->GetMetadata().GetNextInodeNumber();
      const cleatfs::NewInode inode{.mode = S_IFREG};
      const cleatfs::EntryName entry{kRootInode, file_name};
      CLEAT_CHECK(co_await writer_->Create(entry, inode) == 0);
      CLEAT_CHECK(co_await writer_->Write(file_, 0, data_) == 0);
    }
    co_return co_await writer_->SyncAll();
  }

  // Appends until that fails, and waits for the accepted writes. Returns the error.
  Task<Errno> FillDisks() {
    Errno error = 0;
    for (uint64_t offset = kMiB; error == 0; offset += kMiB) {
      error = co_await writer_->Write(file_, offset, data_);
    }
    CLEAT_CHECK(co_await writer_->Sync(file_) == 0);
    co_return error;
  }

  Task<Status> DeleteOldFile() {
    const cleatfs::EntryName entry{kRootInode, "old"};
    CLEAT_CHECK(co_await writer_->Remove(entry, /*is_directory=*/false) == 0);
    co_return co_await writer_->SyncAll();
  }

 private:
  const Buffer data_ = Buffer::CopyFrom(std::string(kMiB, 'a'));
  Clock& clock_;
  Client client_;
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<cleatfs::Writer> writer_;
  InodeNumber file_ = 0;
};

class SharedReserveTest : public ScenarioTest {
 protected:
  void OpenFileSystems(size_t count) {
    StartCluster({.store = {.log_bytes = 16 * kMiB, .cache_bytes = kMiB}}, /*cell_count=*/1);
    for (size_t index = 0; index < count; ++index) {
      const std::string name = fmt::format("files-{}", index);
      const VolumeId id = *cluster->RunTask(GetAdministrator().CreateVolume(name, kChunkBytes));
      Node& node = cluster->AddClientNode();
      node.process =
          &node.machine.StartProcess({.identity = {.role = Role::kWriter, .volume = id}});
      clients_.push_back(&node.process->Emplace<FileSystemClient>(*cluster, node));
      ASSERT_TRUE(IsOk(cluster->RunTask(clients_.back()->FormatAndOpen(name))));
    }
    simulation.RunFor(2s);
  }

  // The last answer to each client has shown ample space.
  void SetFreeBytes(const std::vector<Node*>& nodes, uint64_t free_bytes) {
    for (Node* node : nodes) {
      SimulatedDrive& drive = node->machine.GetDrive();
      drive.GetOptions().capacity_bytes = drive.GetUsedBytes() + free_bytes;
    }
    simulation.RunFor(1s);
  }

  void FillDisksAndDeleteFiles() {
    std::vector<Task<Errno>> fills;
    fills.reserve(clients_.size());
    for (FileSystemClient* client : clients_) fills.push_back(client->FillDisks());
    ASSERT_TRUE(
        cluster->RunUntil([&] { return std::ranges::all_of(fills, &Task<Errno>::IsDone); }, 30s))
        << "accepted writes wait for space";
    for (Task<Errno>& fill : fills) EXPECT_EQ(fill.TakeResult(), ENOSPC);
    for (FileSystemClient* client : clients_) {
      EXPECT_TRUE(IsOk(cluster->RunTask(client->DeleteOldFile(), 10s)));
    }
  }

 private:
  std::vector<FileSystemClient*> clients_;
};

TEST_F(SharedReserveTest, WritesFailAndDeletionsSucceedAsDisksFillUp) {
  OpenFileSystems(10);
  SetFreeBytes(FindMembers(), 200 * kMiB);
  FillDisksAndDeleteFiles();
}

TEST_F(SharedReserveTest, IdleFileSystemsAcceptLittleOnDisksThatHaveFilledUp) {
  OpenFileSystems(10);
  SetFreeBytes(FindMembers(), 14 * kMiB);
  FillDisksAndDeleteFiles();
}

TEST_F(SharedReserveTest, PrimaryWithSpaceReportsTheLimitOfItsBackups) {
  OpenFileSystems(10);
  SetFreeBytes(FindBackups(), 200 * kMiB);
  FillDisksAndDeleteFiles();
}

// K1076, which ../open_bugs.txt runs as an expected failure.
TEST_F(SharedReserveTest, DISABLED_ReserveHoldsOneWriteOfEachFileSystem) {
  OpenFileSystems(40);
  SetFreeBytes(FindMembers(), 14 * kMiB);
  FillDisksAndDeleteFiles();
}

}  // namespace
}  // namespace cleat
