// Submits writes of 32 MiB under an address space limit.
// Usage: submit_under_memory_limit HEADROOM_MIB
#include <cleat/cleat.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

static char data[CLEAT_MAX_REQUEST_BYTES];

int main(int argc, char** argv) {
  cleat_client* client;
  cleat_volume* volume;
  if (argc != 2 || cleat_connect(NULL, &client) ||
      cleat_open(client, "db", CLEAT_OPEN_WRITER, CLEAT_DEFAULT_TIMEOUT_US, &volume)) {
    return 2;
  }
  unsigned long page_count = 0;
  FILE* memory_statistics = fopen("/proc/self/statm", "r");
  if (memory_statistics == NULL || fscanf(memory_statistics, "%lu", &page_count) != 1) return 2;
  const rlim_t limit = page_count * 4096 + (atol(argv[1]) << 20);
  setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit});
  cleat_queue* queue;
  cleat_status status = cleat_create_queue(8, &queue);
  for (int index = 0; index < 8 && status == CLEAT_OK; ++index) {
    status = cleat_submit_write(volume, queue, 0, data, sizeof(data), NULL, NULL);
  }
  printf("the status was '%s'\n", cleat_get_status_name(status));
  return 0;
}
