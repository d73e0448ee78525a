#pragma once

#include <thread>

#include "base/callback.h"
#include "base/status.h"

namespace cleat {

// Starts a thread that receives no asynchronous signals: those belong to the application.
Result<std::thread> StartThread(Callback<> body);

}  // namespace cleat
