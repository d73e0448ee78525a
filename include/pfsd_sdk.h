/* The interface of PolarFS's client library, on Cleat. Link with `-lpfsd`.
 *
 * The calls behave as their POSIX namesakes: they return -1 or NULL and set `errno`. A path is
 * /VOLUME/PATH, and cleat_file.h has the guarantees. Every function is thread-safe. A child
 * inherits the mounts and open files of its parent, and has its own file positions.
 * pthread_cancel takes effect only at the start of a call on a path or an open file. */

#ifndef CLEAT_PFSD_SDK_H_
#define CLEAT_PFSD_SDK_H_

#include <dirent.h>
#include <sys/stat.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif

#pragma GCC visibility push(default)

/* The `flags` of a mount. The last two have no effect. */
#define PFS_RD 0x11
#define PFS_RDWR 0x13
#define PFS_TOOL 0x1000
#define PFS_PAXOS_BYFORCE 0x200000

/* Attaches to the daemon of `volume`, as cleat_attach_filesystem does. With PFS_RDWR, a daemon that
 * is a reader becomes the writer. `cluster` and `host_id` have no effect. */
int pfsd_mount(const char* cluster, const char* volume, int host_id, int flags);
/* Promotes a mount, for its children too. `flags` must have PFS_RDWR. */
int pfsd_remount(const char* cluster, const char* volume, int host_id, int flags);
/* Open files of the volume remain usable until they are closed. */
int pfsd_umount(const char* volume);
int pfsd_umount_force(const char* volume);
/* Makes the file system use the space that `cleat volume resize` has added. */
int pfsd_mount_growfs(const char* volume);

/* The descriptors are not the kernel's. */
int pfsd_open(const char* path, int flags, mode_t mode);
int pfsd_creat(const char* path, mode_t mode);
int pfsd_close(int fd);
ssize_t pfsd_read(int fd, void* data, size_t length);
ssize_t pfsd_write(int fd, const void* data, size_t length);
ssize_t pfsd_pread(int fd, void* data, size_t length, off_t offset);
ssize_t pfsd_pwrite(int fd, const void* data, size_t length, off_t offset);
off_t pfsd_lseek(int fd, off_t offset, int whence);
/* As cleat_sync_file. */
int pfsd_fsync(int fd);
int pfsd_fstat(int fd, struct stat* attributes);
int pfsd_ftruncate(int fd, off_t length);
int pfsd_fallocate(int fd, int mode, off_t offset, off_t length);
/* Returns the error number, and also sets `errno`. */
int pfsd_posix_fallocate(int fd, off_t offset, off_t length);

int pfsd_stat(const char* path, struct stat* attributes);
int pfsd_access(const char* path, int mode);
int pfsd_chmod(const char* path, mode_t mode);
int pfsd_truncate(const char* path, off_t length);
int pfsd_unlink(const char* path);
int pfsd_rename(const char* source_path, const char* target_path);
int pfsd_mkdir(const char* path, mode_t mode);
int pfsd_rmdir(const char* path);

/* The stream is not the C library's. It lists the entries as of pfsd_opendir. */
DIR* pfsd_opendir(const char* path);
struct dirent* pfsd_readdir(DIR* directory);
int pfsd_closedir(DIR* directory);

/* The version of the daemon's protocol, and that of Cleat. */
unsigned long pfsd_meta_version_get(void);
const char* pfsd_build_version_get(void);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif

#endif /* CLEAT_PFSD_SDK_H_ */
