#pragma once

#include "base/units.h"
#include "rpc/routing.pb.h"
#include "rpc/wire.h"

namespace cleat {

// A controller that is not the leader answers kNotLeader. An unknown or deleted volume is
// kNotFound.
inline constexpr Method<proto::OpenVolumeRequest, proto::VolumeRoutes> kOpenVolume{70, kReaders};
inline constexpr Method<proto::GetRoutesRequest, proto::VolumeRoutes> kGetRoutes{71, kReaders};

// An open handle reports at this interval. The leader keeps the reports in memory only.
inline constexpr Duration kUseReportInterval = 10s;
// An idle writer learns from the response that a merge needs it (M5), so this must leave time
// within the stall bound of any lease.
inline constexpr Duration kWriterReportInterval = 3s;
inline constexpr Method<proto::ReportUseRequest, proto::ReportUseResponse> kReportUse{75, kReaders};

}  // namespace cleat
