#include "client/reader_state_client.h"

#include "rpc/controller_client.h"
#include "rpc/reader_state_methods.h"

namespace cleat {

template <typename Request, typename Response>
Task<Result<Response>> ReaderStateClient::CallLeader(Method<Request, Response> method,
                                                     Request request) {
  request.set_volume_id(volume_id_);
  request.set_cluster_id(cluster_id_);
  RouteSource& controllers = cluster_.GetRouteSource();
  for (size_t index = leader_index_, attempt = 1;; ++attempt) {
    auto response = co_await cluster_.GetRpc().Call(controllers.GetChannel(index), method,
                                                    {request}, kUnusableServerTimeout);
    controllers.GetRelaySelector().HandleCallStatus(response.status());
    if (response.ok()) {
      leader_index_ = index;
      co_return std::move(response->body);
    }
    if (attempt == controllers.GetControllerCount() ||
        !ControllerClient::IsRetryable(response.status())) {
      co_return response.status();
    }
    index = (index + 1) % controllers.GetControllerCount();
  }
}

Task<Status> ReaderStateClient::PublishState(std::string state) {
  if (handle_id_ == 0) handle_id_ = cluster_.GenerateId() | 1;
  proto::PublishReaderStateRequest request;
  request.set_handle_id(handle_id_);
  request.set_state(std::move(state));
  co_return (co_await CallLeader(kPublishReaderState, std::move(request))).status();
}

Task<Result<ReaderStateList>> ReaderStateClient::ListStates() {
  const auto list = co_await CallLeader(kListReaderStates, proto::ListReaderStatesRequest());
  // A leader of release 0.2.0 does not know the method, and so has no states.
  if (list.status().code() == StatusCode::kInvalidArgument) co_return ReaderStateList();
  CLEAT_CO_RETURN_IF_ERROR(list.status());
  co_return ReaderStateList{{list->states().begin(), list->states().end()}, list->is_complete()};
}

}  // namespace cleat
