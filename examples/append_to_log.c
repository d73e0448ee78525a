/* Appends a line to the file "example.log" in a volume, and prints the start of that file.
 *
 *   cc append_to_log.c $(pkg-config --cflags --libs cleat) -o append_to_log
 *   cleat mkfs VOLUME
 *   cleat files VOLUME --socket files.sock &
 *   ./append_to_log files.sock
 */

#include <cleat/cleat_file.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check_call(cleat_status status) {
  if (status == CLEAT_OK) return;
  fprintf(stderr, "%s: %s\n", cleat_get_status_name(status), cleat_get_error_message());
  exit(EXIT_FAILURE);
}

int main(int argc, char** argv) {
  if (argc != 2) {
    fprintf(stderr, "usage: %s SOCKET\n", argv[0]);
    return EXIT_FAILURE;
  }
  cleat_filesystem* filesystem = NULL;
  cleat_file* file = NULL;
  check_call(cleat_attach_filesystem(argv[1], CLEAT_OPEN_WRITER, &filesystem));
  check_call(cleat_open_file(filesystem, "example.log", O_RDWR | O_CREAT | O_APPEND, 0600, &file));

  /* No sync follows: the line is durable, and every node sees it. */
  const char* line = "hello, file\n";
  check_call(cleat_write_file(file, 0, line, strlen(line)));

  char text[4096];
  size_t length = 0;
  check_call(cleat_read_file(file, 0, text, sizeof(text), &length));
  fwrite(text, 1, length, stdout);

  cleat_close_file(file);
  cleat_detach_filesystem(filesystem);
  return EXIT_SUCCESS;
}
