// Calls fstat repeatedly in many threads. Usage: stat_in_threads PATH THREAD_COUNT
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_barrier_t barrier;

static void* stat_repeatedly(void* path) {
  const int descriptor = open(path, O_RDONLY);
  if (descriptor < 0) _exit(2);
  pthread_barrier_wait(&barrier);
  struct stat attributes;
  while (1) fstat(descriptor, &attributes);
}

int main(int argument_count, char** arguments) {
  struct rlimit limit;
  if (argument_count != 3 || getrlimit(RLIMIT_NOFILE, &limit) != 0) return 2;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  pthread_barrier_init(&barrier, NULL, atoi(arguments[2]) + 1);
  for (int index = 0; index < atoi(arguments[2]); ++index) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, stat_repeatedly, arguments[1])) return 2;
  }
  pthread_barrier_wait(&barrier);
  fputs("started\n", stderr);
  while (1) pause();
}
