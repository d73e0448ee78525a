#include "cli/backup/transfer_progress.h"

#include "base/parse.h"

namespace cleat::backup {

void TransferProgress::AddExtent(const Extent& extent) {
  data_bytes_ += extent.data.size();
  printer_.Update(
      fmt::format("{} of data, through offset {} of {}", FormatApproximateSize(data_bytes_),
                  FormatApproximateSize(extent.range.end()), FormatSize(header_.size_bytes)));
}

void TransferProgress::PrintSummary(const GlobalOptions& global, std::string_view verb,
                                    const std::string& volume_name) const {
  PrintReport(global,
              {{"volume", volume_name},
               {"name", header_.snapshot.name},
               {"size_bytes", header_.size_bytes},
               {"data_bytes", data_bytes_}},
              {{fmt::format("{} {}@{} with {} of data", verb, volume_name, header_.snapshot.name,
                            FormatApproximateSize(data_bytes_))}});
}

}  // namespace cleat::backup
