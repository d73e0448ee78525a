#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/synchronization.h"
#include "base/task_group.h"
#include "client/volume.h"
#include "nbd/connection_order.h"
#include "nbd/request.h"
#include "nbd/socket_stream.h"
#include "nbd/write_order.h"

namespace cleat::nbd {

// The transmission phase of one connection: issues requests in order of arrival and answers them
// in order of completion, except that a reply passes the queued replies of a larger class, within a
// bound if it has data. Loop thread only.
class Transmission {
 public:
  // Memory for requests from their arrival until their reply is sent. At this limit the connection
  // is not read. Each request also counts kRequestOverheadBytes.
  static constexpr uint64_t kMaxBufferedBytes = 65 * kMiB;
  // The data of bulk reads has its own limit, at which only further bulk reads wait.
  static constexpr uint64_t kMaxBulkReadBytes = 2 * kMaxRequestBytes;
  static constexpr uint64_t kRequestOverheadBytes = 4 * kKiB;

  // All connections share `write_order` and `connection_order`. `log_failure` receives the cause of
  // each failed request.
  Transmission(Runtime& runtime, SocketStream& stream, Volume& volume, WriteOrder& write_order,
               ConnectionOrder& connection_order, ClientIdentity client, ExportInfo export_info,
               Callback<void(const Status&)> log_failure);

  // Completes after NBD_CMD_DISC or a connection error, once every request has completed. So a
  // client cannot exceed the memory limit by reconnecting during an outage.
  Task<Status> Run();

 private:
  struct Reply {
    std::string header;
    Buffer data;
    Semaphore::Permit permit;
    Semaphore::Permit bulk_read_permit;
    bool acknowledges_write = false;
  };

  Task<Status> ReceiveRequests();
  // Completes once the client is known to have outlived `conflict`, which overlaps `range`.
  Task<Status> ProbeClient(ByteRange range, ConnectionOrder::ForeignWrite conflict);
  Task<Status> SkipPayload(uint64_t length);
  Task<> Execute(Request request, Buffer payload, uint32_t payload_crc, Semaphore::Permit permit,
                 std::shared_ptr<void> write_token);
  Task<Status> IssueModification(const Request& request, Buffer payload, uint32_t payload_crc);
  Task<Status> WritePayload(const Request& request, Buffer payload, uint32_t payload_crc);
  Task<Status> WriteZeros(ByteRange range);
  std::string EncodeHeader(const Request& request, ErrorCode error) const;
  // Omits the bytes that a probe has sent.
  void QueueReply(Reply reply);
  void SendReply(Reply reply, size_t queue_index = 0);
  std::vector<Reply> TakeReplyBatch();
  Task<> SendReplies();
  Task<> WaitUntilAcknowledgmentIsRead();
  bool HasReplies() const;

  Runtime& runtime_;
  SocketStream& stream_;
  Volume& volume_;
  WriteOrder& write_order_;
  ConnectionOrder& connection_order_;
  const ExportInfo export_;
  Callback<void(const Status&)> log_failure_;
  Semaphore memory_{kMaxBufferedBytes};
  Semaphore bulk_read_memory_{kMaxBulkReadBytes};
  std::array<size_t, 2> write_counts_{};  // Of those in progress, without and with the FUA flag.
  std::array<std::deque<Reply>, 3> replies_;  // Without data, with small data, and with bulk data.
  size_t passing_bytes_ = 0;        // Small data that has been sent ahead of the first bulk reply.
  size_t queued_prefix_bytes_ = 0;  // The next reply omits them.
  bool has_acknowledged_write_ = false;  // Set only during an unconfirmed takeover.
  Status send_status_;
  Task<> sender_;
  ConnectionOrder::Connection connection_;
  TaskGroup requests_;
};

}  // namespace cleat::nbd
