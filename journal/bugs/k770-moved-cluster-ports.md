# K770: `dev up` gave the ports of a moved cluster to another

**Found in** CI, where one test's `cleat dev up` got "Address already in use". An independent test of the operator's tools (model-run) traced it.

**Cause.** The registry reserves ports through a link to each cluster's directory. A move leaves that link dangling, so the next `dev up` took the cluster
for deleted, and drew its own ports at random from all others. It binds them a second later, so the moved cluster found them free too.
One integration test holds that state for over a second, and each `dev up` beside it collided with a probability of 1.2%.

**Fix.** The registry remembers the last port that it gave out, and continues from there. A moved cluster's ports are given out again only after all
others, which is after about 1,500 further clusters. A cluster that is moved and stays stopped for that long can find a port taken, as by any other program.

| Rejected | Why |
| --- | --- |
| The moved cluster gives up the ports that another has reserved | An etcd member's peer port cannot change, so the restart would still fail. A copy of a stopped cluster also shares its original's ports, on purpose |
| Keep the reservations of vanished directories | A move and a deletion look alike, and one run of the tests deletes enough clusters to use up every port |

**Cost.** One small durable write for each `dev up`.

**Test.** `test_moved_cluster_keeps_ports_that_another_has_reserved`, in a network namespace with 36 usable ports.
