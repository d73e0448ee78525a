# K293: a copy replaces an intact hole with damage (open)

**Found by** an independent test of recorded histories (model-run).

**Symptom.** One table sector was garbled on two members while the third lagged. After its catch-up, a discarded block of that sector gave `corrupt data` on all three.
By the code, one garbled sector and a lost third member do the same.

**Cause.** Since the fix of [K278](k278-garbled-entry-taken-for-hole.md), a hole in such a sector is damage without a checksum, and V3 lets that replace a receiver's hole.

**Open.** No fix was tried. K278's fix stays: without it, one damaged disk gave wrong bytes, whereas this needs two and gives an error.
A receiver could keep a hole that it can prove to be current.

**Test.** `test_copy_replaces_intact_hole_with_damage`.
