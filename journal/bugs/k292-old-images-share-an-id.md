# K292: another member's outdated image is served after an upgrade

**Found by** a follow-up test of K290 (model-run).

**Symptom.** On a volume of release 0.1.0, a stopped member's image was replaced with an outdated one of another member. Once it was primary, 3 of 16 reads returned overwritten data.

**Cause.** Images from before K290's fix keep their IDs, which are equal on all members. A foreign table page then passes if its generation fits.

**Fix.** Each table gets an ID with 31 random bits, which the log stores before any page has it. After a store opens, it rewrites the tables of
version 1 in place, 256 pages in each update. Both versions are accepted until an image's last update is durable. A start that finds another ID
in the witness page reports the replica as lost, and leaves the file as it is.

| Option | Result |
| --- | --- |
| Rewrite before the store opens | A disk with 400 full chunks has 8 GiB of tables, and a full btrfs could not start |
| Write a new file and rename it | Needs free space, and copies the data too |
| Add a random amount to the generation | No new format. But the accepted range grows with a page's age: after 10 million updates it is 0.2% of all values |
| Rewrite in the background (chosen) | Needs no space where overwrites need none. An image stays exposed until its turn |

Only the last was built.

**Cost.** One read and one write of 4 KiB for each written 2 MiB, once, and 8 bytes in a replica's state entry. The log gets version 5, since 0.2.0 would
take the new entries for damage and erase the disk. Fragments keep the image ID: only the table leads to them.

**Failure.** The first version never finished an image with data in its last 512 MiB. The unit test's fixture has none there; `cluster-format-3` showed it.

**Tests.** `ImageUpgradeTest`, on a store that 0.2.0 wrote, with a crash at every event. `test_image_of_other_member_serves_stale_data`.

## A file that was replaced before its upgrade

**No local check can find it.** Take two histories of one member of 0.1.0. In the first, block B was last written with X. In the second it was then overwritten with Y, that was checkpointed and left the log,
and the image was replaced with another member's from before the overwrite. Let the first history have a discard of a never written range at that seq. The images have one ID and no generations, and the log keeps no trace of a
checkpointed write's range, so the two directories can be equal. Only a peer has the difference.

**First fix, for reads.** A mark in the replica's scrub time made the primary compare each 2 MiB with a peer before it first read them. It left copies unprotected, and had [three more gaps](k911-k913-unverified-images.md), whose fix replaced it.

**Tests.** `test_image_replaced_before_upgrade_serves_stale_data`. Its first version passed on 0.3.0, because it forged the bytes that the fixture has anyway. `test_copy_of_replaced_image_outvotes_intact_member` shows the copy.
It replaces a disabled case of `ImageUpgradeTest`, which asked one store alone to refuse the file: the two histories above show that none can.
