#pragma once

#include <list>

#include "base/synchronization.h"
#include "fs/records.h"

namespace cleat::file_service {

inline constexpr ByteRange kWholeFileRange = {0, cleatfs::kMaxFileBytes};
// For a request with a path, whose file is not known yet.
inline constexpr cleatfs::InodeNumber kAnyInode = 0;

// The changes that have arrived, and that the Writer has not accepted yet. Later
// requests that overlap one wait for it (L3). Not thread-safe.
class ChangeOrder {
  struct Entry {
    cleatfs::InodeNumber number = 0;
    ByteRange range;
    uint64_t sequence_number = 0;
    Condition changed;
  };

 public:
  // Registers one change while it exists.
  class PendingChange {
   public:
    PendingChange(ChangeOrder& order, cleatfs::InodeNumber number, ByteRange range)
        : order_(order),
          entry_(order.entries_.insert(order.entries_.end(),
                                       {number, range, order.next_sequence_number_++})) {}
    PendingChange(const PendingChange&) = delete;
    ~PendingChange() {
      entry_->changed.NotifyAll();
      order_.entries_.erase(entry_);
    }

    // The result may outlive this object.
    Task<> WaitForEarlierChanges() const {
      return order_.WaitForChangesBefore(entry_->sequence_number, entry_->number, entry_->range);
    }

    // Replaces kAnyInode, and keeps the position in the order.
    void RestrictToInode(cleatfs::InodeNumber number) {
      entry_->number = number;
      entry_->changed.NotifyAll();
    }

   private:
    ChangeOrder& order_;
    std::list<Entry>::iterator entry_;
  };

  Task<> WaitForChanges(cleatfs::InodeNumber number, ByteRange range) {
    return WaitForChangesBefore(next_sequence_number_, number, range);
  }

 private:
  Task<> WaitForChangesBefore(uint64_t sequence_number, cleatfs::InodeNumber number,
                              ByteRange range) {
    const auto is_predecessor = [&](const Entry& entry) {
      return entry.sequence_number < sequence_number &&
             (entry.number == kAnyInode || (entry.number == number && entry.range.Overlaps(range)));
    };
    while (true) {
      const auto last = std::find_if(entries_.rbegin(), entries_.rend(), is_predecessor);
      if (last == entries_.rend()) co_return;
      co_await last->changed.Wait();
    }
  }

  std::list<Entry> entries_;
  uint64_t next_sequence_number_ = 0;
};

}  // namespace cleat::file_service
