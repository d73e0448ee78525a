#pragma once

#include <memory>

#include "client/client.h"
#include "client/client_config.h"

namespace cleat {

// A Client on an I/O thread of its own. Create and destroy it on another thread, after destroying
// its volumes on the I/O thread.
class ClientThread {
 public:
  static Result<std::unique_ptr<ClientThread>> Start(const ClientConfig& config);
  ClientThread(std::unique_ptr<IoThread> thread, const ClientConfig& config);
  ClientThread(const ClientThread&) = delete;
  ~ClientThread();

  IoThread& GetIoThread() { return *thread_; }
  // I/O thread only.
  Client& GetClient() { return *client_; }

  // Thread-safe, and blocks. Not for the I/O thread.
  Result<std::unique_ptr<Volume>> OpenVolume(const std::string& name, AccessMode mode,
                                             Duration timeout, OpenCondition condition = {});
  // As Client::WaitForCloseReports. Thread-safe, and blocks. Not for the I/O thread.
  void WaitForCloseReports();

 private:
  std::unique_ptr<IoThread> thread_;
  std::unique_ptr<Client> client_;
};

}  // namespace cleat
