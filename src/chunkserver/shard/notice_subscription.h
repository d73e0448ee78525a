#pragma once

#include <memory>

#include "replication/record.h"
#include "rpc/client_messages.h"
#include "rpc/rpc.h"

namespace cleat {

// The connection on which a volume's latest writer receives notices from one shard.
class NoticeSubscription {
 public:
  void Renew(const std::shared_ptr<Channel>& channel, WriterEpoch writer_epoch, Instant now) {
    if (writer_epoch < writer_epoch_ && now < expiry_) return;
    channel_ = channel;
    writer_epoch_ = writer_epoch;
    expiry_ = now + kSubscriptionLifetime;
  }

  // The record is durable at the voter with `voter_index`, which still follows its epoch.
  void SendNotice(const RecordHeader& record, uint64_t voter_index, Instant now) const {
    constexpr uint64_t kMaxBacklogBytes = 256 * kKiB;
    if (record.writer_epoch != writer_epoch_ || now >= expiry_) return;
    const std::shared_ptr<Channel> channel = channel_.lock();
    if (!channel || channel->GetQueuedBytes() > kMaxBacklogBytes) return;
    SendNotification(
        *channel, kNotice,
        {{record.chunk, record.epoch, record.seq, writer_epoch_, record.request_id, voter_index}});
  }

 private:
  std::weak_ptr<Channel> channel_;
  WriterEpoch writer_epoch_ = 0;
  Instant expiry_ = Instant::min();
};

}  // namespace cleat
