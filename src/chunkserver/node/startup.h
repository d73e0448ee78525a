#pragma once

#include "chunkserver/node/node_context.h"

namespace cleat {

// Formats or opens the data directory, registers with the controller and starts the shard.
// Retries for as long as no controller answers, or the directory is refused (see
// ChunkserverEvents). An error is fatal.
Task<Status> StartNode(NodeContext& context, Callback<void(const Status&)> on_directory_refused);

// Registers the running process once more, with a controller whose metadata was restored.
Task<Status> RegisterAgain(NodeContext& context);

// Clears DiskIdentity::is_unconfirmed_copy once every replica has caught up. After StartNode.
Task<> ConfirmCopy(NodeContext& context);

// Lets the next process prove that no replica is rolled back (M5). After the shard has stopped.
Task<> RecordGracefulStop(NodeContext& context);

}  // namespace cleat
