#include "io/disk.h"

namespace cleat {
namespace {

Task<Result<Buffer>> InspectAfter(Task<Result<Buffer>> read, BufferProcessor inspect) {
  Result<Buffer> bytes = co_await read;
  if (bytes.ok()) inspect(*bytes);
  co_return bytes;
}

}  // namespace

Task<Result<Buffer>> File::ReadAndInspect(ByteRange range, BufferProcessor inspect) {
  return InspectAfter(Read(range), std::move(inspect));
}

Task<Status> File::FillAndWrite(uint64_t offset, Buffer buffer, Durability durability,
                                BufferProcessor fill) {
  fill(buffer);
  return Write(offset, {std::move(buffer)}, durability);
}

}  // namespace cleat
