#include "base/crc32c.h"

#include <isa-l/crc.h>

#include <array>
#include <limits>

#include "base/buffer.h"
#include "base/check.h"

namespace cleat {
namespace {

constexpr uint32_t kReflectedPolynomial = 0x82f63b78;

constexpr uint32_t AppendZeroBit(uint32_t remainder) {
  return remainder >> 1 ^ ((remainder & 1) != 0 ? kReflectedPolynomial : 0);
}

// Entry `bit` is what that bit of a checksum contributes to the checksum one block later.
constexpr std::array<uint32_t, 32> kBlockShiftMatrix = [] {
  uint32_t remainder = uint32_t{1} << 31;
  for (size_t count = 0; count < 8 * kBlockBytes; ++count) remainder = AppendZeroBit(remainder);
  std::array<uint32_t, 32> matrix{};
  for (size_t bit = matrix.size(); bit-- > 0; remainder = AppendZeroBit(remainder)) {
    matrix[bit] = remainder;
  }
  return matrix;
}();

}  // namespace

uint32_t CombineCrcs(uint32_t preceding_crc, uint32_t block_crc) {
  for (size_t bit = 0; bit < kBlockShiftMatrix.size(); ++bit) {
    block_crc ^= (preceding_crc & uint32_t{1} << bit) != 0 ? kBlockShiftMatrix[bit] : 0;
  }
  return block_crc;
}

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t preceding_crc) {
  if (bytes.empty()) return preceding_crc;
  CLEAT_CHECK(bytes.size() <= std::numeric_limits<int>::max());
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~preceding_crc);
}

uint32_t ComputeBlockCrcs(std::string_view bytes, BlockCrcs& block_crcs, uint32_t preceding_crc) {
  for (; bytes.size() >= kBlockBytes; bytes.remove_prefix(kBlockBytes)) {
    block_crcs.push_back(ComputeCrc32c(bytes.substr(0, kBlockBytes)));
    preceding_crc = CombineCrcs(preceding_crc, block_crcs.back());
  }
  if (!bytes.empty()) block_crcs.push_back(ComputeCrc32c(bytes));
  return ComputeCrc32c(bytes, preceding_crc);
}

}  // namespace cleat
