#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <thread>

#include "base/product_limits.h"
#include "cli/bench/verifying_queue.h"

namespace cleat::bench {

// Sparse in-memory volumes and the faults to inject into their requests.
struct FakeStorage {
  using Page = std::array<char, 4096>;
  struct Request {
    std::string volume_name;
    Operation operation;
    ByteRange range;
    bool is_writer;
    char* read_buffer;
    std::string write_data;
    void* user_data;
  };

  void Apply(const Request& request) {
    for (uint64_t offset = request.range.offset; offset < request.range.end();) {
      const uint64_t skip = offset % sizeof(Page);
      const uint64_t length = std::min(sizeof(Page) - skip, request.range.end() - offset);
      const uint64_t position = offset - request.range.offset;
      char* stored = pages[{request.volume_name, offset - skip}].data() + skip;
      if (request.operation == Operation::kRead) {
        std::copy_n(stored, length, request.read_buffer + position);
      } else if (request.operation == Operation::kWrite) {
        std::copy_n(&request.write_data[position], length, stored);
      } else {
        std::fill_n(stored, length, 0);
      }
      offset += length;
    }
  }

  std::map<std::pair<std::string, uint64_t>, Page> pages;
  size_t writer_open_count = 0;
  // Replaces Apply if set.
  std::function<Status(const Request&)> handle_request;
  // Submit fails for requests of this length.
  uint64_t refused_length = 0;
  // No request completes in this interval.
  TimePoint frozen_from;
  TimePoint frozen_until;
};

// Applies requests in submission order at a random later poll, and completes them out of order.
class FakeBackend final : public Backend {
 public:
  explicit FakeBackend(FakeStorage& storage) : storage_(&storage) {}

  Result<OpenedVolume> Open(const std::string& name, size_t, bool is_writer) override {
    if (name == "missing") return Status(StatusCode::kNotFound, "no such volume");
    storage_->writer_open_count += is_writer ? 1 : 0;
    handles_.emplace_back(name, is_writer);
    return OpenedVolume{handles_.size() - 1, 3 * kChunkBytes};
  }
  void Close(Handle) override {}

  Status Submit(Handle handle, Operation operation, ByteRange range, char* data,
                void* user_data) override {
    const auto& [name, is_writer] = handles_[handle];
    CLEAT_CHECK(is_writer || operation == Operation::kRead);
    if (range.length == storage_->refused_length) return {StatusCode::kUnavailable, "refused"};
    const std::lock_guard lock(mutex_);
    submitted_.push_back({name, operation, range, is_writer, data,
                          operation == Operation::kWrite ? std::string(data, range.length) : "",
                          user_data});
    return {};
  }

  void Poll(Duration timeout, std::vector<Completion>& completions) override {
    const TimePoint now = BenchClock::now();
    const bool is_frozen = now >= storage_->frozen_from && now < storage_->frozen_until;
    std::unique_lock lock(mutex_);
    if (is_frozen || (submitted_.empty() && applied_.empty())) {
      lock.unlock();
      std::this_thread::sleep_for(std::min<Duration>(timeout, 100us));
      return;
    }
    while (!submitted_.empty() && random_() % 4 != 0) ApplyNextRequest();
    while (!applied_.empty() && random_() % 4 != 0) {
      std::swap(applied_[random_() % applied_.size()], applied_.back());
      completions.push_back(applied_.back());
      applied_.pop_back();
    }
  }

 private:
  void ApplyNextRequest() {
    const FakeStorage::Request& request = submitted_.front();
    applied_.push_back({request.user_data});
    if (storage_->handle_request) {
      applied_.back().status = storage_->handle_request(request);
    } else {
      storage_->Apply(request);
    }
    submitted_.pop_front();
  }

  FakeStorage* storage_;
  std::mutex mutex_;
  std::vector<std::pair<std::string, bool>> handles_;
  std::deque<FakeStorage::Request> submitted_;
  std::vector<Completion> applied_;
  std::minstd_rand random_;
};

}  // namespace cleat::bench
