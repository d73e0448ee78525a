/* The C API of Cleat. Link with `pkg-config --libs cleat`.
 *
 * Threads: every function may be called from any thread, concurrently, except that a handle must
 * not be in use by another call while it is closed or destroyed. Handles do not survive fork().
 * No function is a cancellation point: pthread_cancel takes effect after it has returned.
 * The library installs no signal handler and raises no signal. If its memory reserve is used up,
 * calls wait until memory is freed, even beyond their timeouts (see docs/reference/c-api.md).
 *
 * Ranges: offsets and lengths are in bytes and need no alignment. A request within one chunk is
 * atomic. One that crosses a multiple of CLEAT_CHUNK_BYTES is split there into atomic parts.
 *
 * Order: overlapping writes and discards of a volume handle take effect in the order of their
 * request IDs, which is the order of the calls. Others complete in any order. A read returns
 * every write that was acknowledged before the read was called, or newer data. */

#ifndef CLEAT_CLEAT_H_
#define CLEAT_CLEAT_H_

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define CLEAT_API __attribute__((visibility("default")))

#define CLEAT_CHUNK_BYTES (UINT64_C(10) << 30)
/* The largest read or write. A discard has no limit. */
#define CLEAT_MAX_REQUEST_BYTES (UINT64_C(32) << 20)
#define CLEAT_DEFAULT_TIMEOUT_US INT64_C(30000000)
#define CLEAT_NO_TIMEOUT INT64_C(-1)

typedef enum cleat_status {
  CLEAT_OK = 0,
  CLEAT_INVALID_ARGUMENT = 1,
  /* The volume does not exist or was deleted, or a configuration file is missing. */
  CLEAT_NOT_FOUND = 2,
  CLEAT_OUT_OF_RANGE = 3,
  CLEAT_TOO_LARGE = 4,
  CLEAT_READ_ONLY = 5,
  /* A newer writer opened the volume. Every later call on this handle fails the same way. */
  CLEAT_FENCED = 6,
  /* The outcome is unknown. The library continues the write; see cleat_retry. */
  CLEAT_TIMEOUT = 7,
  /* The chunk's servers are full. The library continues a write that it has sent, unless that
   * holds up a discard: then cleat_retry returns CLEAT_CANCELLED. */
  CLEAT_NO_SPACE = 8,
  CLEAT_PERMISSION_DENIED = 9,
  CLEAT_CORRUPT_DATA = 10,
  /* Too many requests are outstanding. This one was not sent and never will be. */
  CLEAT_BUSY = 11,
  CLEAT_UNSUPPORTED_VERSION = 12,
  /* The volume handle was closed first, or see CLEAT_NO_SPACE. A write's outcome is unknown. */
  CLEAT_CANCELLED = 13,
  /* A local resource failed, such as io_uring or a file. */
  CLEAT_SYSTEM_ERROR = 14,
  CLEAT_ALREADY_EXISTS = 15,
  /* The file daemon (cleat_file.h) has ended. The outcome of a change is unknown. */
  CLEAT_DISCONNECTED = 16
} cleat_status;

typedef enum cleat_open_mode { CLEAT_OPEN_READER = 0, CLEAT_OPEN_WRITER = 1 } cleat_open_mode;

typedef struct cleat_client cleat_client;
typedef struct cleat_volume cleat_volume;
typedef struct cleat_queue cleat_queue;

/* Returns a static string, such as "fenced". */
CLEAT_API const char* cleat_get_status_name(cleat_status status);
/* Describes this thread's most recent failed call. Valid until its next failed call. */
CLEAT_API const char* cleat_get_error_message(void);

/* A thread that waits for a request polls for up to `limit_us` (default 2,000) before it sleeps,
 * which saves a wake-up. It does so only if its previous wait was shorter than the limit, and at
 * most one thread per four usable cores does. 0 turns polling off. Applies to the whole process. */
CLEAT_API void cleat_set_spin_limit(uint32_t limit_us);

/* Reads the configuration file (if `config_path` is NULL, the one that the environment variable
 * CLEAT_CONFIG names) and starts one I/O thread. Connections are made on first use, and are shared
 * by the client's volumes. */
CLEAT_API cleat_status cleat_connect(const char* config_path, cleat_client** client);
/* The I/O thread stops once the client's volumes are closed too. Accepts NULL. */
CLEAT_API void cleat_disconnect(cleat_client* client);

/* As a writer, returns once every chunk refuses all earlier writers. `timeout_us` limits this
 * call, and is the timeout of the handle's requests until cleat_set_timeout changes it.
 * A reader may name a snapshot, as "VOLUME@SNAPSHOT". */
CLEAT_API cleat_status cleat_open(cleat_client* client, const char* name, cleat_open_mode mode,
                                  int64_t timeout_us, cleat_volume** volume);
/* Completes outstanding requests with CLEAT_CANCELLED. Accepts NULL. */
CLEAT_API void cleat_close(cleat_volume* volume);
/* Applies to later calls. A negative value means no timeout. */
CLEAT_API void cleat_set_timeout(cleat_volume* volume, int64_t timeout_us);
/* Asks the controller. Reads and writes find out by themselves that a volume has grown. */
CLEAT_API cleat_status cleat_get_size(cleat_volume* volume, uint64_t* size_bytes);

