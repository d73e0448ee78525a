// Closes a volume after OpenSSL's cleanup, and prints the status of its outstanding read.
// Usage: close_at_exit LIBRARY_PATH
#include <cleat/cleat.h>
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <stdio.h>
#include <stdlib.h>

#define FIND_FUNCTION(name) ((__typeof__(name)*)dlsym(library, #name))

static void* library;
static cleat_volume* volume;
static cleat_queue* queue;
static char data[4096];

static void CloseVolume(void) {
  cleat_completion completion;
  FIND_FUNCTION(cleat_close)(volume);
  puts(FIND_FUNCTION(cleat_poll)(queue, &completion, 1, 10000000) == 0
           ? "no completion"
           : FIND_FUNCTION(cleat_get_status_name)(completion.status));
}

int main(int argument_count, char** arguments) {
  cleat_client* client;
  atexit(CloseVolume);
  SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
  if (argument_count == 2) library = dlopen(arguments[1], RTLD_NOW);
  return library == NULL || FIND_FUNCTION(cleat_connect)(NULL, &client) ||
         FIND_FUNCTION(cleat_open)(client, "db", CLEAT_OPEN_READER, -1, &volume) ||
         FIND_FUNCTION(cleat_create_queue)(1, &queue) ||
         FIND_FUNCTION(cleat_submit_read)(volume, queue, 0, data, sizeof(data), NULL);
}
