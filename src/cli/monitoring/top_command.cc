#include <unistd.h>

#include <cstdio>
#include <thread>

#include "base/files.h"
#include "base/parse.h"
#include "cli/monitoring/top_report.h"

namespace cleat {
namespace {

constexpr Duration kMinInterval = 100ms;
// The first sample includes a TLS handshake with every chunkserver.
constexpr Duration kFirstSampleTimeout = 5s;
constexpr Duration kRefreshTimeout = 2s;
constexpr const char* kClearScreen = "\x1b[H\x1b[2J";

struct TopOptions {
  Duration interval = 2s;
  std::optional<Option> count_option;
  uint32_t count = 0;
  uint32_t row_count = 5;
};

// Returns false if the output is closed.
bool PrintScreen(const GlobalOptions& global, const ReportJson& report, bool is_interactive) {
  if (global.json) {
    puts(report.dump().c_str());
  } else {
    if (is_interactive) fputs(kClearScreen, stdout);
    for (const ReportRows& table : FormatTopReport(report)) {
      PrintReport(global, {}, table);
      puts("");
    }
  }
  return fflush(stdout) == 0;
}

Status RunTop(const GlobalOptions& global, const TopOptions& options) {
  if (options.interval < kMinInterval) {
    return {StatusCode::kInvalidArgument, "--interval is {}; expected at least {}",
            FormatDuration(options.interval), FormatDuration(kMinInterval)};
  }
  const bool has_count = options.count_option->IsPresent();
  const bool is_interactive = !has_count && !global.json && isatty(STDOUT_FILENO) != 0;
  const uint32_t count = has_count || is_interactive ? options.count : 1;

  RaiseDescriptorLimit();
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  LoadSampler sampler(*session);
  CLEAT_RETURN_IF_ERROR(sampler.RefreshListing(AdminSession::kDefaultTimeout));
  LoadSample earlier = sampler.TakeSample(kFirstSampleTimeout);
  for (uint64_t index = 0; count == 0 || index < count; ++index) {
    std::this_thread::sleep_for(options.interval);
    // The chunkservers can be measured without a controller.
    std::ignore = sampler.RefreshListing(kRefreshTimeout);
    LoadSample later = sampler.TakeSample(kRefreshTimeout);
    const ReportJson report =
        BuildTopReport(sampler.GetListing(), SummarizeLoad(earlier, later), options.row_count);
    if (!PrintScreen(global, report, is_interactive)) break;
    earlier = std::move(later);
  }
  return {};
}

void DefineTop(Command cleat) {
  auto& options = cleat.MakeOptions<TopOptions>();
  const Command command = cleat.AddSubcommand(
      "top", "Show live rates, latencies, what volumes wait for, and the slowest disks", options,
      RunTop);
  command.AddOption("--interval", options.interval, "Time that each report covers");
  options.count_option =
      command.AddOption("--count", options.count,
                        "Reports to print, or 0 for no limit (default: 1 unless on a terminal)");
  command.AddOption("--rows", options.row_count, "Entries in each list");
}

const CommandRegistration kTopRegistration(DefineTop);

}  // namespace
}  // namespace cleat
