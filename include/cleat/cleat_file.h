/* Files in a volume, without the kernel's file system layer. Link with `pkg-config --libs cleat`.
 *
 * The calls go through shared memory to `cleat files`, a daemon on the same host, so any number of
 * processes share one writer. A change that has succeeded is durable, and visible on every node,
 * its size included. Requests wait out failovers, without a timeout. Once the daemon has ended they
 * fail with CLEAT_DISCONNECTED, also after its restart.
 *
 * A call that fails also sets `errno`, as its POSIX counterpart would. A change that fails may have
 * taken effect in part, but an aligned page of up to 64 KiB is written whole or not at all.
 *
 * Threads: as in cleat.h. A child of fork() may use the file systems and files of its parent, but
 * no queue. A file that it has not used yet does not outlive its last name. */

#ifndef CLEAT_CLEAT_FILE_H_
#define CLEAT_CLEAT_FILE_H_

#include <cleat/cleat.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#ifdef __cplusplus
extern "C" {
#endif

#define CLEAT_MAX_FILE_QUEUE_DEPTH 1024

typedef struct cleat_filesystem cleat_filesystem;
typedef struct cleat_file cleat_file;
typedef struct cleat_file_queue cleat_file_queue;

/* Connects to the daemon, and fences no writer. With CLEAT_OPEN_WRITER, fails with CLEAT_READ_ONLY
 * if the daemon is a reader. With CLEAT_OPEN_READER, every change fails so. */
CLEAT_API cleat_status cleat_attach_filesystem(const char* socket_path, cleat_open_mode mode,
                                               cleat_filesystem** filesystem);
/* Its files and queues remain usable. Accepts NULL. */
CLEAT_API void cleat_detach_filesystem(cleat_filesystem* filesystem);
/* Makes the daemon the volume's writer, and fences the previous one. The handle becomes a writer's,
 * with its open files, in every process that shares it through fork(). */
CLEAT_API cleat_status cleat_promote_filesystem(cleat_filesystem* filesystem);
CLEAT_API cleat_status cleat_stat_filesystem(cleat_filesystem* filesystem, struct statvfs* usage);

/* Paths start at the root of the volume, with or without a slash. Relative symbolic links are
 * followed. File modes apply to the user and groups that the process had when it attached. No umask
 * applies to `mode`. */
CLEAT_API cleat_status cleat_stat_path(cleat_filesystem* filesystem, const char* path,
                                       struct stat* attributes);
CLEAT_API cleat_status cleat_change_mode(cleat_filesystem* filesystem, const char* path,
                                         uint32_t mode);
/* Atomically replaces `target_path`, if that exists. */
CLEAT_API cleat_status cleat_rename_path(cleat_filesystem* filesystem, const char* source_path,
                                         const char* target_path);
CLEAT_API cleat_status cleat_remove_file(cleat_filesystem* filesystem, const char* path);
CLEAT_API cleat_status cleat_create_directory(cleat_filesystem* filesystem, const char* path,
                                              uint32_t mode);
CLEAT_API cleat_status cleat_remove_directory(cleat_filesystem* filesystem, const char* path);
/* Calls `visit_entry` for each entry but "." and "..", in the byte order of the names, with its
 * `st_mode`. That function may call the library. */
CLEAT_API cleat_status cleat_list_directory(cleat_filesystem* filesystem, const char* path,
                                            void (*visit_entry)(void* user_data, const char* name,
                                                                uint32_t mode),
                                            void* user_data);

/* `flags` are those of open(2): an access mode, O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_DIRECTORY and
 * O_NOFOLLOW. O_SYNC, O_DIRECT and the like have no effect. A reader may open a file for writing,
 * and fails when it writes. */
CLEAT_API cleat_status cleat_open_file(cleat_filesystem* filesystem, const char* path, int flags,
                                       uint32_t mode, cleat_file** file);
/* Its outstanding requests may fail. Accepts NULL. */
CLEAT_API void cleat_close_file(cleat_file* file);
CLEAT_API cleat_status cleat_stat_file(cleat_file* file, struct stat* attributes);
/* `length` is at most CLEAT_MAX_REQUEST_BYTES. `read_length` is less only at the end of the file.
 */
CLEAT_API cleat_status cleat_read_file(cleat_file* file, uint64_t offset, void* data, size_t length,
                                       size_t* read_length);
/* With O_APPEND, ignores `offset`. */
CLEAT_API cleat_status cleat_write_file(cleat_file* file, uint64_t offset, const void* data,
                                        size_t length);
/* The writer's host shows changes whose calls are still in progress, or whose callers were killed.
 * Waits until those of this file or directory are durable. */
CLEAT_API cleat_status cleat_sync_file(cleat_file* file);
CLEAT_API cleat_status cleat_truncate_file(cleat_file* file, uint64_t size_bytes);
/* `mode` is that of fallocate(2): 0, or FALLOC_FL_KEEP_SIZE with or without FALLOC_FL_PUNCH_HOLE.
 */
CLEAT_API cleat_status cleat_allocate_file(cleat_file* file, int mode, uint64_t offset,
                                           uint64_t length);

/* Asynchronous requests, on the files of one cleat_filesystem. Overlapping writes of a queue take
 * effect in the order of their submission. These calls otherwise act as those for volumes. */
typedef struct cleat_file_completion {
  void* user_data;
  size_t length; /* The bytes that were read or written. */
  cleat_status status;
  int error_number; /* As `errno`, or 0. */
} cleat_file_completion;

CLEAT_API cleat_status cleat_create_file_queue(cleat_filesystem* filesystem, size_t depth,
                                               cleat_file_queue** queue);
/* The outcome of outstanding writes is unknown. Accepts NULL. */
CLEAT_API void cleat_destroy_file_queue(cleat_file_queue* queue);
/* The descriptor is also readable once the daemon has ended. */
CLEAT_API int cleat_get_file_queue_fd(cleat_file_queue* queue);
CLEAT_API size_t cleat_poll_file_queue(cleat_file_queue* queue, cleat_file_completion* completions,
                                       size_t capacity, int64_t timeout_us);
/* These fail with CLEAT_BUSY if the queue is at its depth, or if its buffer of
 * CLEAT_MAX_REQUEST_BYTES has no free range of `length` bytes. Poll, and submit again. */
CLEAT_API cleat_status cleat_submit_file_read(cleat_file* file, cleat_file_queue* queue,
                                              uint64_t offset, void* data, size_t length,
                                              void* user_data);
CLEAT_API cleat_status cleat_submit_file_write(cleat_file* file, cleat_file_queue* queue,
                                               uint64_t offset, const void* data, size_t length,
                                               void* user_data);

#ifdef __cplusplus
}
#endif

#endif /* CLEAT_CLEAT_FILE_H_ */
