#include "cli/monitoring/volume_waits.h"

namespace cleat {
namespace {

// Returns the sum of the means.
template <typename Cause, typename Names>
double AddMeanWaits(const WaitTimes<Cause>& times, const Names& names,
                    std::map<std::string, double>& means) {
  double sum = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    const double mean = times.request_count == 0 ? 0
                                                 : static_cast<double>(times.total_us[index]) /
                                                       static_cast<double>(times.request_count);
    means[names[index]] = mean;
    sum += mean;
  }
  return sum;
}

}  // namespace

std::map<std::string, double> ComputeMeanWaits(const VolumeWaits& waits) {
  std::map<std::string, double> means;
  AddMeanWaits(waits.client, kClientWaitNames, means);
  const double primary_us = AddMeanWaits(waits.primary, kPrimaryWaitNames, means);
  const double round_trip_us = means.extract("round_trip").mapped();
  means["network_or_thread"] = std::max(round_trip_us - primary_us, 0.0);
  return means;
}

}  // namespace cleat
