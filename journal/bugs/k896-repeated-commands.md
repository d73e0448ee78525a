# K896: a command can be executed twice (open)

**Found by** a review of [K662](k662-late-requests.md)'s fix (model-run). Neither case has had an attempt, for these reasons.

| Case | Why it stays | Expected failure in `LateRequestTest` |
| --- | --- | --- |
| A request of 0.3.0 is delayed beyond its refusal | It has no ticket, so a delayed copy equals the first request of a new command, byte for byte. Refusing both would stop the commands of 0.3.0 during an upgrade | `CopyWithoutATicketFollowsNoRefusal` |
| The leader changes before a running command gets its answer | Results are only in the leader's memory. Limits and drains store no token, so the repetition undoes a command that ran meanwhile. A fix must store a token in each of their transactions | `RepetitionAtTheNextLeaderUndoesNoLaterCommand` |
