#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "cli/bench/backend.h"
#include "cli/bench/bulk_write_thread.h"
#include "cli/bench/layout.h"
#include "cli/bench/measurement.h"
#include "cli/bench/volume_model.h"

namespace cleat::bench {

struct TestedVolume {
  std::string name;
  size_t index = 0;  // Among the volumes of all workers.
  Layout layout;
  VolumeModel model;
  OpenCondition open_condition;  // Holds while the result of the inspection does.
  Backend::Handle writer = 0;
  std::vector<Backend::Handle> readers;
};

struct Request {
  TestedVolume* volume = nullptr;
  Backend::Handle handle = 0;
  Operation operation = Operation::kRead;
  ByteRange range;
  // Returned unchanged with the completion.
  size_t source_index = 0;
  TimePoint due_at;
  TimePoint allowed_at;  // When it was due and within the limits on outstanding requests.
  // Set by the queue.
  TimePoint submitted_at;
  TimePoint completed_at;
};

// Generates the data of each write and verifies each read against the volume's model. A discard
// must precede the volume's first write. Not thread-safe.
class VerifyingQueue {
 public:
  // Counts verified reads, mismatches and failed requests in `measurement`.
  VerifyingQueue(Backend& backend, Measurement& measurement);

  bool IsFull() const;
  size_t outstanding_count() const { return slots_.size() - free_slots_.size(); }

  // Requires !IsFull(). The time of submission follows the generation of data.
  void Submit(const Request& request);
  // Returns successful requests. The result is valid until the next call.
  std::span<const Request> Poll(Duration timeout);
  // Waits until no request is outstanding.
  void Drain();

 private:
  struct Slot {
    Request request;
    uint64_t version_or_token = 0;
    Buffer read_buffer;
  };

  void FinishRequest(Slot& slot, const Status& status);

  Backend* backend_;
  Measurement* measurement_;
  std::vector<Slot> slots_;
  std::vector<Slot*> free_slots_;
  uint64_t outstanding_bytes_ = 0;
  std::vector<char> write_buffer_;
  std::vector<Backend::Completion> completions_;
  std::vector<Request> completed_requests_;
  BulkWriteThread bulk_writes_{*backend_};
};

}  // namespace cleat::bench
