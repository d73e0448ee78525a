# K303: a killed container never exited

**Found by** an independent test (model-run).

**Symptom.** After `SIGKILL` of a container that ran root's idle mount, one thread remained in `fuse_conn_destroy`, and every `sync` on the host blocked.

**Cause.** The last unmount of a `fuseblk` file system waits for the reply to `FUSE_DESTROY`, uninterruptibly and with the superblock locked. `do_exit` defers the close of `/dev/fuse`, and then the
cleanup of the namespace's mounts, and runs deferred work in reverse order. So the namespace's last thread waited for a connection that only it could close.

**Fix.** The mount holds a descriptor of its mount namespace. The namespace is then released in the same batch as `/dev/fuse`, and its mounts in the next. Before, the first container hung; after, none of 40.
The type `fuse` sends no `FUSE_DESTROY`, but [no `syncfs` either](../filesystem-syncfs.md).

**Cost.** One descriptor.

**Test.** `test_killed_container_exits`.
