#pragma once

#include "backup/stream.h"
#include "cli/report.h"

namespace cleat::backup {

// Counts and prints the data that a stream has carried.
class TransferProgress {
 public:
  explicit TransferProgress(StreamHeader header) : header_(std::move(header)) {}

  void AddExtent(const Extent& extent);
  // `verb` is "Exported" or "Imported".
  void PrintSummary(const GlobalOptions& global, std::string_view verb,
                    const std::string& volume_name) const;

 private:
  StreamHeader header_;
  uint64_t data_bytes_ = 0;
  ProgressPrinter printer_;
};

}  // namespace cleat::backup
