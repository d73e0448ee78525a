# A resize fenced the only writer

**Found by** independent tests of the client and of the operator's tools (model-run).

**Symptom.** After another process's open had timed out, or after a metadata restore, the only writer worked until the volume grew. Its first write
to a new chunk then fenced it for good.

**Cause.** A new chunk started at the volume's writer epoch, which in both cases belongs to no writer. That was deliberate: an open that is still
fencing has the old size, and would otherwise leave the new chunk to the earlier writer.

**Fix.** A resize asks the primary and another member of the last chunk for its writer epoch, and new chunks start at that. A writer asks for the size again
after its fences, waits while a resize is in progress, and starts again if the size has changed. So either the resize sees the fence, or the writer sees the
size. The leader reads its key in etcd before it answers, so this depends on no clock. Epochs that went to a client or came from a controller without the check
count as before, as does the volume's epoch if a member does not report its own.

**Option not taken.** Storing in etcd that an open has succeeded costs a write for each open, and a restore loses it.

**Cost.** One more request and one etcd read for each open of a writer. A resize waits while the last chunk does not serve.

**Left.** [K163](k163-restore-completes-resize.md), [K158](k158-restore-forgets-old-open.md) and [K159](k159-resize-adopts-voided-fence.md) were further gaps.

**Tests.** `ResizeWriterEpochTest`, `test_resize_fences_only_writer`, `test_resize_after_restore_fences_writer`.
