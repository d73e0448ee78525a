# K6: `volume delete` destroyed an open volume

**Found in** the manual, which said that a silent client counts for 30 s. An independent test of the operator's tools (model-run) showed it three ways.

**Symptom.** Without `--force`, the command deleted a volume whose writer was paused, or cut off from the controllers while its writes were acknowledged. It also did so
after an etcd outage of 35 s, with a healthy client.

**Cause.** The leader knew of handles only from their reports, in memory, and forgot one after 30 s of silence. It refused reports while etcd was down, although its term could continue.

**Fix.** The open that stores a writer epoch also stores the handle in the volume's record. Only a close removes it: its own, or that of a later writer whose open succeeded. A leader
records reports during an etcd outage. A client tries each controller with its close.

| Rejected | Reason |
| --- | --- |
| One stored writer | A failed open would replace the running writer, and its close would clear the entry |
| Treating a closed connection as a dead client | A proxy or a firewall's reset closes it too |
| Storing readers | Nothing supersedes a killed reader, so its volume would need `--force` for ever. A reader has no writes to lose, and still expires after 30 s |

The first fix was incomplete: see [K132](k132-writer-from-before-upgrade.md) and [K135](k135-closed-writer-blocks-deletion.md).

**Cost.** A volume whose last writer was killed, or closed it while the controllers were down, needs `--force`; 30 s of waiting used to suffice. Closing a writer takes one etcd transaction.

**Tests.** `VolumeUseTest.SilentWriterBlocksDeletionUntilALaterWriterHasClosed` fails without the stored handles, and `FailedOpenDoesNotHideASilentWriter` covers the list.
`test_delete_of_open_volume_after_etcd_outage` covers the outage.
