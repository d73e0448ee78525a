// Forks 10 times while other threads keep connecting, and prints a dot for each.
// Usage: fork_beside_many_connects THREAD_COUNT TIMEOUT_S. The timeout ends it with SIGALRM.
#include <cleat/cleat.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void* repeat_connections(void* unused) {
  for (cleat_client* client; cleat_connect(NULL, &client) == CLEAT_OK; cleat_disconnect(client)) {
    cleat_volume* volume;
    if (!cleat_open(client, "db", CLEAT_OPEN_READER, 5000000, &volume)) cleat_close(volume);
  }
  _exit(2);
  return unused;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  pthread_t thread;
  for (int index = 0; index < atoi(arguments[1]); ++index) {
    if (pthread_create(&thread, NULL, repeat_connections, NULL) != 0) _exit(2);
  }
  sleep(1);
  alarm(atoi(arguments[2]));
  for (int index = 0; index < 10; ++index) {
    if (fork() == 0) _exit(0);
    if (wait(NULL) < 0 || write(STDOUT_FILENO, ".", 1) != 1) _exit(2);
    usleep(50000);
  }
  _exit(0);
}
