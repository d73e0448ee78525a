#pragma once

#include <memory>
#include <random>

#include "io/disk/copy_thread.h"
#include "io/io_thread.h"
#include "io/net/tcp_network.h"

namespace cleat {

// The only implementation of IoThread, with the additional access that Listener needs.
class UringThread final : public IoThread {
 public:
  UringThread(std::unique_ptr<EventLoop> loop,
              std::vector<std::unique_ptr<EventLoop>> network_loops,
              std::shared_ptr<TlsContext> tls, IoOptions options);
  ~UringThread() override;

  Runtime& GetRuntime() override { return runtime_; }
  void RunAndWait(Callback<> callback) override { loop_->RunAndWait(std::move(callback)); }
  Task<> WaitForDescriptor(int fd, short events) override { return PollOnce(*loop_, fd, events); }
  Status RetainFile(int fd) override { return loop_->RetainFile(fd); }
  Result<std::unique_ptr<Disk>> OpenDisk(const std::filesystem::path& directory) override;

  // Loop thread only. A server must not need a new thread when it takes over as a primary.
  Status StartConnector() { return network_->GetConnector().status(); }

  // These are thread-safe.
  const TransportLimits& GetLimits() const { return options_.limits; }
  TlsContext* GetTlsContext() const { return tls_.get(); }
  void PostSocket(EstablishedSocket socket);

 private:
  const IoOptions options_;
  const std::shared_ptr<TlsContext> tls_;  // Null in plaintext mode.
  const std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<TcpNetwork> network_;
  std::unique_ptr<CopyThreads> copy_threads_;  // Only for an emulated disk.
  std::mt19937_64 random_;
  Runtime runtime_;
};

}  // namespace cleat
