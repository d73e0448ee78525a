# K896: a command can be executed twice (narrowed)

**Found by** a review of [K662](k662-late-requests.md)'s fix (model-run).

## At a change of leader (fixed)

**Cause.** Results are only in the leader's memory. Limits and drains stored no token, so the repetition of a command whose answer was lost undid one that had run meanwhile.

**Fix.** The volume's record has the tokens of its last 8 changes of limits, and the node's record those of its last 4 drains and cancellations. A repeated drain that was cancelled meanwhile says so.
A command that changed nothing stores no token, and its repetition counts as its execution.

**Cost.** Up to 64 bytes in a volume's record, and 32 in a node's.

**Tests.** `RepetitionAtTheNextLeaderUndoesNoLaterCommand` and `RepeatedDrainAtTheNextLeaderUndoesNoCancellation` of `LateRequestTest` fail without the fix.

## A request of 0.3.0 (open)

It has no ticket, so a delayed copy equals the first request of a new command, byte for byte. Refusing both would stop the commands of 0.3.0 during an upgrade, and the snapshots of its clients.
`CopyWithoutATicketFollowsNoRefusal` is expected to fail.
