# K662: late copies of a request undid later commands

**Found by** an independent test of late requests (model-run).

**How it showed.** A connection to the leader delayed its bytes, and the command went on through a standby. The first copy arrived later. A `volume delete` that had been refused deleted the volume. Other copies revived a deleted volume, grew a later volume of that name, or undid a limit, a drain or a restore.

**Cause.** An abandoned attempt stayed executable for ever. Only some successes were remembered, and no refusal. Most requests named their volume by name.

**Fix.** Each attempt carries a ticket of the leader, and `ChangeLedger` admits it ([rules](../../src/controller/README.md#commands)). It is in `ControllerClient` and the router, so a handler needs no code for it. The answer that has the ticket also gives the volume's ID. A command without an answer says that its outcome is unknown.

**Designs that were dropped before they were coded.** One ticket for the whole command leaves a killed command's request executable for the command's timeout, up to 10 minutes.
A ticket for each attempt still lets it overtake a later command within seconds, so tickets also order the changes of one volume or node. One order for the whole cluster would make concurrent creations refuse each other.
Ordering alone is not enough either: an execution that is still running could succeed after its repetition was refused, so attempts join it.

**Limit.** Results are not stored in etcd. After a change of leader, a command that is still running executes again, and relies on the tokens in the metadata.

**Cost.** One more round trip for each attempt, and a result in the leader's memory for 30 s. Nothing on the data path. Requests of 0.3.0 have no ticket and stay exposed, and so do requests to a leader of 0.3.0.

**Tests.** `LateRequestTest`, which delays and repeats every changing method, and fails if the controller serves a method that it does not list. `tests/reproductions/commands/test_late_requests.py`; two of its proxies now skip the request for the ticket, which has the same name.
