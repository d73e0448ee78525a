#pragma once

#include "fuse/write_handler.h"

namespace cleat::cleatfs {

// Answers RequestPromotion. Loop thread only.
class PromotionHandler {
 public:
  PromotionHandler(RequestContext& context, FileHandler& files, WriteHandler& writes)
      : context_(context), files_(files), writes_(writes) {}

  Task<Errno> HandleIoctl(fuse_req_t request, InodeNumber number, unsigned command);

 private:
  Task<Status> PromoteMount();
  Task<Errno> WaitForPromotion(Status& result);

  RequestContext& context_;
  FileHandler& files_;
  WriteHandler& writes_;
  Task<> write_behind_request_;
  CoalescedCall promotion_{[this] { return PromoteMount(); }};  // Outlasts a killed caller.
};

}  // namespace cleat::cleatfs
