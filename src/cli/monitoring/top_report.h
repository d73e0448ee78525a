#pragma once

#include "cli/monitoring/load_sampler.h"
#include "cli/report.h"

namespace cleat {

// One screen of `cleat top`. Each list has at most `row_count` entries.
ReportJson BuildTopReport(const ClusterListing& listing, const LoadSummary& load, size_t row_count);
// Returns the tables of the text form.
std::vector<ReportRows> FormatTopReport(const ReportJson& report);

}  // namespace cleat
