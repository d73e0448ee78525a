#pragma once

#include <list>
#include <optional>
#include <vector>

#include "chunkserver/primary/client_reply.h"
#include "replication/log_extension.h"

namespace cleat {

// The writes, discards and fences that wait for a primary to serve (R4). A merge may need the
// writes sooner (M5). Destroying one answers it with kNotPrimary. Not thread-safe.
class HeldWrites {
 public:
  struct Entry {
    Submission submission;
    ClientReply reply;
    ByteBudget::Reservation reservation;
  };

  // Returns whether it is the first copy of its request.
  bool AddWrite(Entry entry);
  // For a write that lacks a reservation. Returns whether it may be added regardless, because
  // `report` lists it. The first such write reserves the whole report in `merge_budget`, so no
  // two merges wait for each other's memory.
  bool ReserveListedWrite(const RecordHeader& header, const WitnessReport& report,
                          ByteBudget& merge_budget);
  // In the order of their arrival.
  std::list<Entry> TakeWrites();
  // Whether every unanswered write of `report` is held.
  bool HasUnansweredWrites(const WitnessReport& report) const;
  // Requires HasUnansweredWrites. Returns the last copy of each.
  std::vector<RepeatedWrite> ListUnansweredWrites(const WitnessReport& report) const;

 private:
  std::list<Entry> entries_;
  std::map<std::pair<WriterEpoch, RequestId>, std::list<Entry>::iterator> last_copies_;
  ByteBudget::Reservation report_reservation_;
  uint64_t unused_report_bytes_ = 0;
};

}  // namespace cleat
