#pragma once

#include "client/use_reporter.h"
#include "client/volume_writer.h"

namespace cleat {

// The contents of an open volume's reports to the controller. Those of a writer make it the witness
// of its acknowledged writes (M5). Not thread-safe.
class VolumeUse final : public UseReporter::Source {
 public:
  // `identity` has the fields that are the same in every report.
  VolumeUse(Router& router, VolumeWriter& writer, proto::ReportUseRequest identity)
      : router_(router), writer_(writer), identity_(std::move(identity)) {}

  void MarkOpenSucceeded() { identity_.set_has_fenced(true); }
  void MarkReadSucceeded() { has_read_ = true; }

  bool IsWitness() const override {
    return identity_.writer_epoch() != 0 || identity_.recovery_writer_epoch() != 0;
  }
  WitnessRequests& GetWitnessRequests() override { return router_.GetWitnessRequests(); }
  proto::ReportUseRequest BuildReport() override;
  proto::ReportUseRequest BuildCloseReport() override;

 private:
  proto::ReportUseRequest BuildCommonFields() const;
  proto::WitnessReport& AddWitnessReport(proto::ReportUseRequest& request, uint64_t chunk_index);

  Router& router_;
  VolumeWriter& writer_;
  proto::ReportUseRequest identity_;
  bool has_read_ = false;
};

}  // namespace cleat
