#pragma once

#include <deque>
#include <string>

#include "base/synchronization.h"
#include "controller/metadata_cache.h"
#include "io/disk.h"

namespace cleat {

// Returns the summary of a standby's copy, or an empty string if the copy has no nodes.
Task<std::string> SummarizeCache(Clock& clock, const MetadataCache& cache);

// The summaries of metadata that a controller has had. If etcd is lost, this controller may be the
// only one that knows of the last changes. Not thread-safe.
class SummaryKeeper {
 public:
  // With a null `disk`, they last only as long as the process.
  SummaryKeeper(Clock& clock, Disk* disk) : clock_(clock), disk_(disk) {}

  // Adds those of earlier processes. Nothing is saved until it has completed.
  Task<> LoadSummaries();
  // Of metadata that was discarded, by this process or at the end of an earlier one.
  const std::deque<std::string>& GetEarlierSummaries() const { return earlier_; }
  void AddEarlierSummary(std::string summary);
  // An empty one is ignored.
  void SetCurrentSummary(std::string summary);

 private:
  void ScheduleSave();
  Task<> SaveUntilCurrent();

  Clock& clock_;
  Disk* disk_;
  std::deque<std::string> earlier_;
  std::string current_;
  uint64_t sequence_ = 0;  // Of the last file that is intact.
  bool is_loaded_ = false;
  bool has_unsaved_changes_ = false;
  Task<> saver_;
};

}  // namespace cleat
