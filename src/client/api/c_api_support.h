#pragma once

// What the C API's calls on volumes and on files share.

#include <memory>
#include <string_view>

#include "base/units.h"

struct cleat_client;
struct cleat_volume;

namespace cleat {

class ClientThread;
class Volume;

// Sets this thread's result of cleat_get_error_message.
void SetErrorMessage(std::string_view message);

// These two let `cleat bench` open a volume with a condition, which the C API does not offer.
ClientThread& GetClientThread(cleat_client& client);
cleat_volume* MakeVolumeHandle(cleat_client& client, std::unique_ptr<Volume> volume,
                               Duration timeout);

inline Duration ToDuration(int64_t timeout_us) {
  if (timeout_us < 0 || timeout_us >= kNoTimeout / 1us) return kNoTimeout;
  return std::chrono::microseconds(timeout_us);
}

}  // namespace cleat
