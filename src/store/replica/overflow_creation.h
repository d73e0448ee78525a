#pragma once

#include <memory>
#include <vector>

#include "store/replica/metadata_writer.h"

namespace cleat {

// As OverflowFile::Create, with a new name. An error that may not be retried fails the log.
Task<Result<std::shared_ptr<OverflowFile>>> CreateOverflowFile(
    ReplicaContext& context, const ReplicaMetadataWriter& metadata, std::vector<Record> records);

}  // namespace cleat
