// Opens a volume and writes while no memory is left. The limit on the data size is below what the
// process uses, so a release of the reserve frees nothing, as if another thread took it at once.
// Usage: compete_for_memory EXHAUSTION_SECONDS
#include <cleat/cleat.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

static struct rlimit original_limit;
static pthread_barrier_t limit_lowered;
static void* volatile last_allocation;

static void* RestoreLimitLater(void* delay_seconds) {
  pthread_barrier_wait(&limit_lowered);
  sleep(atoi(delay_seconds));
  setrlimit(RLIMIT_DATA, &original_limit);
  return NULL;
}

int main(int argument_count, char** arguments) {
  cleat_client* client;
  cleat_volume* volume;
  pthread_t thread;
  if (argument_count != 2 || cleat_connect(NULL, &client) ||
      getrlimit(RLIMIT_DATA, &original_limit) || pthread_barrier_init(&limit_lowered, NULL, 2) ||
      pthread_create(&thread, NULL, RestoreLimitLater, arguments[1]) ||
      setrlimit(RLIMIT_DATA, &(struct rlimit){4096, original_limit.rlim_max})) {
    return 2;
  }
  while ((last_allocation = malloc(16)) != NULL) {
  }
  pthread_barrier_wait(&limit_lowered);
  if (cleat_open(client, "db", CLEAT_OPEN_WRITER, 60000000, &volume) ||
      cleat_write(volume, 0, "data", 4, NULL)) {
    return 3;
  }
  cleat_close(volume);
  return 0;
}
