# K1220: an unmounted writer triggered its own automount

**Found by** an independent test of the clients (model-run), under systemd on Linux 6.1.

**Symptom.** After another host had taken over, the first host unmounted its entry with `x-systemd.automount`. It mounted again at once, and fenced the successor. With an idle timeout, that repeated.

**Cause.** The exiting process called `statx` on its directory, to see whether that still had its mount. autofs took that for a use.

**Fix.** It first looks in its mount table, and uses the path only if the mount is still listed, and then with `AT_NO_AUTOMOUNT`. By reading, the flag alone would not cover an indirect map, which removes the directory.

**Not changed.** After a lazy unmount, a reader's child processes still use the path for the files that stay open. By reading, that can start another reader from the same entry, which fences nobody.

**Test.** `test_unmounted_writer_triggers_its_automount`, in a guest. It fails without the fix.
