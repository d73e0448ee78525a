#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/metadata/metadata_store.h"
#include "io/io_thread.h"

namespace cleat {

struct EtcdOptions {
  std::vector<std::string> addresses;  // HOST:PORT of each member's client listener. Not empty.
  std::string prefix = "/cleat/";      // Begins every key. Ends with '/'.
  std::optional<TlsFiles> tls;         // Plaintext if absent.
};

// Returns a MetadataStore on etcd 3.4 or later, which connects in the background. Create, call and
// destroy it on the runtime's thread. Its tasks must not outlive it.
Result<std::unique_ptr<MetadataStore>> CreateEtcdStore(Runtime& runtime,
                                                       const EtcdOptions& options);

}  // namespace cleat
