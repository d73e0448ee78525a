#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/bench/benchmark.h"

namespace cleat::bench {

// src/cli/bench/README.md describes the fields.
nlohmann::ordered_json MakeReport(const BenchmarkOptions& options, const Measurement& measurement,
                                  bool include_histograms);

// Renders the result of MakeReport as text.
std::string FormatReport(const nlohmann::ordered_json& report);

}  // namespace cleat::bench
