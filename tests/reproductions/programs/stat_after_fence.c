// Calls statx with AT_STATX_FORCE_SYNC and then fstat on PATH, until the first byte of FLAG_PATH
// is 2. Prints the number of fstat calls that start after that byte has become 1 and succeed, and
// the size that the last of them returned.
// Usage: stat_after_fence PATH FLAG_PATH
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const int descriptor = open(arguments[1], O_RDONLY);
  volatile char* flag = mmap(NULL, 1, PROT_READ, MAP_SHARED, open(arguments[2], O_RDONLY), 0);
  if (descriptor < 0 || flag == MAP_FAILED) return 2;
  long stale_count = 0, stale_size = 0;
  while (*flag != 2) {
    struct statx extended_attributes;
    statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &extended_attributes);
    const int is_fenced = *flag != 0;
    struct stat attributes;
    if (fstat(descriptor, &attributes) != 0 || !is_fenced) continue;
    ++stale_count;
    stale_size = attributes.st_size;
  }
  printf("%ld %ld\n", stale_count, stale_size);
}
