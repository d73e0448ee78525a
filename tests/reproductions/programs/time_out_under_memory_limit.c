// Keeps submitting writes with a timeout, under a limit on the data size.
// Usage: time_out_under_memory_limit HEADROOM_MIB TIMEOUT_US
#include <cleat/cleat.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>

enum { kQueueDepth = 64, kDurationSeconds = 25 };

static char data[4096] = {1};
static cleat_completion completions[kQueueDepth];

int main(int argument_count, char** arguments) {
  cleat_client* client;
  cleat_volume* volume;
  cleat_queue* queue;
  unsigned long data_page_count = 0;
  FILE* memory_statistics = fopen("/proc/self/statm", "r");
  if (memory_statistics == NULL || argument_count != 3 || cleat_connect(NULL, &client) ||
      cleat_open(client, "db", CLEAT_OPEN_WRITER, 20000000, &volume) ||
      cleat_create_queue(kQueueDepth, &queue) || cleat_write(volume, 0, data, sizeof(data), NULL) ||
      fscanf(memory_statistics, "%*u %*u %*u %*u %*u %lu", &data_page_count) != 1) {
    return 2;
  }
  const rlim_t limit = data_page_count * 4096 + (atol(arguments[1]) << 20);
  setrlimit(RLIMIT_DATA, &(struct rlimit){limit, limit});
  cleat_set_timeout(volume, atol(arguments[2]));
  fputs("started\n", stderr);
  uint64_t write_count = 0;
  for (const time_t deadline = time(NULL) + kDurationSeconds; time(NULL) < deadline;) {
    while (!cleat_submit_write(volume, queue, write_count % 100000 * sizeof(data), data,
                               sizeof(data), NULL, NULL)) {
      ++write_count;
    }
    cleat_poll(queue, completions, kQueueDepth, 10000);
  }
  cleat_close(volume);
  return 0;
}
