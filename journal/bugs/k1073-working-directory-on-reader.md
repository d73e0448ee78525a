# K1073: `getcwd` on a reader returns a renamed directory's earlier path (open)

**Found by** an independent test of the clients (model-run).

**Symptom.** The writer renamed a reader's working directory, and created another with its name. `getcwd` returned that name.

**Cause.** `getcwd` joins the names in the kernel's cache. It sends no request, and passes no security hook. In `fs/d_path.c` of Linux 6.1, it calls no operation of the file system, and reads only whether the directory's entry is still hashed, and the names above it.

**Why it stays.** In these two histories, the reader's host sees the same until the call has returned: the writer renames the directory just before `getcwd`, or it does not. The writer never waits for a reader.

**Failed attempt.** An independent check (model-run) pointed out that glibc finds the path by lookups if the system call gives `ENAMETOOLONG`, and those reach the mount. So the guard got an `fmod_ret` hook on that system call.
Debian's Linux 6.1 and 6.12 both refuse to load it, with `__x64_sys_getcwd() is not modifiable`: they lack `CONFIG_FUNCTION_ERROR_INJECTION`.

| Rejected, not built | Why |
| --- | --- |
| Refusing `getcwd` on every reader, through a hook on the system call | PostgreSQL and every shell need it |
| Changing the result with `bpf_probe_write_user` at the call's exit, so that glibc uses its lookups | Lockdown forbids that helper, and other C libraries would get an error or a false path for every directory of a reader |
| Dropping the name when the reader next reads the journal | That shortens the wrong answer to about 1 s, but not on a paused or cut-off mount. The notification also needs the parent's lock, which [refused calls hold](k942-refused-rename.md) |

**Test.** `test_reader_returns_former_working_directory`, an expected failure.
