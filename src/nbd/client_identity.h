#pragma once

#include <sys/types.h>

#include <string>

#include "io/clock.h"

namespace cleat::nbd {

// What the kernel and TLS show of a connection's client. NBD itself has no client identity.
struct ClientIdentity {
  // Compares the credentials, and then the processes if both are known, or otherwise the hosts.
  bool Matches(const ClientIdentity& other) const {
    if (credential_id != other.credential_id) return false;
    if (pid == 0 || other.pid == 0) return host == other.host;
    return pid == other.pid && is_worker == other.is_worker;
  }
  // An unknown client matches every process of its host, which must still exclude each other.
  bool InheritsEpochOf(const ClientIdentity& other) const {
    return Matches(other) && (pid == 0 || other.pid != 0);
  }

  std::string host;  // Empty for a Unix socket.
  pid_t pid = 0;     // Zero if the process is on another host, or hidden from this one.
  // The processes that one program forks, such as the jobs of fio, are one client. `pid` is then
  // their parent's.
  bool is_worker = false;
  uint64_t credential_id = 0;  // Zero without TLS.
};

// Identifies the peer of the socket `fd`, whose address is `host`. The peer must still have its
// descriptor. The search of /proc runs on another thread, and finds no process after `timeout`.
Task<ClientIdentity> IdentifyClient(Clock& clock, int fd, std::string host, Duration timeout);

}  // namespace cleat::nbd
