// Opens a volume and writes while no memory is left. The limit on the data size is below what the
// process uses, so nothing can be mapped. With "take-freed", `free` does nothing meanwhile, as if
// another thread took that memory at once.
// Usage: compete_for_memory EXHAUSTION_SECONDS [take-freed [TIMEOUT_SECONDS]]
#include <cleat/cleat.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

static struct rlimit original_limit;
static pthread_barrier_t limit_lowered;
static void* volatile last_allocation;
static atomic_int takes_freed_memory;

// NOLINTBEGIN: the names are glibc's.
void __libc_free(void* block);
void free(void* block) {
  if (!takes_freed_memory) __libc_free(block);
}
// NOLINTEND

static void* RestoreLimitLater(void* delay_seconds) {
  pthread_barrier_wait(&limit_lowered);
  sleep(atoi(delay_seconds));
  takes_freed_memory = 0;
  setrlimit(RLIMIT_DATA, &original_limit);
  return NULL;
}

int main(int argument_count, char** arguments) {
  cleat_client* client;
  cleat_volume* volume;
  pthread_t thread;
  if (argument_count < 2 || cleat_connect(NULL, &client) ||
      getrlimit(RLIMIT_DATA, &original_limit) || pthread_barrier_init(&limit_lowered, NULL, 2) ||
      pthread_create(&thread, NULL, RestoreLimitLater, arguments[1]) ||
      setrlimit(RLIMIT_DATA, &(struct rlimit){4096, original_limit.rlim_max})) {
    return 2;
  }
  const int64_t timeout_s = argument_count > 3 ? atoi(arguments[3]) : 60;
  takes_freed_memory = argument_count > 2;
  while ((last_allocation = malloc(16)) != NULL) {
  }
  pthread_barrier_wait(&limit_lowered);
  if (cleat_open(client, "db", CLEAT_OPEN_WRITER, timeout_s * 1000000, &volume) ||
      cleat_write(volume, 0, "data", 4, NULL)) {
    return 3;
  }
  cleat_close(volume);
  return 0;
}
