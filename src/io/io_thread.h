#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/tuning.h"
#include "io/disk.h"
#include "io/latency_changes.h"
#include "io/runtime.h"

namespace cleat {

// PEM files. They are read again when they change, so credentials rotate without a restart.
struct TlsFiles {
  std::filesystem::path authority;    // Trusted certificate authorities.
  std::filesystem::path certificate;  // This process's certificate chain.
  std::filesystem::path private_key;  // May be the same file as `certificate`.
};

// Limits for each thread. A Listener applies the handshake limits of its first thread.
struct TransportLimits {
  size_t max_inbound_connections = kMaxInboundConnections;
  size_t max_pending_handshakes = kMaxPendingHandshakes;
  Duration handshake_timeout = kHandshakeTimeout;
  Duration send_timeout = kSendTimeout;
  uint64_t max_channel_queue_bytes = kMaxChannelQueueBytes;      // For each channel.
  uint64_t max_inbound_queue_bytes = 2 * kMaxChannelQueueBytes;  // For all inbound channels.
  uint64_t max_receive_bytes = kMaxChannelQueueBytes;            // For partly received bulk frames.
  // While a bulk frame waits for that memory, each sender must deliver 512 KiB in this interval.
  Duration receive_progress_interval = kReceiveProgressInterval;
  // The messages that one network thread has received and its home loop has not handled.
  uint64_t max_undelivered_bytes = kMaxQueueBytes;
  bool is_server = false;  // Its outbound handshakes do not queue behind those of clients.
};

struct IoOptions {
  std::optional<TlsFiles> tls;  // Plaintext if absent.
  // Injected, independently for each operation: this much plus 0.5 us per KiB for each disk I/O,
  // and this much for each message sent. Zero injects nothing. Injection only adds latency: set it
  // to model other hardware in an experiment (journal/event-loop-waiting.md has its accuracy).
  Duration disk_latency{};
  Duration network_latency{};
  // A change of the disk latency needs a `disk_latency` above zero.
  std::shared_ptr<LatencyChanges> latency_changes = std::make_shared<LatencyChanges>();
  // Injected on top, for each disk write of 512 KiB or more: to measure head-of-line blocking.
  Duration bulk_write_latency{};
  // Whether the loop may spin instead of sleeping, which trades CPU for latency. Set it to false
  // for threads off the data path. An idle loop never spins.
  bool polling = true;
  // How long it spins after it last sent or received a payload (journal/event-loop-waiting.md).
  Duration poll_time = kPollingDuration;
  // Whether disk transfers start on the loop's thread where the file system allows it, which saves
  // a worker thread's wake-up for each (journal/disk-submission.md). It is off because a device
  // that stops under load can still block that thread: set it only for a thread on the data path.
  bool submits_directly = false;
  // Threads that take over bulk transfers, and all connections while the loop is saturated.
  uint32_t network_thread_count = 0;
  TransportLimits limits;
};

// A thread that runs an io_uring event loop: the production Runtime and Disk.
class IoThread {
 public:
  // Fails with a message that names the cause if io_uring or a TLS file is unusable.
  static Result<std::unique_ptr<IoThread>> Start(const std::string& name, const IoOptions& options);

  // Stops the loop and waits for I/O in progress. Pending callbacks are destroyed, not run.
  // Objects that use the runtime must first be destroyed through RunAndWait.
  virtual ~IoThread() = default;

  // Of its members, only Executor::Post may be used from other threads.
  virtual Runtime& GetRuntime() = 0;
  // Runs `callback` on the loop and blocks until it returns. Not from the loop's own thread.
  virtual void RunAndWait(Callback<> callback) = 0;
  // Loop thread only. Completes when `fd` has one of the poll(2) `events`, an error or a hang-up.
  // Destroying the Task cancels the wait. Several waits on one descriptor are allowed.
  virtual Task<> WaitForDescriptor(int fd, short events) = 0;
  // Loop thread only, and at most once. Keeps the open file of `fd`, and so its flock(2) lock,
  // until this thread's last disk operation has ended. A killed process closes its descriptors
  // earlier.
  virtual Status RetainFile(int fd) = 0;
  // Loop thread only. Creates `directory`, private to its owner, if it is absent.
  virtual Result<std::unique_ptr<Disk>> OpenDisk(const std::filesystem::path& directory) = 0;
};

// Accepts connections on one address, and passes each to the thread that its Endpoint names.
class Listener {
 public:
  // Port 0 selects a free port. `threads` must outlive the listener. Create and destroy it outside
  // those threads.
  static Result<std::unique_ptr<Listener>> Start(const std::string& address,
                                                 std::span<IoThread* const> threads);
  virtual ~Listener() = default;

  virtual uint16_t GetPort() const = 0;
};

}  // namespace cleat
