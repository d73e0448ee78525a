# K883: a killed process with unsynced writes cannot exit during an outage (open)

**Cause.** It is the cost of [K301's fix](k301-unmount-beside-namespace.md): a `close` waits for its process's writes, also the one at its exit.

**Why it stays.** The mount receives the same requests in both of these histories, so ending the wait would trade it for a loss.

| The exit could end at once | It must wait |
| --- | --- |
| The process is killed, and the mount stays until the outage has ended | The process is killed, the directory is unmounted beside another mount namespace, and a new writer fences the mount before it has sent the writes |

That is a choice of safety, and no proof: a killed process has seen no `close` return, and an unmount during an outage of over 30 s loses those writes too.

Keeping the mount busy in the process's place, so that an unmount waits instead, was considered and not built. A reader would then miss writes of a process that has exited, although its `close` promises them.

A mount that writes through has no such wait, and that is the default before Linux 6.18.

**Test.** `test_killed_process_exits_during_outage`, an expected failure.
