// Submits up to 16,000 writes under a limit on the data size or the address space.
// Usage: submit_pages_under_memory_limit HEADROOM_MIB LIMITS_ADDRESS_SPACE WRITE_BYTES FILLS_HEAP
#include <cleat/cleat.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

enum { kQueueDepth = 16000, kPollCapacity = 256 };

static char page[16384] = {1};
static void* volatile last_allocation;
static cleat_completion completions[kPollCapacity];

int main(int argument_count, char** arguments) {
  cleat_client* client;
  cleat_volume* volume;
  cleat_queue* queue;
  if (argument_count != 5 || cleat_connect(NULL, &client) ||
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
         !cleat_submit_write(volume, queue, pending_count * sizeof(page), page, atol(arguments[3]),
                             NULL, NULL)) {
    ++pending_count;
  }
  if (atoi(arguments[4])) {
    while ((last_allocation = malloc(256)) != NULL) {
    }
  }
  while (pending_count > 0) pending_count -= cleat_poll(queue, completions, kPollCapacity, -1);
  const cleat_status status = cleat_write(volume, 0, page, 64, NULL);
  cleat_close(volume);
  return status == CLEAT_OK || atoi(arguments[4]) ? 0 : 3;
}
