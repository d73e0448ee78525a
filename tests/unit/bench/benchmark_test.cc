#include "cli/bench/benchmark.h"

#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/bench/presets.h"
#include "cli/bench/report.h"
#include "cli/bench/worker.h"
#include "unit/bench/fake_backend.h"

namespace cleat::bench {
namespace {

using ::testing::HasSubstr;

class BenchmarkTest : public ::testing::Test {
 protected:
  void SelectWorkload(const std::string& text) {
    options.workload = *ParseWorkload(text, "test");
    options.workload.working_set_bytes = 16 * kMiB;
    options.workload.log_bytes = kMiB;
    options.workload.warmup = 0s;
    options.workload.duration = 200ms;
    options.workload.rate = std::min(options.workload.rate, 2000.0);
    options.generator.backlog_timeout = 1h;
  }
  void SelectPreset(const std::string& name) { SelectWorkload(GetPresets().at(name)); }

  Result<Measurement> RunInChildProcesses() {
    return RunBenchmark(options, [this]() -> Result<std::unique_ptr<Backend>> {
      return std::make_unique<FakeBackend>(storage);
    });
  }

  // Unlike RunInChildProcesses, this changes `storage`. The freeze begins with the load.
  Result<Measurement> RunInThisProcess(Duration freeze_duration = 0s) {
    Worker worker(options, 0, 1, std::make_unique<FakeBackend>(storage));
    CLEAT_RETURN_IF_ERROR(worker.InspectVolumes());
    CLEAT_RETURN_IF_ERROR(worker.PrepareVolumes());
    storage.frozen_from = BenchClock::now();
    storage.frozen_until = storage.frozen_from + freeze_duration;
    worker.RunLoad(storage.frozen_from);
    return worker.ReadBackVolumes();
  }

  nlohmann::ordered_json GetReport(const Result<Measurement>& measurement) const {
    return MakeReport(options, *measurement, /*include_histograms=*/true);
  }

