#include "controller/etcd/etcd_store.h"

#include <iterator>

#include "controller/etcd/member_router.h"
#include "controller/etcd/space_keeper.h"

namespace cleat {
namespace {

using Route = MemberRouter::Route;

constexpr Duration kOperationTimeout = 5s;
// How long a request that cannot be repeated still waits for its member after the route changed.
constexpr Duration kRouteChangeGracePeriod = 250ms;
// A page that another member than the best one has not begun to answer by then is read elsewhere.
constexpr Duration kFollowerReadTimeout = 1s;
constexpr Duration kRetryDelay = 50ms;

enum class Repetition : uint8_t { kAllowed, kForbidden };

// Resumes at another member, from the next revision, whenever its connection or the route changes.
class EtcdChangeStream final : public ChangeStream {
 public:
  EtcdChangeStream(Clock& clock, MemberRouter& router, const GatewayCodec& codec, Revision after)
      : clock_(clock), router_(router), codec_(codec), last_revision_(after) {}

  Task<Result<std::vector<KeyChange>>> ReadChanges() override {
    for (;;) {
      if (!final_error_.ok()) co_return final_error_;
      FollowRoute();
      std::vector<KeyChange> changes;
      if (exchange_) ReceiveChanges(changes);
      if (!changes.empty()) co_return changes;
      if (final_error_.ok()) co_await router_.WaitForEvent();
    }
  }

 private:
  void FollowRoute() {
    const std::optional<Route>& route = router_.GetRoute();
    if (!route || (exchange_ && route == route_) || clock_.Now() < next_attempt_time_) return;
    route_ = *route;
    partial_line_.clear();
    // A watch that starts at the compaction revision may omit that revision's deletions
    // (etcd-io/etcd#18089), so it starts at one that is already known. Zero would mean "now".
    exchange_ = router_.Post(route_, "/v3/watch",
                             codec_.EncodeWatch(std::max<Revision>(last_revision_, 1)));
    next_attempt_time_ = clock_.Now() + kRetryDelay;
  }

  // Each line holds whole revisions, because the request does not enable fragmentation.
  void ReceiveChanges(std::vector<KeyChange>& changes) {
    const HttpProgress progress = exchange_->TakeProgress();
    if (progress.result) exchange_.reset();
    std::string_view unread = progress.body;
    for (size_t end = unread.find('\n'); end != std::string_view::npos; end = unread.find('\n')) {
      partial_line_ += unread.substr(0, end);
      unread.remove_prefix(end + 1);
      auto decoded = codec_.DecodeWatch(std::exchange(partial_line_, {}));
      if (!decoded.ok()) {
        if (decoded.status().code() != StatusCode::kUnavailable) final_error_ = decoded.status();
        exchange_.reset();
        return;
      }
      std::erase_if(*decoded,
                    [this](const KeyChange& change) { return change.revision <= last_revision_; });
      if (!decoded->empty()) last_revision_ = decoded->back().revision;
      std::ranges::move(*decoded, std::back_inserter(changes));
    }
    partial_line_ += unread;
  }

  Clock& clock_;
  MemberRouter& router_;
  const GatewayCodec& codec_;
  Revision last_revision_;
  Route route_;
  Instant next_attempt_time_;
  std::string partial_line_;
  Status final_error_;
  std::unique_ptr<HttpExchange> exchange_;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(Clock& clock, std::string prefix) : clock_(clock), codec_(std::move(prefix)) {}

  Status Connect(Executor& executor, const EtcdOptions& options) {
    return router_.Start(executor, options.addresses, options.tls);
  }

  std::vector<std::string> ListProblems() const override { return router_.ListProblems(); }
  MetadataSpace GetSpace() const override { return space_keeper_.GetSpace(); }

  CertificateList ListCertificates(const std::string& client_name) const override {
    return router_.ListCertificates(client_name);
  }

  Task<Result<RangePage>> ReadRange(RangeRequest request) override {
    if (request.limit > 1) {
      return Call("/etcdserverpb.KV/Range", codec_.EncodeGrpcRange(request), Repetition::kAllowed,
                  [this](std::string_view response) { return codec_.DecodeGrpcRange(response); });
    }
    return Call("/v3/kv/range", codec_.EncodeRange(request), Repetition::kAllowed,
                [this](std::string_view response) { return codec_.DecodeRange(response); });
  }

  Task<Result<Revision>> Commit(Transaction transaction) override {
    return Call("/v3/kv/txn", codec_.EncodeTransaction(transaction), Repetition::kForbidden,
                GatewayCodec::DecodeTransaction);
  }

