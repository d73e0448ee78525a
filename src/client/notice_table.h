#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <tuple>

#include "rpc/client_messages.h"
#include "rpc/rpc.h"

namespace cleat {

// Completes a write when two replicas have sent a notice of the same record. Not thread-safe.
class NoticeTable {
  using Key = std::tuple<uint64_t, uint64_t, WriterEpoch, RequestId>;

 public:
  // Receives the notices of one request while it exists, until a later copy of it is sent.
  class Registration {
   public:
    Registration(NoticeTable& table, const WriteRequest& request, Promise<Result<Buffer>> result)
        : table_(table), key_(MakeKey(request)), result_(std::move(result)) {
      table_.registrations_[key_] = this;
    }
    Registration(const Registration&) = delete;
    ~Registration() {
      const auto entry = table_.registrations_.find(key_);
      if (entry != table_.registrations_.end() && entry->second == this) {
        table_.registrations_.erase(entry);
      }
    }

    void HandleNotice(const DurabilityNotice& notice) {
      const bool has_quorum = previous_ && previous_->epoch == notice.epoch &&
                              previous_->seq == notice.seq &&
                              previous_->voter_index != notice.voter_index;
      previous_ = notice;
      if (has_quorum && !result_.IsSet()) result_.Set(Buffer());
    }

   private:
    NoticeTable& table_;
    const Key key_;
    const Promise<Result<Buffer>> result_;
    std::optional<DurabilityNotice> previous_;
  };

  explicit NoticeTable(Rpc& rpc) {
    rpc.Listen(kNotice, [this](const auto& /*channel*/, const Packet<DurabilityNotice>& notice) {
      const auto entry = registrations_.find(MakeKey(notice.body));
      if (entry != registrations_.end()) entry->second->HandleNotice(notice.body);
    });
  }
  NoticeTable(const NoticeTable&) = delete;

 private:
  template <typename Body>
  static Key MakeKey(const Body& body) {
    return {body.chunk.volume.value, body.chunk.index, body.writer_epoch, body.request_id};
  }

  absl::flat_hash_map<Key, Registration*> registrations_;
};

}  // namespace cleat
