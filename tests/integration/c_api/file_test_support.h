#pragma once

// For the programs that test_file_library.py runs, with a writer's and a reader's daemon.

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

namespace cleat::api {

inline std::string GetTestVariable(const std::string& suffix) {
  const char* value = std::getenv(("CLEAT_TEST_" + suffix).c_str());
  if (value == nullptr) throw std::runtime_error("CLEAT_TEST_" + suffix + " is not set");
  return value;
}

inline pid_t GetWriterDaemonPid() { return std::stoi(GetTestVariable("WRITER_PID")); }

inline void WaitUntil(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(120);
  while (!condition()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

inline void PauseWriterDaemon() {
  kill(GetWriterDaemonPid(), SIGSTOP);
  for (const auto& task :
       std::filesystem::directory_iterator("/proc/" + GetTestVariable("WRITER_PID") + "/task")) {
    WaitUntil([&] {
      std::string line;
      return !std::getline(std::ifstream(task.path() / "stat"), line) ||
             line.find(") T ") != std::string::npos;
    });
  }
}

inline pid_t StartChild(const std::function<void()>& function) {
  const pid_t pid = fork();
  if (pid != 0) return pid;
  EXPECT_NO_THROW(function());
  std::fflush(stdout);
  _exit(testing::Test::HasFailure() ? 1 : 0);
}

// Returns the status of waitpid(2).
inline int WaitForChild(pid_t pid) {
  int status = -1;
  waitpid(pid, &status, 0);
  return status;
}

}  // namespace cleat::api
