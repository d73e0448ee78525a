#pragma once

#include "fuse/request_context.h"

namespace cleat::cleatfs {

// Returns the set-ID bits that the inode loses if the caller changes its contents or owner.
uint32_t FindRevokedModeBits(const Metadata& metadata, fuse_req_t request, InodeNumber number);
// Clears those bits durably.
Task<Errno> ClearSetIdBits(RequestContext& context, fuse_req_t request, InodeNumber number);

}  // namespace cleat::cleatfs
