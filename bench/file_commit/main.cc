// Times blocking commits through the volume API and through the file library, in alternating runs.

#include <cleat/cleat_file_cpp.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "base/units.h"
#include "common/program.h"

namespace cleat {
namespace {

constexpr uint64_t kLogBytes = 16 * kMiB;

struct CommitOptions {
  std::string volume_name;
  std::string socket_path;
  size_t commit_bytes = 4096;
  size_t commit_count = 2000;
  int interval_us = 0;
  int run_count = 5;
};

using WriteFunction = std::function<cleat_status(uint64_t offset, std::string_view data)>;

// Every byte of a commit changes, so that the file system cannot shorten it.
void MeasureCommits(const CommitOptions& options, std::string_view label,
                    const WriteFunction& write, std::string& log_contents) {
  std::vector<Duration> latencies;
  for (size_t index = 0; index < options.commit_count; ++index) {
    const uint64_t offset = index % (kLogBytes / options.commit_bytes) * options.commit_bytes;
    const std::string data(options.commit_bytes, static_cast<char>(log_contents[offset] % 127 + 1));
    log_contents.replace(offset, data.size(), data);
    std::this_thread::sleep_for(options.interval_us * 1us);
    const auto start_time = std::chrono::steady_clock::now();
    api::ThrowIfError(write(offset, data));
    latencies.push_back(std::chrono::steady_clock::now() - start_time);
  }
  std::ranges::sort(latencies);
  fmt::print("{}: p50 {:.1f} us, p99 {:.1f} us\n", label, latencies[latencies.size() / 2] / 1.0us,
             latencies[latencies.size() * 99 / 100] / 1.0us);
}

Status CompareCommits(const CommitOptions& options) {
  const api::Volume volume(api::Client(), options.volume_name, CLEAT_OPEN_WRITER);
  const api::File file({options.socket_path, CLEAT_OPEN_WRITER}, "commit-log", O_RDWR | O_CREAT);
  const WriteFunction write_volume = [&](uint64_t offset, std::string_view data) {
    return volume.Write(offset, data);
  };
  const WriteFunction write_file = [&](uint64_t offset, std::string_view data) {
    return file.Write(offset, data);
  };
  std::string volume_contents(kLogBytes, 'a');
  std::string file_contents = volume_contents;
  api::ThrowIfError(write_volume(0, volume_contents));
  api::ThrowIfError(write_file(0, file_contents));
  for (int index = 0; index < options.run_count; ++index) {
    MeasureCommits(options, "volume", write_volume, volume_contents);
    MeasureCommits(options, "file", write_file, file_contents);
  }
  std::string actual(kLogBytes, '\0');
  api::ThrowIfError(volume.Read(0, actual));
  if (actual != volume_contents) return {StatusCode::kCorruptData, "the volume has other data"};
  size_t length = 0;
  api::ThrowIfError(file.Read(0, actual, length));
  if (actual.substr(0, length) != file_contents)
    return {StatusCode::kCorruptData, "the file has other data"};
  return {};
}

}  // namespace

Status RunProgram(CLI::App& app, int argc, char** argv) {
  CommitOptions options;
  app.description("Compares a commit through the file library with a volume write");
  app.add_option("VOLUME", options.volume_name, "Is overwritten; needs CLEAT_CONFIG")->required();
  app.add_option("SOCKET", options.socket_path, "Of `cleat files` on another volume")->required();
  app.add_option("--commit-bytes", options.commit_bytes)->check(CLI::Range(uint64_t{1}, kLogBytes));
  app.add_option("--commit-count", options.commit_count, "In each run")->check(CLI::PositiveNumber);
  app.add_option("--interval-us", options.interval_us, "Idle time before each commit");
  app.add_option("--run-count", options.run_count);
  app.parse(argc, argv);
  try {
    return CompareCommits(options);
  } catch (const api::Error& error) {
    return {StatusCode::kIoError, "{}", error.what()};
  }
}

}  // namespace cleat
