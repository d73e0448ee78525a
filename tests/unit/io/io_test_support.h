#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <random>
#include <string>
#include <thread>

#include "io/run_task.h"
#include "io/tls/credentials.h"

namespace cleat {

// Long enough for a loaded machine. No test passes by reaching it.
inline constexpr Duration kTestTimeout = 60s;

MATCHER(IsOk, "is ok") {
  *result_listener << GetStatus(arg).message();
  return GetStatus(arg).ok();
}

MATCHER_P2(HasError, code, substring, "") {
  *result_listener << GetStatusCodeName(GetStatus(arg).code()) << ": " << GetStatus(arg).message();
  return GetStatus(arg).code() == code &&
         GetStatus(arg).message().find(substring) != std::string::npos;
}

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = "/var/tmp") {
    std::string pattern = parent / "cleat-io-test-XXXXXX";
    CLEAT_CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  std::filesystem::path GetPath(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

class TestAuthority {
 public:
  TestAuthority() { CLEAT_CHECK(CreateAuthority(files_, "test authority").ok()); }

  const AuthorityFiles& GetFiles() const { return files_; }
  std::filesystem::path GetPath(const std::string& name) const { return directory_.GetPath(name); }

  // The file is named after the identity, so issuing that identity again replaces it.
  TlsFiles Issue(const PeerIdentity& identity,
                 std::chrono::seconds lifetime = kDefaultCredentialLifetime) const {
    const std::filesystem::path path = GetPath(identity.name + ".pem");
    CLEAT_CHECK(IssueCredential(files_, {.identity = identity, .lifetime = lifetime}, path).ok());
    return {files_.certificate, path, path};
  }

 private:
  TemporaryDirectory directory_{"/dev/shm"};
  AuthorityFiles files_ = {GetPath("authority.crt"), GetPath("authority.key")};
};

inline Buffer MakeRandomBuffer(size_t size, uint64_t seed) {
  Buffer buffer = Buffer::AllocateAligned(size);
  std::mt19937_64 random(seed);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    ViewBytes(word).copy(buffer.data() + offset, size - offset);
  }
  return buffer;
}

inline std::unique_ptr<IoThread> StartThread(const IoOptions& options = {}) {
  return *IoThread::Start("test", options);
}

// Evaluates `predicate` on the loop of `thread` until it is true. Returns false on timeout.
template <typename Predicate>
bool WaitUntil(IoThread& thread, Predicate predicate) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  for (bool satisfied = false; std::chrono::steady_clock::now() < deadline;) {
    thread.RunAndWait([&] { satisfied = predicate(); });
    if (satisfied) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

}  // namespace cleat
