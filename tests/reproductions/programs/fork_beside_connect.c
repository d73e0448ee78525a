// Forks while another thread connects and opens a volume. Each child uses only handles of its own.
// Usage: fork_beside_connect DURATION_S IS_SERIALIZED. Exits with 1 if a child hangs or fails.
#include <cleat/cleat.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kOpenTimeoutUs = 5000000, kChildTimeoutS = 20 };

static pthread_mutex_t call_mutex = PTHREAD_MUTEX_INITIALIZER;

static void open_and_close_volume(void) {
  cleat_client* client;
  cleat_volume* volume;
  if (cleat_connect(NULL, &client) ||
      cleat_open(client, "db", CLEAT_OPEN_READER, kOpenTimeoutUs, &volume)) {
    fprintf(stderr, "%s\n", cleat_get_error_message());
    _exit(2);
  }
  cleat_close(volume);
  cleat_disconnect(client);
}

static void* repeat_connections(void* unused) {
  for (;; usleep(200)) {
    pthread_mutex_lock(&call_mutex);
    open_and_close_volume();
    pthread_mutex_unlock(&call_mutex);
  }
  return unused;
}

int main(int argc, char** argv) {
  pthread_t thread;
  if (argc != 3 || pthread_create(&thread, NULL, repeat_connections, NULL) != 0) return 2;
  const int is_serialized = atoi(argv[2]);
  int child_count = 0, status = 0;
  for (const time_t deadline = time(NULL) + atoi(argv[1]); time(NULL) < deadline && status == 0;) {
    usleep(rand() % 5000);
    if (is_serialized) pthread_mutex_lock(&call_mutex);
    const pid_t child = fork();
    if (child == 0) {
      open_and_close_volume();
      _exit(0);
    }
    if (is_serialized) pthread_mutex_unlock(&call_mutex);
    if (child < 0) _exit(2);
    ++child_count;
    for (const time_t child_deadline = time(NULL) + kChildTimeoutS;
         waitpid(child, &status, WNOHANG) == 0; usleep(500)) {
      if (time(NULL) <= child_deadline) continue;
      printf("child %d is still in a call after %d s; ", child_count, kChildTimeoutS);
      kill(child, SIGKILL);
      waitpid(child, &status, 0);
      break;
    }
  }
  printf("%d children ran, the last with wait status %d\n", child_count, status);
  fflush(stdout);
  _exit(status != 0);
}
