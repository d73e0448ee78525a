#pragma once

#include "rpc/reader_state.pb.h"
#include "rpc/wire.h"

namespace cleat {

inline constexpr Method<proto::PublishReaderStateRequest, Empty> kPublishReaderState{116, kReaders};
inline constexpr Method<proto::ListReaderStatesRequest, proto::ReaderStateList> kListReaderStates{
    117, kWriters};

}  // namespace cleat
