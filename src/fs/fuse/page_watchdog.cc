#include "fs/fuse/page_watchdog.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <atomic>
#include <map>
#include <set>

#include "base/synchronization.h"
#include "base/task_group.h"
#include "base/thread.h"
#include "fs/fuse/kernel_notifier.h"
#include "io/io_thread.h"
#include "io/run_task.h"

namespace cleat::cleatfs {
namespace {

// Pages are also dropped once this many have been loaded, so that a drop takes less than that.
constexpr uint64_t kMaxLoadedBytes = 64 * kMiB;
// A notification that runs for this long is probably waiting for a locked page.
constexpr Duration kBlockedNotificationTime = 1ms;
// A negative offset.
constexpr ByteRange kOnlyAttributes = {UINT64_MAX, 0};
// Lets the calls that have already checked an inode's attributes read its size.
constexpr Duration kSizeRaiseDelay = 50ms;
constexpr uint64_t kPartCount = 16;
// Each range takes a thread. Beyond this many, a new one is merged with its inode's last.
constexpr size_t kMaxRangeCount = 32;
// The kernel reads a request only into a buffer that holds the largest write, and its headers.
constexpr size_t kMaxRequestPageCount = 257;

enum class NotificationState : uint8_t { kStarting, kRunning, kDone };

// Fails only if the kernel has dropped the inode or the connection.
void SendInvalidation(InodeNumber inode, ByteRange range) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out body;
  } message = {{.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_INODE},
               {inode, static_cast<int64_t>(range.offset), static_cast<int64_t>(range.length)}};
  std::ignore = write(kWatchdogDeviceFd, &message, sizeof(message));
}

class PageWatchdog {
 public:
  explicit PageWatchdog(IoThread& thread) : thread_(thread) {}

  Task<> Run() {
    while (ReceiveMessages()) co_await thread_.WaitForDescriptor(kWatchdogSocketFd, POLLIN);
    RevokeOpenFiles();
    const Task<> refusals = RefuseRequests();
    while (notification_count_ > 0) co_await notification_finished_.Wait();
  }

 private:
  // Returns false once the mount has closed the socket.
  bool ReceiveMessages() {
    WatchdogMessage message;
    ssize_t result = 0;
    while ((result = recv(kWatchdogSocketFd, &message, sizeof(message), MSG_DONTWAIT)) > 0) {
      HandleMessage(message);
    }
    return result < 0 && errno == EAGAIN;
  }

  void HandleMessage(const WatchdogMessage& message) {
    using enum WatchdogMessage::Kind;
    switch (message.kind) {
      case kOpen:
        open_inodes_.insert(message.inode);
        break;
      case kRelease:
        open_inodes_.erase(message.inode);
        page_ranges_.erase(message.inode);
        break;
      case kPages:
      case kPagesToEnd:
        if (loaded_bytes_ >= kMaxLoadedBytes) DropAllPages();
        loaded_bytes_ += message.range.length;
        AddPageRange(message.inode,
                     message.kind == kPages ? message.range : ByteRange{0, message.range.end()});
        [[fallthrough]];
      case kLease:
        ScheduleDrop(message.lease_expiry_time);
        break;
      case kDrop:
        drops_.Add(DropPagesAndReply(message.inode, message.range));
        break;
      case kFailure:
        RevokeOpenFiles();
        break;
    }
  }

  // A notification cannot be killed while it waits for a locked page, and keeps the connection
  // open. So it should cover no page whose read a paused mount has yet to receive.
  void AddPageRange(InodeNumber inode, ByteRange range) {
    std::vector<ByteRange>& ranges = page_ranges_[inode];
    auto other = std::ranges::find_if(ranges, [range](ByteRange candidate) {
      return candidate.offset <= range.end() && range.offset <= candidate.end();
    });
    if (other == ranges.end()) {
      if (ranges.empty() || range_count_++ < kMaxRangeCount) return ranges.push_back(range);
      --other;
    }
    *other = ByteRange::FromBounds(std::min(other->offset, range.offset),
                                   std::max(other->end(), range.end()));
  }

  void ScheduleDrop(Instant lease_expiry_time) {
    const Duration delay = lease_expiry_time - kMinLeaseForPages - clock_.Now();
    if (delay < kMinPageLifetime && lease_timer_.IsPending()) return;
    lease_timer_.Start(std::max(delay, kMinPageLifetime), [this] { DropAllPages(); });
  }

  // Makes each read of them a request. The kernel ends some reads at its own size without one.
  void RevokeOpenFiles() {
    DropAllPages();
    if (!open_inodes_.empty()) drops_.Add(RaiseSizes(std::exchange(open_inodes_, {})));
  }

