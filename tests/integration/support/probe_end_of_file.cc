// Usage: probe_end_of_file FILE TARGET
// Opens FILE and seeks to its end. For each line of input, makes every call there that Linux can
// answer without a FUSE request, and prints a line of NAME=RESULT, with negated errno values.
// Any line but an empty one omits sendfile and splice, for which Linux 6.1 does send a request.

#include <fcntl.h>
#include <liburing.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <array>
#include <iostream>

#include "asynchronous_calls.h"

namespace {

enum I386Call { kIoctl = 54, kSendfile = 187, kSendfile64 = 239, kSplice = 313, kCopyRange = 377 };

int64_t CallAsI386(I386Call number, const std::array<int64_t, 5>& arguments) {
  int32_t result = number;
  asm volatile("mov %%rbp, %%r12; xor %%ebp, %%ebp; int $0x80; mov %%r12, %%rbp"
               : "+a"(result)
               : "b"(arguments[0]), "c"(arguments[1]), "d"(arguments[2]), "S"(arguments[3]),
                 "D"(arguments[4])
               : "r8", "r9", "r10", "r11", "r12", "memory");
  return result;
}

int64_t ConvertResult(int64_t result) { return result < 0 ? -errno : result; }

// The mount sees only `open_flags`. With a change of O_DIRECT, Linux 6.12 takes the paths that
// other versions take without it.
int OpenAtEnd(const char* path, int open_flags, int final_flags) {
  const int descriptor = open(path, open_flags);
  if (fcntl(descriptor, F_SETFL, final_flags) != 0 || lseek(descriptor, 0, SEEK_END) < 0) abort();
  return descriptor;
}

void PrintResult(const char* name, int64_t result) { std::cout << name << '=' << result << ' '; }

}  // namespace

int main(int argument_count, char** arguments) {
  std::array<int, 2> pipe_fds{};
  if (argument_count != 3 || pipe(pipe_fds.data()) != 0) return EINVAL;
  const int pipe_fd = pipe_fds[1];
  const int plain_fd = OpenAtEnd(arguments[1], 0, 0);
  const int splice_fd = OpenAtEnd(arguments[1], O_DIRECT, 0);
  const int direct_fd = OpenAtEnd(arguments[1], 0, O_DIRECT | O_NONBLOCK);
  const int target_fd = open(arguments[2], O_WRONLY | O_CREAT, 0600);
  const int64_t offset = lseek(plain_fd, 0, SEEK_CUR);
  auto* byte_count = static_cast<int*>(mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE,
                                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0));
  const auto get_count = [&](int64_t result) { return result < 0 ? result : *byte_count; };
  std::string buffer(4096, '\0');
  std::cout << std::unitbuf << "ready\n";
  for (std::string line; std::getline(std::cin, line); std::cout << '\n') {
    PrintResult("ioctl", get_count(ConvertResult(ioctl(plain_fd, FIONREAD, byte_count))));
    PrintResult(
        "ioctl_i386",
        get_count(CallAsI386(kIoctl, {plain_fd, FIONREAD, reinterpret_cast<int64_t>(byte_count)})));
    PrintResult("copy_file_range",
                ConvertResult(copy_file_range(plain_fd, nullptr, target_fd, nullptr, 1, 0)));
    PrintResult("copy_file_range_i386", CallAsI386(kCopyRange, {plain_fd, 0, target_fd, 0, 1}));
    PrintResult("io_uring_read", ReadWithIoUring(direct_fd, offset, buffer, 0));
    PrintResult("aio_read", ReadWithAio(direct_fd, offset, buffer));
    if (!line.empty()) continue;
    PrintResult("sendfile", ConvertResult(sendfile(pipe_fd, splice_fd, nullptr, 1)));
    PrintResult("sendfile_i386", CallAsI386(kSendfile, {pipe_fd, splice_fd, 0, 1}));
    PrintResult("sendfile64_i386", CallAsI386(kSendfile64, {pipe_fd, splice_fd, 0, 1}));
    PrintResult("splice", ConvertResult(splice(splice_fd, nullptr, pipe_fd, nullptr, 1, 0)));
    PrintResult("splice_i386", CallAsI386(kSplice, {splice_fd, 0, pipe_fd, 0, 1}));
    PrintResult("io_uring_splice", RunWithIoUring([&](io_uring_sqe* request) {
                  io_uring_prep_splice(request, splice_fd, offset, pipe_fd, -1, 1, 0);
                }));
  }
  return 0;
}
