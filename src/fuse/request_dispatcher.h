#pragma once

#include <tuple>

#include "fuse/directory_handler.h"
#include "fuse/inode_handler.h"
#include "fuse/lock_handler.h"
#include "fuse/promotion_handler.h"

namespace cleat::cleatfs {

// Runs the kernel's requests on their handlers, concurrently. Destruction cancels them. Loop thread
// only.
class RequestDispatcher {
 public:
  RequestDispatcher(fuse_session* session, RequestContext& context)
      : session_(session), context_(context) {}

  // `request` is as the kernel sent it to `session`, which is the mount's or its backing file's.
  void StartRequest(fuse_session* session, const fuse_buf& request);
  Task<> WaitUntilIdle();
  // Must complete before the last StartRequest.
  Task<> StopNotifications();

  RequestContext& GetContext() { return context_; }
  template <typename Handler>
  Handler& GetHandler() {
    return std::get<Handler&>(
        std::tie(files_, writes_, inodes_, directories_, locks_, promotions_));
  }

  // Runs `method`. Its parameters copy what libfuse lends only for the callback.
  template <typename Handler, typename Method, typename... Arguments>
  void RunHandler(Method Handler::* method, fuse_req_t request, Arguments&&... arguments) {
    requests_.Add(CountAsActive(ReplyWithResult(
        request, (GetHandler<Handler>().*method)(request, std::forward<Arguments>(arguments)...))));
  }

 private:
  Task<> CountAsActive(Task<> request);
  Task<> SyncFileSystem(uint64_t request_id);
  void SendRawReply(uint64_t request_id, Errno error, std::string_view body = {});

  fuse_session* const session_;
  RequestContext& context_;
  ProbeFile probe_file_;
  FileHandler files_{context_};
  WriteHandler writes_{context_, files_};
  InodeHandler inodes_{context_, files_};
  DirectoryHandler directories_{context_};
  LockHandler locks_{context_};
  PromotionHandler promotions_{context_, files_, writes_};
  size_t active_count_ = 0;
  Condition request_finished_;
  TaskGroup requests_;
};

}  // namespace cleat::cleatfs