  // A call that has found its attributes valid would return the false size, so they expire first.
  Task<> RaiseSizes(std::set<InodeNumber> inodes) {
    ++notification_count_;
    for (const InodeNumber inode : inodes) SendInvalidation(inode, kOnlyAttributes);
    co_await Sleep(clock_, kSizeRaiseDelay);
    for (const InodeNumber inode : inodes) {
      SendSizeNotification(kWatchdogDeviceFd, inode, 2 * kMaxFileBytes);
    }
    --notification_count_;
    notification_finished_.NotifyAll();
  }

  Task<> DropPagesAndReply(InodeNumber inode, ByteRange range) {
    co_await DropPages(inode, range);
    send(kWatchdogSocketFd, "", 1, MSG_NOSIGNAL);  // Fails only if the mount has ended.
  }

  void DropAllPages() {
    loaded_bytes_ = 0;
    range_count_ = 0;
    for (const auto& [inode, ranges] : std::exchange(page_ranges_, {})) {
      for (const ByteRange& range : ranges) {
        drops_.Add(DropPages(inode, {range.offset, AlignUp(range.length, page_bytes_)}));
      }
    }
  }

  // The kernel goes through `range` in order, and waits for each locked page. A page stays locked
  // until the mount answers its read, so the parts of a blocked range are dropped concurrently.
  Task<> DropPages(InodeNumber inode, ByteRange range) {
    ++notification_count_;
    std::atomic<NotificationState> state = NotificationState::kStarting;
    Task<> completion;
    const auto start_thread = [&] {
      Promise<> finished;
      completion = finished.GetTask();
      return StartThread([&, finished = std::move(finished)]() mutable {
        state = NotificationState::kRunning;
        SendInvalidation(inode, range);
        state = NotificationState::kDone;
        thread_.GetRuntime().executor.Post([finished = std::move(finished)] { finished.Set(); });
      });
    };
    Result<std::thread> notifier = start_thread();
    for (; !notifier.ok(); notifier = start_thread()) co_await Sleep(clock_, kMinPageLifetime);

    for (bool was_running = false; !was_running && !completion.IsDone();) {
      was_running = state != NotificationState::kStarting;
      co_await WaitWithTimeout(clock_, completion, kBlockedNotificationTime);
    }
    if (state == NotificationState::kRunning && range.length > page_bytes_) {
      const uint64_t part_bytes = AlignUp(range.length / kPartCount, page_bytes_);
      for (uint64_t offset = range.offset; offset < range.end(); offset += part_bytes) {
        drops_.Add(DropPages(inode, range.Intersect({offset, part_bytes})));
      }
    }
    co_await completion;
    notifier->join();
    --notification_count_;
    notification_finished_.NotifyAll();
  }

  // Unlocks the pages that wait for requests which the mount never received. The kernel has failed
  // the others, and fails all later ones once this process has exited.
  Task<> RefuseRequests() {
    const Buffer request = Buffer::Allocate(kMaxRequestPageCount * page_bytes_);
    while (true) {
      co_await thread_.WaitForDescriptor(kWatchdogDeviceFd, POLLIN);
      if (read(kWatchdogDeviceFd, request.data(), request.size()) < 0) {
        if (errno == EAGAIN) continue;
        co_return;
      }
      const fuse_out_header reply = {
          .len = sizeof(reply),
          .error = -ENOTCONN,
          .unique = reinterpret_cast<const fuse_in_header*>(request.data())->unique};
      // Fails for a request that takes no reply.
      std::ignore = write(kWatchdogDeviceFd, &reply, sizeof(reply));
    }
  }

  IoThread& thread_;
  Clock& clock_ = thread_.GetRuntime().clock;
  const uint64_t page_bytes_ = getpagesize();
  std::map<InodeNumber, std::vector<ByteRange>> page_ranges_;  // Those that may have pages.
  size_t range_count_ = 0;
  uint64_t loaded_bytes_ = 0;  // Since the last drop of all pages.
  std::set<InodeNumber> open_inodes_;
  Timer lease_timer_{clock_};
  size_t notification_count_ = 0;
  Condition notification_finished_;
  TaskGroup drops_;
};

Task<Status> WatchMount(IoThread& thread) {
  PageWatchdog watchdog(thread);
  co_await watchdog.Run();
  co_return Status();
}

}  // namespace

Status RunPageWatchdog() {
  prctl(PR_SET_NAME, "cleat-watchdog");  // Otherwise "exe".
  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("watchdog", {.polling = false}));
  if (send(kWatchdogSocketFd, "", 1, MSG_NOSIGNAL) < 0) {
    return Status::FromErrno(errno, "only `cleat mount` runs this command");
  }
  return RunTaskAndWait(*thread, [&] { return WatchMount(*thread); });
}

}  // namespace cleat::cleatfs
