#include "client/client_thread.h"

#include <absl/strings/escaping.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cerrno>

#include "io/run_task.h"

namespace cleat {
namespace {

std::string DescribeOwnProcess() {
  utsname system{};
  CLEAT_CHECK(uname(&system) == 0);
  // Protocol Buffers cannot carry a string that is not UTF-8.
  return absl::CHexEscape(fmt::format("process {} ({}) on host {}", getpid(),
                                      program_invocation_short_name, &system.nodename[0]));
}

}  // namespace

Result<std::unique_ptr<ClientThread>> ClientThread::Start(const ClientConfig& config) {
  CLEAT_ASSIGN_OR_RETURN(auto thread, IoThread::Start("cleat-client", config.io));
  return std::make_unique<ClientThread>(std::move(thread), config);
}

ClientThread::ClientThread(std::unique_ptr<IoThread> thread, const ClientConfig& config)
    : thread_(std::move(thread)) {
  thread_->RunAndWait([&] {
    client_ = std::make_unique<Client>(thread_->GetRuntime(), config.controllers,
                                       DescribeOwnProcess(), config.cluster_id);
  });
}

void ClientThread::WaitForCloseReports() {
  RunTaskAndWait(*thread_, [this] { return client_->WaitForCloseReports(); });
}

ClientThread::~ClientThread() {
  WaitForCloseReports();
  thread_->RunAndWait([this] { client_.reset(); });
}

Result<std::unique_ptr<Volume>> ClientThread::OpenVolume(const std::string& name, AccessMode mode,
                                                         Duration timeout,
                                                         OpenCondition condition) {
  return RunTaskAndWait(*thread_,
                        [&] { return client_->OpenVolume(name, mode, timeout, condition); });
}

}  // namespace cleat
