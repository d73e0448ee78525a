#pragma once

#include "base/task_group.h"
#include "fuse/write_handler.h"

namespace cleat::cleatfs {

// Answers RequestPromotion. Loop thread only.
class PromotionHandler {
 public:
  PromotionHandler(RequestContext& context, FileHandler& files, WriteHandler& writes)
      : context_(context), files_(files), writes_(writes) {}

  Task<Errno> HandleIoctl(fuse_req_t request, InodeNumber number, unsigned command);

 private:
  Task<Errno> WaitForPromotion(fuse_req_t request, Status& result);
  Task<> PromoteMount(std::weak_ptr<fuse_req_t> caller, Promise<Status> result);
  Task<Status> StartWriting();

  RequestContext& context_;
  FileHandler& files_;
  WriteHandler& writes_;
  Task<> write_behind_request_;
  CoalescedCall writing_start_{[this] { return StartWriting(); }};
  TaskGroup promotions_;  // One that has opened the volume outlasts a killed caller.
};

}  // namespace cleat::cleatfs
