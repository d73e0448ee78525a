#include "cli/monitoring/top_report.h"

#include <fmt/ranges.h>

#include <cmath>

#include "base/parse.h"
#include "cli/monitoring/volume_waits.h"

namespace cleat {
namespace {

constexpr size_t kMaxNamedNodes = 5;

ReportJson DescribeOperation(const OperationLoad& load) {
  const auto get_latency = [&](double quantile) {
    return load.per_second == 0 ? ReportJson()
                                : ReportJson(std::llround(load.latency.EstimateQuantile(quantile)));
  };
  return {
      {"per_second", load.per_second}, {"p50_us", get_latency(0.5)}, {"p99_us", get_latency(0.99)}};
}

ReportJson DescribeServer(const ServerLoad& load) {
  return {{"requests_per_second", load.GetRequestsPerSecond()},
          {"small_writes", DescribeOperation(load.small_writes)},
          {"bulk_writes", DescribeOperation(load.bulk_writes)},
          {"reads", DescribeOperation(load.reads)},
          {"log_writes", DescribeOperation(load.log_writes)},
          {"written_bytes_per_second", load.written_bytes_per_second},
          {"read_bytes_per_second", load.read_bytes_per_second},
          {"copied_bytes_per_second", load.copied_bytes_per_second}};
}

// Returns the entries with the highest values at `pointer`, without those that have zero or none.
ReportJson SelectHighest(std::vector<ReportJson> entries, const std::string& pointer,
                         size_t max_count) {
  const auto get_key = [key = ReportJson::json_pointer(pointer)](const ReportJson& entry) {
    return entry.at(key).is_null() ? 0.0 : entry.at(key).get<double>();
  };
  std::erase_if(entries, [&](const ReportJson& entry) { return get_key(entry) == 0; });
  std::ranges::sort(entries, std::greater(), get_key);
  entries.resize(std::min(entries.size(), max_count));
  return entries;
}

std::vector<ReportJson> DescribeVolumes(const proto::VolumeList& list, const LoadSummary& load) {
  std::vector<ReportJson> volumes;
  for (const proto::VolumeSummary& volume : list.volumes()) {
    const auto entry = load.volumes.find(VolumeId{volume.volume_id()});
    if (entry == load.volumes.end()) continue;
    const std::map<std::string, double> waits = ComputeMeanWaits(entry->second.waits);
    double latency_us = 0;
    for (const auto& [cause, wait_us] : waits) latency_us += wait_us;
    const auto longest =
        std::ranges::max_element(waits, {}, [](const auto& wait) { return wait.second; });
    volumes.push_back({{"name", volume.name()},
                       {"requests_per_second", entry->second.requests_per_second},
                       {"bytes_per_second", entry->second.bytes_per_second},
                       {"mean_latency_us", latency_us},
                       {"main_wait", latency_us > 0 ? ReportJson(longest->first) : ReportJson()},
                       {"mean_waits_us", waits}});
  }
  return volumes;
}

std::string FormatRate(const ReportJson& rate) { return fmt::format("{:.0f}", rate.get<double>()); }

std::string FormatBytes(const ReportJson& bytes) {
  return FormatApproximateSize(std::llround(bytes.get<double>()));
}

std::string FormatLatency(const ReportJson& latency_us) {
  return latency_us.is_null() ? "-" : fmt::format("{:.2f}ms", latency_us.get<double>() / 1000);
}

// Lists the causes that make up a tenth of the latency or more, the longest first.
std::string FormatWaits(const ReportJson& volume) {
  std::vector<std::pair<double, std::string>> shares;
  for (const auto& [cause, wait_us] : volume["mean_waits_us"].items()) {
    shares.emplace_back(wait_us.get<double>() / volume["mean_latency_us"].get<double>(), cause);
  }
  std::ranges::sort(shares, std::greater());
  std::vector<std::string> parts;
  for (const auto& [share, cause] : shares) {
    if (share >= 0.1) parts.push_back(fmt::format("{} {:.0f}%", cause, 100 * share));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

ReportRows FormatHeading(const ReportJson& report) {
  const ReportJson& total = report["total"];
  auto unmeasured = report["unmeasured_nodes"].get<std::vector<std::string>>();
  ReportRows rows = {
      {"Health:", report["healthy"] ? "healthy" : "UNHEALTHY; run `cleat status`"},
      {"Chunkservers:",
       fmt::format("{} measured, {} not", report["measured_node_count"].dump(), unmeasured.size())},
      {"Per second:", fmt::format("{} written, {} read, {} copied for repair",
                                  FormatBytes(total["written_bytes_per_second"]),
                                  FormatBytes(total["read_bytes_per_second"]),
                                  FormatBytes(total["copied_bytes_per_second"]))}};
  if (unmeasured.size() > kMaxNamedNodes) {
    unmeasured.resize(kMaxNamedNodes);
    unmeasured.emplace_back("...");
  }
  if (!unmeasured.empty()) rows[1][1] += fmt::format(": {}", fmt::join(unmeasured, ", "));
  return rows;
}

}  // namespace

ReportJson BuildTopReport(const ClusterListing& listing, const LoadSummary& load,
                          size_t row_count) {
  std::vector<ReportJson> nodes;
  std::vector<std::string> unmeasured;
  for (const proto::NodeInfo& node : listing.nodes.nodes()) {
    const auto entry = load.nodes.find(node.name());
    if (entry == load.nodes.end()) {
      unmeasured.push_back(node.name());
      continue;
    }
    nodes.push_back({{"name", node.name()},
                     {"rack", node.rack()},
                     {"disk_state", node.disk_state()},
                     {"available_bytes", node.available_bytes()},
                     // A disk that hangs completes no write, and so has no percentile.
                     {"disk_latency_us",
                      std::max<uint64_t>(
                          node.log_write_latency_us() * (node.disk_state() == "slow"),
                          std::llround(entry->second.log_writes.latency.EstimateQuantile(0.99)))}});
    nodes.back().update(DescribeServer(entry->second));
  }
  const std::vector<ReportJson> volumes = DescribeVolumes(listing.volumes, load);
  return {{"healthy", listing.status.ok() && listing.status->healthy()},
          {"measured_node_count", nodes.size()},
          {"unmeasured_nodes", unmeasured},
          {"total", DescribeServer(load.total)},
          {"busiest_volumes", SelectHighest(volumes, "/requests_per_second", row_count)},
          {"slowest_volumes", SelectHighest(volumes, "/mean_latency_us", row_count)},
          {"busiest_nodes", SelectHighest(nodes, "/requests_per_second", row_count)},
          {"slowest_disks", SelectHighest(nodes, "/disk_latency_us", row_count)}};
}

std::vector<ReportRows> FormatTopReport(const ReportJson& report) {
  ReportRows operations = {{"REQUEST", "PER SECOND", "P50", "P99"}};
  for (const auto& [key, title] : {std::pair("small_writes", "small write"),
                                   {"bulk_writes", "bulk write"},
                                   {"reads", "read"}}) {
    const ReportJson& load = report["total"][key];
    operations.push_back({title, FormatRate(load["per_second"]), FormatLatency(load["p50_us"]),
                          FormatLatency(load["p99_us"])});
  }
  ReportRows volumes = {{"BUSIEST VOLUMES", "REQUESTS/S", "BYTES/S"}};
  for (const ReportJson& volume : report["busiest_volumes"]) {
    volumes.push_back({volume["name"], FormatRate(volume["requests_per_second"]),
                       FormatBytes(volume["bytes_per_second"])});
  }
  ReportRows waits = {{"SLOWEST VOLUMES", "REQUESTS/S", "MEAN LATENCY", "WAITS FOR"}};
  for (const ReportJson& volume : report["slowest_volumes"]) {
    waits.push_back({volume["name"], FormatRate(volume["requests_per_second"]),
                     FormatLatency(volume["mean_latency_us"]), FormatWaits(volume)});
  }
  ReportRows nodes = {{"BUSIEST NODES", "REQUESTS/S", "SMALL WRITE P99", "READ P99"}};
  for (const ReportJson& node : report["busiest_nodes"]) {
    nodes.push_back({node["name"], FormatRate(node["requests_per_second"]),
                     FormatLatency(node["small_writes"]["p99_us"]),
                     FormatLatency(node["reads"]["p99_us"])});
  }
  ReportRows disks = {{"SLOWEST DISKS", "RACK", "RECORDS/S", "P50", "P99", "STATE", "AVAILABLE"}};
  for (const ReportJson& node : report["slowest_disks"]) {
    disks.push_back({node["name"], node["rack"], FormatRate(node["log_writes"]["per_second"]),
                     FormatLatency(node["log_writes"]["p50_us"]),
                     FormatLatency(node["disk_latency_us"]), node["disk_state"],
                     FormatBytes(node["available_bytes"])});
  }
  return {FormatHeading(report), operations, volumes, waits, nodes, disks};
}

}  // namespace cleat
