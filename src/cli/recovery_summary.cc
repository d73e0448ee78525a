#include "cli/recovery_summary.h"

#include "base/crc32c.h"
#include "base/files.h"
#include "client/client_config.h"

namespace cleat {
namespace {

constexpr uint64_t kMaxFileBytes = 16 * kMiB;

// The file has the summary's CRC32C, and then the summary.
Result<std::filesystem::path> GetSummaryPath(const GlobalOptions& global) {
  CLEAT_ASSIGN_OR_RETURN(std::filesystem::path path, ResolveConfigPath(global.config));
  return path += ".recovery";
}

Status WriteSummary(const GlobalOptions& global, const std::string& summary) {
  CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path path, GetSummaryPath(global));
  const uint32_t crc = ComputeCrc32c(summary);
  return WriteWholeFile(path, std::string(ViewBytes(crc)) + summary);
}

Result<std::string> ReadSummary(const GlobalOptions& global) {
  CLEAT_ASSIGN_OR_RETURN(const std::filesystem::path path, GetSummaryPath(global));
  if (!FileExists(path)) return std::string();
  CLEAT_ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(path, kMaxFileBytes));
  std::string_view summary = contents;
  const std::optional<uint32_t> crc = ConsumeStruct<uint32_t>(summary);
  if (crc == ComputeCrc32c(summary)) return std::string(summary);
  return Status(StatusCode::kCorruptData, "{} has a wrong checksum", path.string());
}

}  // namespace

void SaveRecoverySummary(const GlobalOptions& global, const std::string& summary) {
  const Status status = summary.empty() ? Status() : WriteSummary(global, summary);
  if (status.ok()) return;
  fmt::print(stderr,
             "cleat: the recovery is not recorded for a metadata restore ({}); run `cleat metadata "
             "backup` after it\n",
             status);
}

std::string LoadRecoverySummary(const GlobalOptions& global) {
  Result<std::string> summary = ReadSummary(global);
  if (summary.ok()) return *std::move(summary);
  fmt::print(stderr, "cleat: not using the record of the last forced recovery: {}\n",
             summary.status());
  return {};
}

}  // namespace cleat
