// Truncates, writes and syncs a page for 40 s, and reads it with O_DIRECT each time. Prints the
// numbers of short and of all reads. Usage: read_after_truncation WRITER_PATH READER_PATH
// FSTAT_THREAD_COUNT
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static int reader;

static void* PollAttributes(void* unused) {
  for (struct stat attributes;;) fstat(reader, &attributes);
  return unused;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  char* page = aligned_alloc(4096, 4096);
  int writer = open(arguments[1], O_WRONLY | O_CREAT, 0644), short_count = 0, read_count = 0;
  fsync(writer);
  reader = open(arguments[2], O_RDONLY | O_DIRECT);
  if (reader < 0) return 2;
  pthread_t thread;
  for (int index = 0; index < atoi(arguments[3]); ++index)
    pthread_create(&thread, NULL, PollAttributes, NULL);
  for (time_t deadline = time(NULL) + 40; time(NULL) < deadline && short_count < 5; ++read_count) {
    struct stat attributes;
    memset(page, 'x', 4096);
    if (ftruncate(writer, 0) != 0 || fsync(writer) != 0 || fstat(reader, &attributes) != 0)
      return 2;
    if (pwrite(writer, page, 4096, 0) != 4096 || fsync(writer) != 0) return 2;
    long result = pread(reader, page, 4096, 0);
    short_count += result >= 0 && result < 4096;
  }
  printf("%d %d\n", short_count, read_count);
}
