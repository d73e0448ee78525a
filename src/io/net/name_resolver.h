#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/net/socket.h"

namespace cleat {

// Resolves host names without blocking, in its methods or in its destructor. getaddrinfo cannot be
// cancelled, so each name with a lookup in progress has a detached thread. Not thread-safe.
class NameResolver {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;

  // Returns nothing until the first lookup of HOST:PORT `address` has ended. After that it returns
  // the last successful result, or else the last error, and repeats the lookup in the background.
  // At a thread limit, it blocks for a name that has no successful result.
  std::optional<Addresses> PollAddresses(const std::string& address);

 private:
  struct Entry;

  std::map<std::string, std::shared_ptr<Entry>> entries_;
};

}  // namespace cleat