  FakeStorage storage;
  BenchmarkOptions options{.volume_names = {"a"}};
};

TEST_F(BenchmarkTest, SeedRepeatsTheDueTimesWhateverTheLatency) {
  SelectPreset("database");
  options.generator.seed = 1;
  const auto expected = GetReport(RunInThisProcess())["streams"];
  const auto delayed = GetReport(RunInThisProcess(/*freeze_duration=*/50ms))["streams"];
  for (const auto& [name, stream] : expected.items()) {
    EXPECT_EQ(delayed[name]["count"], stream["count"]) << name;
  }
}

TEST_F(BenchmarkTest, EveryPresetPassesOnCorrectStorage) {
  options.volume_names = {"a", "b", "c"};
  for (const auto& [name, text] : GetPresets()) {
    SCOPED_TRACE(name);
    SelectPreset(name);
    options.workload.process_count = 2;
    const Result<Measurement> measurement = RunInChildProcesses();
    ASSERT_TRUE(measurement.ok()) << measurement.status().message();
    EXPECT_TRUE(GetVerdict(*measurement).ok()) << GetVerdict(*measurement).message();
    EXPECT_GE(measurement->read_back_bytes, 3 * kMiB);
    EXPECT_THAT(FormatReport(GetReport(measurement)), HasSubstr(" 0 mismatches"));
  }
}

TEST_F(BenchmarkTest, LoadsShareThePreparedVolumesAndAreMeasuredSeparately) {
  SelectPreset("t1");
  Result<Benchmark> benchmark =
      Benchmark::Prepare(options, [this]() -> Result<std::unique_ptr<Backend>> {
        return std::make_unique<FakeBackend>(storage);
      });
  ASSERT_TRUE(benchmark.ok());
  EXPECT_TRUE(GetReport(benchmark->RunLoad(options.workload, {}))["totals"].contains("writes"));

  // Periodic, because a closed loop may submit its last read after the measured interval.
  SelectWorkload(
      "rate = 1000\n[[stream]]\nname='r'\noperation='read'\nsize='16KiB'\narrival='periodic'");
  options.workload.duration = 200500us;
  const auto report = GetReport(benchmark->RunLoad(options.workload, options.generator));
  EXPECT_EQ(report["ok"], true);
  EXPECT_FALSE(report["totals"].contains("writes"));
  EXPECT_EQ(report["totals"]["reads"]["count"], 200);
  EXPECT_EQ(report["verified_read_count"], 200);

  SelectPreset("commit-log");
  EXPECT_THAT(benchmark->RunLoad(options.workload, {}).status().message(),
              HasSubstr("does not fit volume 'a'"));
}

TEST_F(BenchmarkTest, ReadBackDetectsOneLostWrite) {
  SelectPreset("t1");
  options.workload.prefill = false;
  options.workload.streams[0].pattern = Pattern::kSequential;
  storage.handle_request = [this, write_count = 0](const FakeStorage::Request& request) mutable {
    if (request.operation != Operation::kWrite || ++write_count != 10) storage.Apply(request);
    return Status();
  };
  const Result<Measurement> measurement = RunInChildProcesses();
  EXPECT_EQ(measurement->mismatch_count, 1);
  EXPECT_EQ(GetVerdict(*measurement).code(), StatusCode::kCorruptData);
  EXPECT_THAT(measurement->first_mismatch, HasSubstr("volume 'a'"));
  EXPECT_EQ(GetReport(measurement)["ok"], false);
}

TEST_F(BenchmarkTest, DetectsOneFlippedBitInAReadOnlyHandle) {
  SelectPreset("database");
  options.overwrite = true;
  storage.handle_request = [this, read_count = 0](const FakeStorage::Request& request) mutable {
    storage.Apply(request);
    if (!request.is_writer && ++read_count == 20) request.read_buffer[777] ^= 1;
    return Status();
  };
  EXPECT_EQ(RunInChildProcesses()->mismatch_count, 1);
}

TEST_F(BenchmarkTest, FailedRequestEndsTheRun) {
  SelectPreset("t1");
  options.workload.duration = 1h;
  storage.handle_request = [this](const FakeStorage::Request& request) {
    if (request.range.length == 16 * kKiB) return Status(StatusCode::kFenced, "fenced");
    storage.Apply(request);
    return Status();
  };
  const Result<Measurement> measurement = RunInChildProcesses();
  EXPECT_THAT(std::string(GetVerdict(*measurement).message()), HasSubstr("fenced"));
  EXPECT_EQ(measurement->read_back_bytes, 0);
}

TEST_F(BenchmarkTest, RefusedBulkWriteEndsTheRun) {
  SelectPreset("t8");
  options.workload.duration = 1h;
  storage.refused_length = 512 * kKiB;
  EXPECT_THAT(std::string(GetVerdict(*RunInChildProcesses()).message()), HasSubstr("refused"));
}

TEST_F(BenchmarkTest, SmallWriteDoesNotOvertakeABulkWriteThatItOverlaps) {
  std::string text = "rate = 200\n";
  for (const char* size : {"1MiB", "4KiB"}) {
    text +=
        fmt::format("[[stream]]\nname='{0}'\nsize='{0}'\nregion='log'\narrival='periodic'\n", size);
  }
  SelectWorkload(text);
  const Result<Measurement> measurement = RunInChildProcesses();
  EXPECT_EQ(measurement->mismatch_count, 0) << measurement->first_mismatch;
  EXPECT_GT(measurement->read_back_bytes, 0);
}

TEST_F(BenchmarkTest, ReportsAKilledWorker) {
  SelectPreset("t1");
  storage.handle_request = [](const FakeStorage::Request&) {
    raise(SIGKILL);
    return Status();
  };
  EXPECT_THAT(std::string(RunInChildProcesses().status().message()), HasSubstr("worker process"));
}

TEST_F(BenchmarkTest, FreezeShowsInEverySampleThatWasDue) {
  // With depth 1, a generator that measured from submission would report one slow sample.
  for (const char* keys : {"", "depth = 1", "depth = 1\ngroup_commit = '64KiB'"}) {
    SCOPED_TRACE(keys);
    SelectWorkload(fmt::format(
        "rate = 1000\n[[stream]]\nname = 'w'\nsize = '4KiB'\narrival = 'periodic'\n{}", keys));
    options.workload.duration = 500500us;
    const auto writes = GetReport(RunInThisProcess(1s))["streams"]["w"];
    EXPECT_EQ(writes["count"], 500);
    EXPECT_GE(writes["latency_histogram_ns"][0][0], 500'000'000);
    EXPECT_GE(writes["latency_us"]["max"], 999'000);
    EXPECT_EQ(writes["requests_per_second"], 0);
  }
}

TEST_F(BenchmarkTest, OverloadCountsUnsubmittedRequests) {
  SelectWorkload("rate = 1000\n[[stream]]\nname='w'\nsize='4KiB'\narrival='periodic'\ndepth=1");
  options.workload.duration = 100500us;
  options.generator.backlog_timeout = 0s;
  const auto report = GetReport(RunInThisProcess(300ms));
  EXPECT_GE(report["unsubmitted_count"], 99);
  EXPECT_EQ(report["streams"]["w"]["count"], 100);
}

TEST_F(BenchmarkTest, WarmUpIsNotMeasured) {
  SelectWorkload("rate = 1000\n[[stream]]\nname = 'w'\nsize = '4KiB'\narrival = 'periodic'");
  options.workload.warmup = 100500us;
  EXPECT_EQ(GetReport(RunInThisProcess())["streams"]["w"]["count"], 200);
}

TEST_F(BenchmarkTest, RunsAgainOnABenchmarkedVolume) {
  for (const bool prefill : {true, false, true}) {
    SelectPreset("database");
    options.workload.prefill = prefill;
    EXPECT_TRUE(GetVerdict(*RunInThisProcess()).ok());
  }
}

TEST_F(BenchmarkTest, RefusesForeignDataWithoutFencingItsWriter) {
  SelectPreset("t1");
  options.volume_names = {"a", "b"};
  for (const uint64_t offset : {uint64_t{0}, 3 * kMiB}) {
    storage = {};
    storage.pages[{"b", offset}][100] = 'x';
    EXPECT_THAT(std::string(RunInThisProcess().status().message()),
                HasSubstr("volume 'b': it holds data"));
    EXPECT_EQ(storage.writer_open_count, 0);
  }
  options.overwrite = true;
  EXPECT_TRUE(GetVerdict(*RunInThisProcess()).ok());
}

TEST_F(BenchmarkTest, RefusesABenchmarkedVolumeThatWasFormatted) {
  SelectPreset("t1");
  ASSERT_TRUE(RunInThisProcess().ok());
  storage.pages[{"a", 0}][1080] = 'S';
  EXPECT_EQ(RunInThisProcess().status().code(), StatusCode::kConflict);
}

TEST_F(BenchmarkTest, RejectsBadVolumeLists) {
  SelectPreset("t1");
  const auto get_error = [this](std::vector<std::string> names) {
    options.volume_names = std::move(names);
    return std::string(RunInChildProcesses().status().message());
  };
  EXPECT_THAT(get_error({}), HasSubstr("NAME is required"));
  EXPECT_THAT(get_error({"a", "a"}), HasSubstr("'a' is listed twice"));
  EXPECT_THAT(get_error({"a", "missing"}), HasSubstr("'missing': no such volume"));
}

}  // namespace
}  // namespace cleat::bench
