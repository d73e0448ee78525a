#include "store/replica/metadata_writer.h"

#include <utility>

namespace cleat {
namespace {

// Only values that have changed are checked: the others may have been read from the disk.
void CheckTransition(const ReplicaMetadata& durable, const ReplicaMetadata& next) {
  CLEAT_CHECK(next.image_id == durable.image_id && next.chunk == durable.chunk);
  CLEAT_CHECK(next.sealed_epoch >= durable.sealed_epoch);
  CLEAT_CHECK(next.checkpoint.seq >= durable.checkpoint.seq);
  CLEAT_CHECK(next.applying_seq >= durable.applying_seq);
  CLEAT_CHECK(next.image_valid_at >= durable.image_valid_at);
  CLEAT_CHECK(next.layers.frozen_id >= durable.layers.frozen_id);
  if (next.layers.head_number == durable.layers.head_number) {
    CLEAT_CHECK(next.image.page_generations.size() >= durable.image.page_generations.size());
    CLEAT_CHECK(durable.image.table_id == 0 || next.image.table_id == durable.image.table_id);
    CLEAT_CHECK(durable.image.has_version1_pages || !next.image.has_version1_pages);
  }
  if (next.checkpoint.seq == durable.checkpoint.seq) return;
  CLEAT_CHECK(next.floor.seq == 0 || next.floor.seq > next.checkpoint.seq);
  CLEAT_CHECK(next.overflow_seq == 0 || next.overflow_seq > next.checkpoint.seq);
  CLEAT_CHECK(!next.copy_target);
}

}  // namespace

ReplicaMetadataWriter::ReplicaMetadataWriter(ReplicaContext& context, ReplicaOwner& owner,
                                             ReplicaMetadata metadata,
                                             std::shared_ptr<LogEntry> entry)
    : context_(context),
      owner_(owner),
      durable_(std::move(metadata)),
      next_(durable_),
      entry_(std::move(entry)),
      is_created_(entry_ != nullptr) {}

Status ReplicaMetadataWriter::CheckUsable() const {
  CLEAT_RETURN_IF_ERROR(context_.log.GetFailure());
  if (!is_deleted_) return {};
  return {StatusCode::kNotFound, "the replica of chunk {} was deleted", durable_.chunk};
}

Task<Status> ReplicaMetadataWriter::SaveNext(bool is_requested) {
  if (Status status = CheckUsable(); !status.ok()) return MakeCompletedTask(std::move(status));
  CheckTransition(durable_, next_);
  auto entry = std::make_shared<LogEntry>(EncodeDescriptor(next_), Buffer());
  bytes_since_save_ = 0;
  const Promise<Status> promise;
  context_.log.AppendMetadata(
      {.entry = entry,
       .predecessor = std::exchange(entry_, entry),
       .is_requested = is_requested,
       .on_completion = [this, owner = owner_.shared_from_this(), metadata = next_, promise,
                         token = log_writes_.BeginOperation()](const Status& status) mutable {
         if (status.ok()) InstallMetadata(std::move(metadata));
         promise.Set(status);
       }});
  UpdateCharge();
  return promise.GetTask();
}

void ReplicaMetadataWriter::InstallMetadata(ReplicaMetadata metadata) {
  const bool has_new_log = metadata.floor.seq > durable_.floor.seq ||
                           metadata.started_epoch != durable_.started_epoch ||
                           metadata.started_last_seq != durable_.started_last_seq ||
                           metadata.started_runs != durable_.started_runs;
  context_.has_layer_changes |= metadata.layers.frozen != durable_.layers.frozen;
  durable_ = std::move(metadata);
  is_created_ = true;
  owner_.HandleSavedMetadata(has_new_log);
}

void ReplicaMetadataWriter::SetHints(const ReplicaHints& hints) {
  // After a restart, a lagging member fetches the records above the stored `complete_prefix`.
  constexpr uint64_t kSaveIntervalBytes = 8 * kMiB;
  const ReplicaHints previous = std::exchange(next_.hints, hints);
  // A later epoch's start has stored zero or an older value, which may be below a copied
  // checkpoint, and an idle chunk logs no further metadata.
  const Floor prefix = hints.complete_prefix;
  const bool is_first_of_epoch =
      previous.complete_prefix.seq == 0 || previous.complete_prefix.epoch != prefix.epoch;
  if ((is_first_of_epoch && prefix.seq != 0 && prefix.epoch > 1) ||
      (previous.scrub_time != 0 && previous.scrub_time != hints.scrub_time) ||
      bytes_since_save_ >= kSaveIntervalBytes) {
    std::ignore = SaveNext(/*is_requested=*/false);
  }
}

void ReplicaMetadataWriter::SetRecoveredRequestTable(const RequestTable& table) {
  CLEAT_CHECK(durable_.has_request_table_file);
  next_.checkpoint.request_table = durable_.checkpoint.request_table = table;
}

Task<Status> ReplicaMetadataWriter::AppendDeletion(std::shared_ptr<LogEntry> deletion) {
  CLEAT_CHECK(is_deleted_);
  const Promise<Status> logged;
  context_.log.AppendMetadata(
      {.entry = std::move(deletion),
       .predecessor = std::move(entry_),
       .on_completion = [logged](const Status& status) { logged.Set(status); }});
  UpdateCharge();
  return logged.GetTask();
}

void ReplicaMetadataWriter::UpdateCharge() {
  CLEAT_CHECK(context_.metadata_charge >= charge_);
  const uint64_t charge = entry_ ? context_.log.GetCharge(*entry_) : 0;
  context_.metadata_charge += charge - std::exchange(charge_, charge);
}

}  // namespace cleat
