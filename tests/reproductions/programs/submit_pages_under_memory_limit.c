// Submits up to 16,000 writes of 16 KiB under a limit on the data size or the address space.
// Usage: submit_pages_under_memory_limit HEADROOM_MIB LIMITS_ADDRESS_SPACE
#include <cleat/cleat.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

enum { kQueueDepth = 16000, kPollCapacity = 256 };

static char page[16384] = {1};
static cleat_completion completions[kPollCapacity];

int main(int argument_count, char** arguments) {
  cleat_client* client;
  cleat_volume* volume;
  cleat_queue* queue;
  if (argument_count != 3 || cleat_connect(NULL, &client) ||
      cleat_open(client, "db", CLEAT_OPEN_WRITER, 20000000, &volume) ||
      cleat_create_queue(kQueueDepth, &queue) || cleat_write(volume, 0, page, sizeof(page), NULL)) {
    return 2;
  }
  unsigned long total_page_count = 0, data_page_count = 0;
  FILE* memory_statistics = fopen("/proc/self/statm", "r");
  if (memory_statistics == NULL || fscanf(memory_statistics, "%lu %*u %*u %*u %*u %lu",
                                          &total_page_count, &data_page_count) != 2) {
    return 2;
  }
  const int limits_address_space = atoi(arguments[2]);
  const rlim_t limit = (limits_address_space ? total_page_count : data_page_count) * 4096 +
                       (atol(arguments[1]) << 20);
  setrlimit(limits_address_space ? RLIMIT_AS : RLIMIT_DATA, &(struct rlimit){limit, limit});
  size_t pending_count = 0;
  while (pending_count < kQueueDepth &&
         !cleat_submit_write(volume, queue, pending_count * sizeof(page), page, sizeof(page), NULL,
                             NULL)) {
    ++pending_count;
  }
  while (pending_count > 0) pending_count -= cleat_poll(queue, completions, kPollCapacity, -1);
  cleat_close(volume);
  return 0;
}
