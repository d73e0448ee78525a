#include "replication/history_fork.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/buffer.h"

namespace cleat {
namespace {

using ForkWords = std::array<uint64_t, sizeof(HistoryFork) / sizeof(uint64_t)>;

// Each element has one word of a fork in its first field. The other fields are zero.
template <typename Element>
std::vector<Element> EncodeForks(const HistoryForks& forks) {
  std::vector<Element> elements;
  for (const HistoryFork& fork : forks) {
    for (const uint64_t word : std::bit_cast<ForkWords>(fork)) elements.push_back({word});
  }
  return elements;
}

template <typename Element>
HistoryForks ConsumeForks(std::string_view& bytes, uint64_t Element::* first_field) {
  HistoryForks forks;
  for (std::string_view rest = bytes;; bytes = rest) {
    ForkWords words;
    for (uint64_t& word : words) {
      const std::optional<Element> element = ConsumeStruct<Element>(rest);
      if (!element || *element != Element{(*element).*first_field}) return forks;
      word = (*element).*first_field;
    }
    forks.push_back(std::bit_cast<HistoryFork>(words));
  }
}

}  // namespace

bool HistoryFork::Excludes(Floor stable) const {
  // An epoch after `merged_epoch` had its own merge, which may differ anywhere above the
  // checkpoint.
  return stable.epoch < epoch &&
         stable.seq > (stable.epoch > merged_epoch ? checkpoint_seq : last_shared_seq);
}

void AddFork(HistoryForks& forks, const HistoryFork& fork) {
  forks.push_back(fork);
  std::vector<HistoryForks::iterator> own;
  for (auto entry = forks.begin(); entry != forks.end(); ++entry) {
    if (entry->replica_id == fork.replica_id) own.push_back(entry);
  }
  if (own.size() <= kMaxForksPerReplica) return;
  // The result also excludes what became stable between the two.
  const auto get_distance = [&](size_t index) {
    return std::pair(own[index]->checkpoint_seq != own[index - 1]->checkpoint_seq,
                     own[index]->epoch - own[index - 1]->epoch);
  };
  size_t closest = 1;
  for (size_t index = 2; index < own.size(); ++index) {
    if (get_distance(index) <= get_distance(closest)) closest = index;
  }
  const HistoryFork& earlier = *own[closest - 1];
  HistoryFork& later = *own[closest];
  later.merged_epoch = std::min(later.merged_epoch, earlier.merged_epoch);
  later.checkpoint_seq = std::min(later.checkpoint_seq, earlier.checkpoint_seq);
  later.last_shared_seq = std::min(later.last_shared_seq, earlier.last_shared_seq);
  forks.erase(own[closest - 1]);
}

LogRuns EncodeForkRuns(const HistoryForks& forks) { return EncodeForks<LogRun>(forks); }

std::vector<ByteRange> EncodeForkRanges(const HistoryForks& forks) {
  return EncodeForks<ByteRange>(forks);
}

HistoryForks ConsumeForkRuns(std::string_view& bytes) {
  return ConsumeForks(bytes, &LogRun::first_seq);
}

HistoryForks ConsumeForkRanges(std::string_view& bytes) {
  return ConsumeForks(bytes, &ByteRange::offset);
}

}  // namespace cleat
