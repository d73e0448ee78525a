#include "cli/admin_session.h"

#include <random>

namespace cleat {

Result<std::unique_ptr<AdminSession>> AdminSession::Open(const std::filesystem::path& config_path) {
  CLEAT_ASSIGN_OR_RETURN(ClientConfig config, LoadClientConfig(config_path));
  config.io.polling = false;
  CLEAT_ASSIGN_OR_RETURN(auto thread, IoThread::Start("admin", config.io));
  auto session = std::make_unique<AdminSession>();
  session->thread_ = std::move(thread);
  session->thread_->RunAndWait(
      [&] { session->context_.emplace(session->thread_->GetRuntime(), config); });
  session->Run([](Context& context) { return context.revocations.WaitForFirstLists(); });
  return session;
}

AdminSession::~AdminSession() {
  thread_->RunAndWait([this] { context_.reset(); });
}

void AdminSession::AllowOtherCluster() {
  thread_->RunAndWait([this] { context_->revocations.GetClusterSelector().AllowOtherCluster(); });
}

ClusterSelector AdminSession::CopyClusterSelector() {
  return Run(
      [](Context& context) { return MakeCompletedTask(context.revocations.GetClusterSelector()); });
}

uint64_t GenerateRequestToken() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace cleat
