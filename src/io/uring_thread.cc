#include "io/uring_thread.h"

#include "base/cores.h"
#include "base/tuning.h"
#include "io/disk/emulated_disk.h"
#include "io/disk/uring_disk.h"
#include "io/run_task.h"

namespace cleat {
namespace {

Duration GetPollTime(const IoOptions& options) {
  return options.polling && HasCoresForSpinning() ? options.poll_time : 0ns;
}

std::mt19937_64 CreateRandomGenerator() {
  std::random_device device;
  std::seed_seq seed = {device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

Result<std::unique_ptr<IoThread>> IoThread::Start(const std::string& name,
                                                  const IoOptions& options) {
  std::shared_ptr<TlsContext> tls;
  if (options.tls) {
    CLEAT_ASSIGN_OR_RETURN(tls, TlsContext::Load(*options.tls));
  }
  const Duration poll_time = GetPollTime(options);
  CLEAT_ASSIGN_OR_RETURN(auto loop, EventLoop::Start(name, poll_time));
  std::vector<std::unique_ptr<EventLoop>> network_loops(options.network_thread_count);
  for (size_t index = 0; index < network_loops.size(); ++index) {
    CLEAT_ASSIGN_OR_RETURN(network_loops[index],
                           EventLoop::Start(fmt::format("{}-net-{}", name, index),
                                            std::min(poll_time, kNetworkThreadPollTime)));
  }
  auto thread = std::make_unique<UringThread>(std::move(loop), std::move(network_loops),
                                              std::move(tls), options);
  if (options.limits.is_server) {
    CLEAT_RETURN_IF_ERROR(CallAndWait(*thread, [&] { return thread->StartConnector(); }));
  }
  return std::unique_ptr<IoThread>(std::move(thread));
}

UringThread::UringThread(std::unique_ptr<EventLoop> loop,
                         std::vector<std::unique_ptr<EventLoop>> network_loops,
                         std::shared_ptr<TlsContext> tls, IoOptions options)
    : options_(std::move(options)),
      tls_(std::move(tls)),
      loop_(std::move(loop)),
      network_(
          std::make_unique<TcpNetwork>(*loop_, std::move(network_loops), tls_.get(), options_)),
      random_(CreateRandomGenerator()),
      runtime_{*loop_, *loop_, *network_, random_} {}

UringThread::~UringThread() {
  loop_->Stop([this] {
    network_.reset();
    copy_threads_.reset();
  });
}

Result<std::unique_ptr<Disk>> UringThread::OpenDisk(const std::filesystem::path& directory) {
  const bool copies_directly = options_.submits_directly && IsOnTmpfs(directory);
  if (options_.disk_latency == 0ns && options_.bulk_write_latency == 0ns && !copies_directly) {
    return OpenUringDisk(*loop_, directory, options_.submits_directly);
  }
  if (!copy_threads_) {
    CLEAT_ASSIGN_OR_RETURN(copy_threads_,
                           CopyThreads::Start(*loop_, /*polling=*/GetPollTime(options_) > 0ns));
  }
  return OpenEmulatedDisk(*loop_, *copy_threads_, directory,
                          {.base = options_.disk_latency,
                           .bulk_write = options_.bulk_write_latency,
                           .changes = options_.latency_changes},
                          options_.submits_directly);
}

void UringThread::PostSocket(EstablishedSocket socket) {
  loop_->Post(
      [this, socket = std::move(socket)]() mutable { network_->AdoptSocket(std::move(socket)); });
}

}  // namespace cleat
