#include "fs/reader_state.h"

#include "rpc/reader_state_limits.h"

namespace cleat::cleatfs {
namespace {

// The inode numbers follow.
struct ReaderStateHeader {
  JournalVersion version;
  uint32_t needs_write_through = 0;
  uint32_t reserved = 0;
};

}  // namespace

std::string EncodeReaderState(const ReaderState& state) {
  const ReaderStateHeader header = {state.version, state.needs_write_through};
  std::string bytes(ViewBytes(header));
  for (const InodeNumber number : state.open_orphans) {
    if (bytes.size() + sizeof(number) <= kMaxReaderStateBytes) bytes += ViewBytes(number);
  }
  return bytes;
}

ReaderState CombineReaderStates(std::span<const std::string> encoded_states) {
  ReaderState combined;
  for (std::string_view bytes : encoded_states) {
    const auto header = ConsumeStruct<ReaderStateHeader>(bytes);
    if (!header) continue;
    combined.version = std::min(combined.version, header->version);
    combined.needs_write_through |= header->needs_write_through != 0;
    while (const auto number = ConsumeStruct<InodeNumber>(bytes)) {
      combined.open_orphans.insert(*number);
    }
  }
  return combined;
}

}  // namespace cleat::cleatfs
