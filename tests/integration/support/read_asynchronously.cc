// Usage: read_asynchronously io_uring|io_uring_worker|aio DESCRIPTOR OFFSET LENGTH
// Reads once from an inherited descriptor, and prints the bytes. Exits with errno on a failure.

#include <cstdio>

#include "asynchronous_calls.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return EINVAL;
  const std::string method = arguments[1];
  const int descriptor = std::stoi(arguments[2]);
  const int64_t offset = std::stoll(arguments[3]);
  std::string buffer(std::stoul(arguments[4]), '\0');
  const int64_t result = method == "aio" ? ReadWithAio(descriptor, offset, buffer)
                                         : ReadWithIoUring(descriptor, offset, buffer,
                                                           method == "io_uring" ? 0 : IOSQE_ASYNC);
  if (result < 0) return static_cast<int>(-result);
  std::fwrite(buffer.data(), 1, result, stdout);
  return 0;
}
