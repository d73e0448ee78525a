// Returns from main with reads in progress, or with an atexit handler that writes.
// Usage: exit_with_open_volume USES_OPENSSL HAS_FINAL_WRITE
#include <cleat/cleat.h>
#include <openssl/ssl.h>
#include <stdlib.h>
#include <unistd.h>

static cleat_volume* volume;
static char buffer[1 << 20];

static void write_final_state(void) {
  if (cleat_write(volume, 0, buffer, sizeof buffer, NULL)) _exit(3);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const int has_final_write = atoi(arguments[2]);
  cleat_client* client;
  cleat_queue* queue;
  if (has_final_write && atexit(write_final_state) != 0) return 2;
  if (atoi(arguments[1])) SSL_CTX_new(TLS_method());
  if (cleat_connect(NULL, &client) ||
      cleat_open(client, "db", has_final_write ? CLEAT_OPEN_WRITER : CLEAT_OPEN_READER, 20000000,
                 &volume) ||
      cleat_create_queue(64, &queue)) {
    return 2;
  }
  if (has_final_write) return 0;
  for (int index = 0; index < 8; ++index) {
    cleat_submit_read(volume, queue, index % 4 * CLEAT_CHUNK_BYTES, buffer,
                      index < 4 ? 4096 : 1 << 20, NULL);
  }
  usleep(getpid() % 3000);
  return 0;
}
