#include <fmt/chrono.h>

#include <ctime>

#include "base/parse.h"
#include "cli/admin_session.h"
#include "cli/backup/backup_commands.h"
#include "cli/report.h"
#include "client/snapshot_requests.h"

namespace cleat {
namespace {

constexpr Duration kSnapshotCommandTimeout = 2 * AdminSession::kDefaultTimeout;
static_assert(kSnapshotCommandTimeout > kSnapshotTimeout);

struct SnapshotOptions {
  std::string volume_name;
  std::string name;
};

// A JSON number cannot hold every identity exactly.
ReportJson DescribeSnapshot(const proto::Snapshot& snapshot) {
  ReportJson report = ConvertToJson(snapshot);
  report["identity"] = fmt::format("{:016x}", snapshot.identity());
  return report;
}

Status RunSnapshotCreate(const GlobalOptions& global, const SnapshotOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  const auto create = [&](AdminSession::Context& context) {
    return CreateSnapshot(context.controllers, options.volume_name, options.name,
                          GenerateRequestToken(), std::time(nullptr), kSnapshotCommandTimeout);
  };
  CLEAT_ASSIGN_OR_RETURN(const proto::Snapshot snapshot, session->Run(create));
  PrintReport(global, DescribeSnapshot(snapshot),
              {{fmt::format("Created snapshot {}@{}", options.volume_name, options.name)}});
  return {};
}

Status RunSnapshotList(const GlobalOptions& global, const SnapshotOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  const auto fetch_list = [&](AdminSession::Context& context) {
    return ListSnapshots(context.controllers, options.volume_name, kSnapshotCommandTimeout);
  };
  CLEAT_ASSIGN_OR_RETURN(const proto::SnapshotList list, session->Run(fetch_list));
  ReportJson report = {{"snapshots", ReportJson::array()}};
  ReportRows rows = {{"NAME", "SIZE", "CREATED"}};
  for (const proto::Snapshot& snapshot : list.snapshots()) {
    report["snapshots"].push_back(DescribeSnapshot(snapshot));
    const std::time_t time = snapshot.creation_time_seconds();
    rows.push_back({snapshot.name(), FormatSize(snapshot.size_bytes()),
                    time == 0 ? "unknown" : fmt::format("{:%F %T} UTC", fmt::gmtime(time))});
  }
  PrintReport(global, report, rows);
  return CheckListIsComplete(list, options.volume_name);
}

Status RunSnapshotDelete(const GlobalOptions& global, const SnapshotOptions& options) {
  CLEAT_ASSIGN_OR_RETURN(const auto session, AdminSession::Open(global.config));
  const auto remove = [&](AdminSession::Context& context) {
    return DeleteSnapshot(context.controllers, options.volume_name, options.name,
                          kSnapshotCommandTimeout);
  };
  CLEAT_RETURN_IF_ERROR(session->Run(remove));
  PrintReport(global, {{"name", options.name}},
              {{fmt::format("Deleted snapshot {}@{}", options.volume_name, options.name)}});
  return {};
}

void DefineSnapshot(Command cleat) {
  const Command snapshot = cleat.AddSubcommand("snapshot", "Manage the snapshots of a volume");
  auto& options = snapshot.MakeOptions<SnapshotOptions>();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    const Command command = snapshot.AddSubcommand(name, description, options, action);
    command.AddOption("VOLUME", options.volume_name, "Volume name").Require();
    return command;
  };
  add_command("create", "Take a snapshot, also while the volume is in use", RunSnapshotCreate)
      .AddOption("NAME", options.name, "Snapshot name")
      .Require();
  add_command("list", "List the snapshots, oldest first", RunSnapshotList);
  add_command("delete", "Delete a snapshot", RunSnapshotDelete)
      .AddOption("NAME", options.name, "Snapshot name")
      .Require();
  backup::DefineExport(snapshot);
  backup::DefineImport(snapshot);
}

const CommandRegistration kSnapshotRegistration(DefineSnapshot);

}  // namespace
}  // namespace cleat
