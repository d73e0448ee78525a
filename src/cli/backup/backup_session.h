#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <string>

#include "cli/command.h"
#include "client/client_thread.h"
#include "client/snapshot_requests.h"
#include "io/run_task.h"

namespace cleat::backup {

using FileHandle = std::unique_ptr<FILE, decltype(&fclose)>;
// Destroys its object on the I/O thread.
template <typename T>
using LoopPointer = std::unique_ptr<T, std::function<void(T*)>>;

// An export's or import's access to one volume. Its methods block, and are for the main thread,
// which also does the stream's I/O. It outlives the objects that it returns.
class BackupSession {
 public:
  static Result<BackupSession> Open(const GlobalOptions& global, std::string volume_name);

  const std::string& GetVolumeName() const { return volume_name_; }
  // Zero until a request has found the volume. No later one reaches another volume of that name.
  uint64_t GetVolumeId() const { return volume_id_; }
  void PinVolume(uint64_t volume_id) { volume_id_ = volume_id; }
  Result<proto::SnapshotList> FetchSnapshots();
  Result<LoopPointer<Volume>> OpenSnapshot(std::string_view name);
  // Fails with kNotFound if its name has gone to another snapshot.
  Result<LoopPointer<Volume>> OpenListedSnapshot(const proto::Snapshot& snapshot);
  Result<LoopPointer<Volume>> OpenAsImporter(const proto::ImportClaim& claim);
  void WaitForCloseReports() { client_->WaitForCloseReports(); }

  // `start` returns a Task, and runs on the I/O thread.
  auto Run(auto start) { return RunTaskAndWait(client_->GetIoThread(), std::move(start)); }

  template <typename Request, typename Response>
  Result<Response> Call(Method<Request, Response> method, const Request& request) {
    return Run([&] { return GetControllers().Call(method, request, kDefaultRequestTimeout); });
  }

  template <typename T>
  LoopPointer<T> Construct(auto&&... arguments) {
    return Adopt(
        CallAndWait(client_->GetIoThread(), [&] { return std::make_unique<T>(arguments...); }));
  }

 private:
  BackupSession(std::unique_ptr<ClientThread> client, std::string volume_name)
      : client_(std::move(client)), volume_name_(std::move(volume_name)) {}

  ControllerClient& GetControllers() { return client_->GetClient().GetControllers(); }
  Result<LoopPointer<Volume>> OpenVolume(const std::string& name, AccessMode mode,
                                         OpenCondition condition);

  template <typename T>
  LoopPointer<T> Adopt(std::unique_ptr<T> object) {
    return {object.release(), [&thread = client_->GetIoThread()](T* pointer) {
              thread.RunAndWait([pointer] { std::default_delete<T>()(pointer); });
            }};
  }

  std::unique_ptr<ClientThread> client_;
  std::string volume_name_;
  uint64_t volume_id_ = 0;
};

}  // namespace cleat::backup
