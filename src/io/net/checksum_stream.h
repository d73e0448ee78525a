#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace cleat {

// The record layer of a plaintext connection. As TLS does, it keeps altered bytes from the frame
// parser. It does no I/O. Not thread-safe.
class ChecksumStream {
 public:
  struct RecordHeader {
    uint32_t data_bytes = 0;
    uint32_t inverted_data_bytes = 0;  // A damaged length must not make the receiver wait.
    uint32_t crc = 0;                  // Of the data of this record and of all earlier ones.
  };

  // `record` has room for a RecordHeader, which this fills in, and then at most kSocketSliceBytes.
  void SealRecord(std::span<char> record);
  // Returns the data of the records that `bytes` completes, as a view of `scratch`, and keeps any
  // partial record. After an error the stream must not be used.
  Result<std::string_view> VerifyRecords(std::string_view bytes, std::string& scratch);

 private:
  uint32_t send_crc_ = 0;
  uint32_t receive_crc_ = 0;
  std::string partial_record_;
};

}  // namespace cleat
