# K210: After an outage of the writer's network, no handover happened for 5 minutes

**Found by** an independent test of recorded histories (model-run).

**Cause.** All three members were marked unusable, so none was better.

**Fix.** Three marks count as none, and the rule of [K212](k212-primary-cannot-reach-member.md) moves the primary.

**Tests.** `PartialPartitionTest.EarlierOutageOfTheWriterDoesNotPreventAHandover`, `test_failed_links.py`.
