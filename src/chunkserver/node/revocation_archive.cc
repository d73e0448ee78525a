#include "chunkserver/node/revocation_archive.h"

#include <spdlog/spdlog.h>

#include "base/tuning.h"
#include "chunkserver/node/checked_file.h"
#include "rpc/heartbeat_methods.h"

namespace cleat {
namespace {

constexpr size_t kRevocationFileCount = 2;

std::string GetRevocationFileName(size_t index) {
  return fmt::format("{}{}", kRevocationArchiveFileName, index == 0 ? "" : ".copy");
}

}  // namespace

RevocationArchive::RevocationArchive(NodeContext& context) : context_(context) {
  ServeRevocations(context.rpc, kGetNodeRevocations);
}

Task<> RevocationArchive::Load() {
  saved_count_ = SIZE_MAX;
  for (size_t index = 0; index < kRevocationFileCount; ++index) {
    const Result<std::string> contents =
        co_await ReadCheckedFile(context_.disk, GetRevocationFileName(index));
    if (!contents.ok() && contents.status().code() != StatusCode::kNotFound) {
      spdlog::warn("a copy of the revocation list will be replaced: {}", contents.status());
    }
    std::vector<uint64_t> ids;
    std::string_view bytes = contents.ok() ? *contents : std::string_view();
    while (const std::optional<uint64_t> id = ConsumeStruct<uint64_t>(bytes)) ids.push_back(*id);
    context_.rpc.AddRevocations(ids);
    if (ids.size() < saved_count_) {
      saved_count_ = ids.size();
      next_file_index_ = index;
    }
  }
  poller_.emplace(context_.runtime.clock, context_.rpc, context_.controllers.GetChannels());
  first_polls_end_time_ = context_.runtime.clock.Now() + kFirstRevocationsTimeout;
  // Every cluster admits a disk that has none yet.
  context_.controllers.SetControllerCheck([this](size_t index, Duration timeout) {
    return context_.identity.cluster_id() == 0 ? CheckController(index, timeout)
                                               : MakeCompletedTask(Status());
  });
}

Task<Status> RevocationArchive::CheckController(size_t index, Duration timeout) {
  const Status status = co_await poller_->CheckController(index, timeout);
  if (status.ok() || !poller_->GetClusterSelector().ServesUnconfirmedVolumes(index) ||
      context_.runtime.clock.Now() < first_polls_end_time_) {
    co_return status;
  }
  // `cleat node replace-disk` names the cluster as well as a majority of the controllers does.
  proto::DiskIdentity identity;
  identity.set_node_name(context_.options.name);
  const auto response = co_await context_.rpc.Call(context_.controllers.GetChannels()[index],
                                                   kCheckDiskReplacement, {identity}, timeout);
  co_return response.ok() ? Status() : status;
}

Task<> RevocationArchive::Scrub() {
  for (size_t index = 0; index < kRevocationFileCount && saved_count_ != 0; ++index) {
    if (!co_await IsCheckedFileLost(context_.disk, GetRevocationFileName(index)) ||
        saver_.IsRunning())
      continue;
    next_file_index_ = index;
    saved_count_ = 0;
  }
}

void RevocationArchive::SaveIfChanged() {
  if (saved_count_ < context_.rpc.GetRevocations().GetIds().size() && !saver_.IsRunning()) {
    saver_ = Save();
  }
}

Task<> RevocationArchive::Save() {
  std::string contents;
  for (const uint64_t id : context_.rpc.GetRevocations().GetIds()) contents.append(ViewBytes(id));
  for (size_t count = 0; count < kRevocationFileCount; ++count) {
    const Status status = co_await OverwriteCheckedFile(
        context_.disk, GetRevocationFileName(next_file_index_), contents);
    if (!status.ok()) {
      spdlog::warn("saving the revocation list: {}", status);
      co_return co_await Sleep(context_.runtime.clock, kRevocationSaveRetryDelay);
    }
    next_file_index_ = (next_file_index_ + 1) % kRevocationFileCount;
  }
  saved_count_ = contents.size() / sizeof(uint64_t);
}

}  // namespace cleat
