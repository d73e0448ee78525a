// For each of FILE_COUNT files, one thread appends 'P' with O_SYNC on the writer until it is
// fenced, and another repeats a write of 'S' on the reader every millisecond until it succeeds.
// Prints "ready", and then each file's count of acknowledged 'P' bytes.
// Usage: write_beside_promotion WRITER_DIRECTORY READER_DIRECTORY FILE_COUNT METHOD, where METHOD
// is append (O_APPEND) or direct (O_DIRECT, at offset 1 MiB). The reader's writes start at the end
// of the standard input.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kMaxFileCount = 256, kDirectOffset = 1 << 20, kRetryDelayUs = 1000 };

static int writer_descriptors[kMaxFileCount], reader_descriptors[kMaxFileCount], is_direct;
static long acknowledged_counts[kMaxFileCount];

static void* append_on_writer(void* argument) {
  const long index = (int*)argument - writer_descriptors;
  while (write(writer_descriptors[index], "P", 1) == 1) ++acknowledged_counts[index];
  return NULL;
}

static void* append_on_reader(void* argument) {
  const int descriptor = *(int*)argument;
  getchar();
  while ((is_direct ? pwrite(descriptor, "S", 1, kDirectOffset) : write(descriptor, "S", 1)) != 1) {
    if (errno != EROFS) exit(2);
    usleep(kRetryDelayUs);
  }
  return NULL;
}

static int open_file(const char* directory, long index, int flags) {
  char path[4096];
  snprintf(path, sizeof(path), "%s/log%ld", directory, index);
  const int descriptor = open(path, O_WRONLY | flags, 0644);
  if (descriptor < 0) exit(2);
  return descriptor;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const int file_count = atoi(arguments[3]);
  is_direct = strcmp(arguments[4], "direct") == 0;
  pthread_t threads[2 * kMaxFileCount];
  for (long index = 0; index < file_count; ++index) {
    writer_descriptors[index] = open_file(arguments[1], index, O_CREAT | O_APPEND | O_SYNC);
    reader_descriptors[index] = open_file(arguments[2], index, is_direct ? O_DIRECT : O_APPEND);
  }
  for (long index = 0; index < file_count; ++index) {
    pthread_create(&threads[2 * index], NULL, append_on_writer, &writer_descriptors[index]);
    pthread_create(&threads[2 * index + 1], NULL, append_on_reader, &reader_descriptors[index]);
  }
  puts("ready");
  fflush(stdout);
  for (int index = 0; index < 2 * file_count; ++index) pthread_join(threads[index], NULL);
  for (int index = 0; index < file_count; ++index) printf("%ld\n", acknowledged_counts[index]);
}
