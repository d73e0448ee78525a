#include "cli/daemon/summary_file.h"

#include <fmt/ranges.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <set>

#include "base/files.h"
#include "base/thread.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxSummaryFileBytes = 64 * kMiB;
constexpr Duration kSummaryLoadTimeout = 5s;
constexpr Duration kSummarySaveRetryDelay = 1s;

struct SummaryFileState {
  std::mutex mutex;
  std::condition_variable changed;
  std::optional<std::string> loaded_contents;
  std::optional<std::string> unsaved_contents;
};

[[noreturn]] void ServeSummaryFile(const std::filesystem::path& path, SummaryFileState& state) {
#if !__has_feature(thread_sanitizer)  // It takes equal descriptor numbers for one file.
  unshare(CLONE_FILES);
#endif
  const Result<std::string> loaded = ReadWholeFile(path, kMaxSummaryFileBytes);
  if (!loaded.ok() && FileExists(path)) spdlog::warn("state_directory: {}", loaded.status());
  std::unique_lock lock(state.mutex);
  state.loaded_contents = loaded.ok() ? *loaded : std::string();
  state.changed.notify_all();
  for (bool has_failed = false;;) {
    while (!state.unsaved_contents) state.changed.wait(lock);
    const std::string contents = *std::exchange(state.unsaved_contents, {});
    lock.unlock();
    Status status = CreatePrivateDirectory(path.parent_path());
    if (status.ok()) status = WriteWholeFile(path, contents);
    if (!std::exchange(has_failed, !status.ok()) && has_failed) {
      spdlog::warn(
          "state_directory: {}; a metadata restore after a restart will lack this controller's "
          "summaries",
          status);
    }
    if (has_failed) std::this_thread::sleep_for(kSummarySaveRetryDelay);
    lock.lock();
    if (has_failed && !state.unsaved_contents) state.unsaved_contents = contents;
  }
}

}  // namespace

SummaryStorage OpenSummaryFile(const ControllerConfig& config) {
  const auto state = std::make_shared<SummaryFileState>();
  auto thread = StartThread([state, path = config.state_directory / "cluster-summaries"] {
    ServeSummaryFile(path, *state);
  });
  if (!thread.ok()) {
    spdlog::warn("state_directory is not used: {}", thread.status());
    return {};
  }
  thread->detach();
  std::unique_lock lock(state->mutex);
  if (!state->changed.wait_for(lock, kSummaryLoadTimeout,
                               [&] { return state->loaded_contents.has_value(); })) {
    spdlog::warn("state_directory is not used: it has not answered for {}s",
                 kSummaryLoadTimeout / 1s);
    return {};
  }
  const std::set addresses(config.etcd.addresses.begin(), config.etcd.addresses.end());
  return {.store_name = fmt::format("{} at {}", config.etcd.prefix, fmt::join(addresses, ",")),
          .initial_contents = *std::move(state->loaded_contents),
          .save_contents = [state](std::string contents) {
            const std::scoped_lock save_lock(state->mutex);
            state->unsaved_contents = std::move(contents);
            state->changed.notify_all();
          }};
}

}  // namespace cleat
