// Asks for the size of a file of 8 KiB until that fails, and prints a wrong answer.
// Usage: poll_file_size PATH lseek|fstat DURATION_S
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static off_t get_size(int descriptor, int uses_lseek) {
  if (uses_lseek) return lseek(descriptor, 0, SEEK_END);
  struct stat attributes;
  return fstat(descriptor, &attributes) == 0 ? attributes.st_size : -1;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const int descriptor = open(arguments[1], O_RDONLY);
  if (descriptor < 0) return 2;
  puts("open");
  fflush(stdout);
  off_t size = 8192;
  for (const time_t deadline = time(NULL) + atoi(arguments[3]);
       size == 8192 && time(NULL) < deadline;) {
    size = get_size(descriptor, arguments[2][0] == 'l');
  }
  if (size >= 0 && size != 8192) printf("%s returned %ld", arguments[2], size);
  return 0;
}
