#include "controller/volumes/open_writers.h"

#include <algorithm>

#include "controller/volumes/volume_users.h"

namespace cleat {
namespace {

using WriterList = google::protobuf::RepeatedPtrField<proto::OpenWriter>;

// A live writer must stay listed while its successors try to open: it is their witness (M5).
constexpr int kMaxOpenWriters = 16;

template <typename Writers>
auto FindEntry(Writers& writers, uint64_t handle_id) {
  return handle_id == 0 ? writers.end()
                        : std::ranges::find(writers, handle_id, &proto::OpenWriter::handle_id);
}

void EvictWriter(WriterList& writers) {
  const auto opening = std::ranges::find_if(writers, &proto::OpenWriter::is_opening);
  if (opening != writers.end()) {
    writers.erase(opening);
    return;
  }
  // The first entry now stands for the next one too, so only a successor of both can remove it.
  writers[0].clear_handle_id();
  writers[0].set_writer_epoch(std::max(writers[0].writer_epoch(), writers[1].writer_epoch()));
  writers.erase(writers.begin() + 1);
}

// The entry may be from a late copy of the handle's open, whose epoch no client has learned.
bool CorrectEntry(proto::VolumeRecord& volume, const proto::ReportUseRequest& report) {
  WriterList& writers = *volume.mutable_open_writers();
  const auto entry = FindEntry(writers, report.user().handle_id());
  if (entry == writers.end() || report.writer_epoch() == 0 ||
      report.writer_epoch() == entry->writer_epoch()) {
    return false;
  }
  if (entry->is_opening() || report.writer_epoch() <= volume.closed_writer_epoch()) {
    writers.erase(entry);
  } else {
    entry->set_writer_epoch(report.writer_epoch());
  }
  return true;
}

bool AddUnlistedWriter(proto::VolumeRecord& volume, const proto::ReportUseRequest& report,
                       const PeerIdentity& peer) {
  const WriterEpoch epoch = report.writer_epoch();
  const auto may_be_successor = [epoch](const proto::OpenWriter& writer) {
    return !writer.is_opening() && (writer.writer_epoch() == 0 || writer.writer_epoch() >= epoch);
  };
  const bool is_superseded =
      volume.closed_writer_epoch() != 0 && epoch <= volume.closed_writer_epoch();
  if (!report.has_fenced() || is_superseded ||
      FindOpenWriter(volume, report.user().handle_id()) != nullptr ||
      std::ranges::any_of(volume.open_writers(), may_be_successor)) {
    return false;
  }
  AddOpenWriter(volume, report.user(), epoch, peer, /*is_opening=*/false);
  return true;
}

bool RemoveClosedWriter(proto::VolumeRecord& volume, const proto::ReportUseRequest& report) {
  const proto::OpenWriter* const closed = FindOpenWriter(volume, report.user().handle_id());
  if (closed == nullptr) return false;
  WriterList remaining;
  for (const proto::OpenWriter& writer : volume.open_writers()) {
    if (&writer == closed || (report.has_fenced() && IsPredecessor(volume, writer, *closed)))
      continue;
    *remaining.Add() = writer;
  }
  // Its fences follow the records of its predecessors, so its report replaces theirs.
  if (report.has_fenced()) {
    volume.set_closed_writer_epoch(std::max(volume.closed_writer_epoch(), closed->writer_epoch()));
    volume.set_has_all_acknowledgments(
        !report.witness_reports().empty() &&
        (!report.has_unidentified_acknowledgments() || !report.unanswered_chunk_indexes().empty()));
    volume.clear_unanswered_chunk_indexes();
    if (report.has_unidentified_acknowledgments())
      *volume.mutable_unanswered_chunk_indexes() = report.unanswered_chunk_indexes();
  }
  *volume.mutable_open_writers() = std::move(remaining);
  return true;
}

}  // namespace

const proto::OpenWriter* FindOpenWriter(const proto::VolumeRecord& volume, uint64_t handle_id) {
  const auto entry = FindEntry(volume.open_writers(), handle_id);
  return entry == volume.open_writers().end() ? nullptr : &*entry;
}

const proto::OpenWriter* FindLastWriter(const proto::VolumeRecord& volume) {
  const proto::OpenWriter* last = nullptr;
  for (const proto::OpenWriter& writer : volume.open_writers()) {
    if (!writer.is_opening() && (last == nullptr || IsPredecessor(volume, *last, writer)))
      last = &writer;
  }
  return last;
}

bool IsPredecessor(const proto::VolumeRecord& volume, const proto::OpenWriter& writer,
                   const proto::OpenWriter& successor) {
  if (writer.writer_epoch() != 0) {
    return writer.writer_epoch() < successor.writer_epoch();
  }
  // Release 0.2.0 stored no epochs, and listed the oldest first.
  for (const proto::OpenWriter& entry : volume.open_writers()) {
    if (&entry == &successor) return false;
    if (&entry == &writer) return true;
  }
  return false;
}

void AddOpenWriter(proto::VolumeRecord& volume, const proto::VolumeUser& user,
                   WriterEpoch writer_epoch, const PeerIdentity& peer, bool is_opening) {
  WriterList& writers = *volume.mutable_open_writers();
  if (writers.size() >= kMaxOpenWriters) EvictWriter(writers);
  proto::OpenWriter& writer = *writers.Add();
  writer.set_handle_id(user.handle_id());
  writer.set_writer_epoch(writer_epoch);
  writer.set_description(DescribeUser(user, peer));
  writer.set_is_opening(is_opening);
}

Result<bool> CompleteOpen(proto::VolumeRecord& volume, uint64_t handle_id,
                          WriterEpoch writer_epoch) {
  WriterList& writers = *volume.mutable_open_writers();
  const auto entry = FindEntry(writers, handle_id);
  if (entry == writers.end() ||
      (entry->is_opening() && writer_epoch != 0 && entry->writer_epoch() != writer_epoch)) {
    return Status(StatusCode::kAlreadyExists, "the open of volume {} was superseded",
                  volume.name());
  }
  const bool was_opening = entry->is_opening();
  entry->clear_is_opening();
  return was_opening;
}

void RemoveOpeningWriter(proto::VolumeRecord& volume, uint64_t handle_id) {
  WriterList& writers = *volume.mutable_open_writers();
  const auto entry = FindEntry(writers, handle_id);
  if (entry != writers.end() && entry->is_opening()) writers.erase(entry);
}

bool UpdateOpenWriters(proto::VolumeRecord& volume, const proto::ReportUseRequest& report,
                       const PeerIdentity& peer) {
  bool has_changed = CorrectEntry(volume, report);
  has_changed |= AddUnlistedWriter(volume, report, peer);
  if (report.is_closed()) has_changed |= RemoveClosedWriter(volume, report);
  return has_changed;
}

}  // namespace cleat