/* Blocking requests. The library does not use `data` after the call returns.
 *
 * CLEAT_OK from a write or discard means durable on two of three replicas. Unless `request_id` is
 * NULL it receives the request's ID, on failure too, or 0 if the request was not issued. */
CLEAT_API cleat_status cleat_read(cleat_volume* volume, uint64_t offset, void* data, size_t length);
CLEAT_API cleat_status cleat_write(cleat_volume* volume, uint64_t offset, const void* data,
                                   size_t length, uint64_t* request_id);
/* The range then reads as zeros. */
CLEAT_API cleat_status cleat_discard(cleat_volume* volume, uint64_t offset, uint64_t length,
                                     uint64_t* request_id);
/* Retries the write or discard of this handle that has `request_id`, and returns its result. The
 * library still holds the data if it needs it. However often a request is retried, it is applied
 * at most once, at its original position in the order. */
CLEAT_API cleat_status cleat_retry(cleat_volume* volume, uint64_t request_id);

/* Asynchronous requests. A queue receives the completions of any volumes of any clients. */
typedef struct cleat_completion {
  void* user_data;
  uint64_t request_id; /* 0 for a read. */
  cleat_status status;
  const char* message; /* Empty on success. Valid until this thread next calls cleat_poll. */
} cleat_completion;

/* `depth` limits the requests that are submitted and not yet returned by cleat_poll. */
CLEAT_API cleat_status cleat_create_queue(size_t depth, cleat_queue** queue);
/* Outstanding requests continue, but their completions are dropped and their `data` is no longer
 * used. Accepts NULL. */
CLEAT_API void cleat_destroy_queue(cleat_queue* queue);
/* Returns a descriptor for poll or epoll that is readable while the queue holds a completion. Do
 * not read or close it. It costs system calls only once this function has been called. */
CLEAT_API int cleat_get_queue_fd(cleat_queue* queue);
/* Waits up to `timeout_us` (negative: no limit) for a completion, stores up to `capacity` of them
 * and returns their count. With a timeout of 0 it does not block. */
CLEAT_API size_t cleat_poll(cleat_queue* queue, cleat_completion* completions, size_t capacity,
                            int64_t timeout_us);

/* Each of these yields exactly one completion if it returns CLEAT_OK, and none otherwise. It
 * fails with CLEAT_BUSY if the queue is at its depth. It blocks, up to the handle's timeout, while
 * the volume has 256 MiB or 16,384 requests outstanding. A retry does not block, and its failure
 * here says nothing about the write.
 *
 * A write copies `data` before it returns. A read fills `data` inside the cleat_poll call that
 * returns its completion, so `data` must stay valid until then. */
CLEAT_API cleat_status cleat_submit_read(cleat_volume* volume, cleat_queue* queue, uint64_t offset,
                                         void* data, size_t length, void* user_data);
CLEAT_API cleat_status cleat_submit_write(cleat_volume* volume, cleat_queue* queue, uint64_t offset,
                                          const void* data, size_t length, void* user_data,
                                          uint64_t* request_id);
CLEAT_API cleat_status cleat_submit_discard(cleat_volume* volume, cleat_queue* queue,
                                            uint64_t offset, uint64_t length, void* user_data,
                                            uint64_t* request_id);
CLEAT_API cleat_status cleat_submit_retry(cleat_volume* volume, cleat_queue* queue,
                                          uint64_t request_id, void* user_data);

#define CLEAT_MAX_SNAPSHOTS 256

typedef struct cleat_snapshot_info {
  char name[64];
  uint64_t size_bytes;
  int64_t creation_time; /* Unix time in seconds, or 0 if it is unknown. */
} cleat_snapshot_info;

/* Takes a snapshot that has every write acknowledged before this call. After CLEAT_TIMEOUT, it may
 * still be created. */
CLEAT_API cleat_status cleat_create_snapshot(cleat_client* client, const char* volume_name,
                                             const char* name, int64_t timeout_us);
/* Sets `count` to the number of snapshots, and stores up to `capacity` of them, oldest first. */
CLEAT_API cleat_status cleat_list_snapshots(cleat_client* client, const char* volume_name,
                                            int64_t timeout_us, cleat_snapshot_info* snapshots,
                                            size_t capacity, size_t* count);
/* Open handles of the snapshot soon fail with CLEAT_NOT_FOUND. */
CLEAT_API cleat_status cleat_delete_snapshot(cleat_client* client, const char* volume_name,
                                             const char* name, int64_t timeout_us);
/* Creates the volume `clone_name` with the contents of a snapshot, without copying them. It takes
 * an administrator's credential. After CLEAT_TIMEOUT, it may still be created. */
CLEAT_API cleat_status cleat_clone_volume(cleat_client* client, const char* volume_name,
                                          const char* snapshot_name, const char* clone_name,
                                          int64_t timeout_us);

#ifdef __cplusplus
}
#endif

#endif /* CLEAT_CLEAT_H_ */
