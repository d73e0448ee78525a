# K209: No failover completed while the leader's path to etcd dropped large packets

**Found by** an independent test of recorded histories (model-run).

**Cause.** Probes and keepalives are small, and a batch of grants is not.

**Fix.** Each probe of an etcd member carries 10 KiB of white space. The controller then uses another member, or loses its session.

**Cost.** 40 KiB/s from each controller to each etcd member.

**Test.** `test_failed_links.py`.
