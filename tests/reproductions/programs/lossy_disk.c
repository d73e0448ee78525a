// A FUSE file for use under a loop device. It can delay or lose the write of a marked block.
//
// Usage: lossy_disk BACKING_FILE MOUNT_FILE STALL_TRIGGER LOSS_TRIGGER
//
// While the file STALL_TRIGGER exists, a write that contains "STALL-MARKER" waits, and appends a
// byte to that file. If LOSS_TRIGGER exists, the next block that contains "LOSS-MARKER" keeps its
// old contents although its write succeeds, and LOSS_TRIGGER is removed.

#define FUSE_USE_VERSION 31

#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <string.h>
#include <unistd.h>

enum { kBlockBytes = 4096 };

static int backing_descriptor;
static const char* stall_trigger;
static const char* loss_trigger;

static int ContainsMarker(const char* data, size_t length, const char* marker) {
  return memmem(data, length, marker, strlen(marker)) != NULL;
}

static int GetAttributes(const char* path, struct stat* attributes, struct fuse_file_info* file) {
  return fstat(backing_descriptor, attributes) == 0 ? 0 : -errno;
}

static int OpenFile(const char* path, struct fuse_file_info* file) {
  file->direct_io = 1;
  return 0;
}

static int ReadBytes(const char* path, char* data, size_t length, off_t offset,
                     struct fuse_file_info* file) {
  return pread(backing_descriptor, data, length, offset) < 0 ? -errno : (int)length;
}

static void WaitWhileStalled(void) {
  const int descriptor = open(stall_trigger, O_WRONLY | O_APPEND);
  if (descriptor < 0) return;
  if (write(descriptor, "x", 1) == 1) {
    while (access(stall_trigger, F_OK) == 0) usleep(1000);
  }
  close(descriptor);
}

static int WriteBytes(const char* path, const char* data, size_t length, off_t offset,
                      struct fuse_file_info* file) {
  if (length % kBlockBytes != 0) return -EINVAL;
  if (ContainsMarker(data, length, "STALL-MARKER")) WaitWhileStalled();
  for (size_t position = 0; position < length; position += kBlockBytes) {
    const char* block = data + position;
    if (ContainsMarker(block, kBlockBytes, "LOSS-MARKER") && unlink(loss_trigger) == 0) continue;
    if (pwrite(backing_descriptor, block, kBlockBytes, offset + (off_t)position) < 0) return -errno;
  }
  return (int)length;
}

static int SyncFile(const char* path, int is_data_only, struct fuse_file_info* file) { return 0; }

int main(int argument_count, char** argument_values) {
  if (argument_count != 5) return 2;
  backing_descriptor = open(argument_values[1], O_RDWR);
  if (backing_descriptor < 0) return 1;
  stall_trigger = argument_values[3];
  loss_trigger = argument_values[4];
  const struct fuse_operations operations = {.getattr = GetAttributes,
                                             .open = OpenFile,
                                             .read = ReadBytes,
                                             .write = WriteBytes,
                                             .fsync = SyncFile};
  char* arguments[] = {argument_values[0], "-f", "-s", argument_values[2]};
  return fuse_main(4, arguments, &operations, NULL);
}
