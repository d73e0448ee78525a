#pragma once

// VolumeRecord::open_writers. Silence does not show that a writer has ended, so the record lists it
// until it or a successor closes (M5). A handle has one entry, and uses one writer epoch. Requests
// may arrive late or twice, so only the epochs order the entries.

#include "base/ids.h"
#include "rpc/metadata.pb.h"
#include "rpc/routing_methods.h"

namespace cleat {

// Returns null if the handle has no entry.
const proto::OpenWriter* FindOpenWriter(const proto::VolumeRecord& volume, uint64_t handle_id);
// Returns the latest writer whose open has completed, or null.
const proto::OpenWriter* FindLastWriter(const proto::VolumeRecord& volume);
// Whether the fences of `successor`, which is an entry of `volume`, follow the records of `writer`.
bool IsPredecessor(const proto::VolumeRecord& volume, const proto::OpenWriter& writer,
                   const proto::OpenWriter& successor);

// The handle must have no entry.
void AddOpenWriter(proto::VolumeRecord& volume, const proto::VolumeUser& user,
                   WriterEpoch writer_epoch, const PeerIdentity& peer, bool is_opening);
// For the size check of a writer. Returns whether `volume` has changed. Fails with kAlreadyExists,
// which restarts the open, if its entry was removed. A `writer_epoch` of zero matches any.
Result<bool> CompleteOpen(proto::VolumeRecord& volume, uint64_t handle_id,
                          WriterEpoch writer_epoch);
// Its open can then not complete, so no merge needs it as a witness.
void RemoveOpeningWriter(proto::VolumeRecord& volume, uint64_t handle_id);
// Removes a writer that has closed, and those that it has fenced. Adds one that opened before the
// record was upgraded or restored. Returns whether `volume` has changed.
bool UpdateOpenWriters(proto::VolumeRecord& volume, const proto::ReportUseRequest& report,
                       const PeerIdentity& peer);

}  // namespace cleat
