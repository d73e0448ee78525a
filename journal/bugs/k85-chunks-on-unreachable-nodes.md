# K85: New chunks went to nodes that their peers could not reach

**Found by** an independent test of operations (model-run).

**Symptom.** After two chunkservers were added behind a closed firewall, a resize made the volume impossible to open as a writer.

**Cause.** Only nodes that share a chunk exchange pings, and placement prefers empty nodes.

**Fix.** The leader has nodes without pings connect to established ones, in both directions (`PeerProber`). Placement takes unreachable nodes last,
`cleat status` names them, and a resize needs reachable nodes on two racks. The controller does not connect itself: its path says nothing about the peers'.

**Mistakes,** shown by an independent test (model-run). A probe first had 700 ms, too little for handshakes at a round trip of 300 ms; it has 2 s
(`test_slow_links_count_as_unreachable`). The balancer gave unreachable nodes learners, and they then vouched for each other. It now passes them over, and only
members count (`test_unreachable_nodes_vouch_for_each_other`).

**Cost.** A creation or resize waits for a new node's first probe, for at most 3 s. An empty node causes two connections every 5 s.

**Left.** A node that its peers reach, and a client does not, is not detected. The client then uses another member.

**Tests.** `PartialPartitionTest.NewChunksAvoid*` and `.ResizeIsRefused*`, `test_resize_onto_unreachable_nodes`.
