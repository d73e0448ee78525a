#pragma once

#include "unit/control/test_cluster.h"

namespace cleat {

// A cluster whose metadata is backed up and restored.
class RestoreTest : public ClusterTest {
 protected:
  proto::RestoreRequest BackUp() {
    proto::RestoreRequest request;
    const proto::BackupPage page = *Call(kBackUpMetadata, {});
    EXPECT_FALSE(page.has_next());
    *request.mutable_entries() = page.entries();
    request.set_is_last_page(true);
    return request;
  }

  Status Restore(proto::RestoreRequest request) {
    request.set_request_token(simulation_.GetEventCount());
    request.set_unix_time_seconds(1'800'000'000 + simulation_.GetTime() / 1s);
    const Status status = Call(kRestoreMetadata, request).status();
    simulation_.RunFor(100ms);
    return status;
  }

  void ReplaceNode(const std::string& name) {
    StartNode(AddNode(name + "-next", GetNode(name).rack));
    simulation_.RunFor(1s);
    ASSERT_TRUE(DrainNode(name));
  }
};

}  // namespace cleat