  std::unique_ptr<ChangeStream> Watch(Revision after) override {
    return std::make_unique<EtcdChangeStream>(clock_, router_, codec_, after);
  }

  Task<Status> Compact(Revision revision) override {
    return Call("/v3/kv/compaction", GatewayCodec::EncodeInteger("revision", revision),
                Repetition::kAllowed, GatewayCodec::DecodeCompaction);
  }

  // A repeated grant leaves an unused session, which expires.
  Task<Result<SessionId>> CreateSession(Duration time_to_live) override {
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(time_to_live);
    return Call("/v3/lease/grant", GatewayCodec::EncodeInteger("TTL", seconds.count()),
                Repetition::kAllowed, GatewayCodec::DecodeLeaseGrant);
  }

  Task<Status> RenewSession(SessionId session) override {
    return Call("/v3/lease/keepalive", GatewayCodec::EncodeInteger("ID", session),
                Repetition::kAllowed, GatewayCodec::DecodeLeaseRenewal);
  }

  Task<Status> EndSession(SessionId session) override {
    return Call("/v3/lease/revoke", GatewayCodec::EncodeInteger("ID", session),
                Repetition::kAllowed, GatewayCodec::DecodeEmpty);
  }

 private:
  template <typename Decode>
  Task<std::invoke_result_t<Decode, std::string_view>> Call(std::string_view path,
                                                            std::string request,
                                                            Repetition repetition, Decode decode) {
    const Instant deadline = clock_.Now() + kOperationTimeout;
    const bool is_repeatable = repetition == Repetition::kAllowed;
    for (;;) {
      while (!router_.GetRoute()) {
        if (clock_.Now() >= deadline) co_return router_.DescribeOutage();
        co_await router_.WaitForEvent();
      }
      const HttpProgress response = co_await Exchange(
          path, request, deadline, is_repeatable ? Duration() : kRouteChangeGracePeriod);
      Status status = *response.result;
      if (status.ok()) {
        auto decoded = decode(response.body);
        status = GetStatus(decoded);
        if (status.code() != StatusCode::kUnavailable) co_return decoded;
      }
      if ((response.was_sent && !is_repeatable) || clock_.Now() >= deadline) {
        co_return status.WithContext(fmt::format("etcd {}", path));
      }
      if (response.result->ok()) co_await Sleep(clock_, kRetryDelay);
    }
  }

  // Sends `request` once on the current route. The result has the whole body, and `result` set.
  Task<HttpProgress> Exchange(std::string_view path, const std::string& request, Instant deadline,
                              Duration grace_period) {
    // The pages of a large read go to all members, because each serializes its reads on one lock.
    const bool is_page = path.starts_with(kGrpcPathPrefix);
    const Route route = is_page ? router_.SelectReadRoute() : *router_.GetRoute();
    const auto exchange = router_.Post(route, path, request);
    const Instant sent_at = clock_.Now();
    std::string body;
    for (;;) {
      co_await router_.WaitForEvent();
      HttpProgress progress = exchange->TakeProgress();
      body += progress.body;
      if (progress.result) {
        if (progress.result->ok())
          progress.result = router_.CheckClusterId(GatewayCodec::DecodeClusterId(body));
        if (!progress.result->ok()) router_.ReportFailure(route, *progress.result);
        progress.body = std::move(body);
        co_return progress;
      }
      if (router_.GetRoute() &&
          (is_page ? !router_.IsUsable(route) : router_.GetRoute() != route)) {
        deadline = std::min(deadline, clock_.Now() + grace_period);
      }
      const bool is_stalled = is_page && body.empty() && router_.GetRoute() != route &&
                              clock_.Now() >= sent_at + kFollowerReadTimeout;
      if (is_stalled) router_.ReportStalledRead(route);
      if (is_stalled || clock_.Now() >= deadline) {
        // The HTTP thread may send the request until it has seen the cancellation.
        co_return HttpProgress{.result = Status(StatusCode::kTimeout, "no response"),
                               .was_sent = true};
      }
    }
  }

  Clock& clock_;
  GatewayCodec codec_;
  MemberRouter router_{clock_};
  SpaceKeeper space_keeper_{clock_, router_};
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> CreateEtcdStore(Runtime& runtime,
                                                       const EtcdOptions& options) {
  CLEAT_CHECK(!options.addresses.empty() && options.prefix.ends_with('/'));
  auto store = std::make_unique<EtcdStore>(runtime.clock, options.prefix);
  CLEAT_RETURN_IF_ERROR(store->Connect(runtime.executor, options).WithContext("etcd client"));
  return store;
}

}  // namespace cleat
