#pragma once

#include <vector>

#include "chunkserver/catch_up/sync_session.h"

namespace cleat {

// Returns the first records of `runs` that are not logged, staged or pending.
LogRuns ListAbsentRecords(const RecordLog& log, const LogRuns& runs);

// Returns the first records of `runs` from the first source that has them, or kNotFound if every
// source has checkpointed them.
Task<Result<std::vector<Record>>> FetchRecords(SyncSession& session, LogRuns runs);

// Each makes the first of `records` durable, as many as there is room for. Staged records wait for
// the start of an epoch (R3). The others belong to the epoch that the replica has started.
Task<Status> StageRecords(const SyncSession& session, std::vector<Record> records);
Task<Status> LogFetchedRecords(SyncSession& session, std::vector<Record> records);

}  // namespace cleat
