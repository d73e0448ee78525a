#include "support/simulated_etcd.h"

namespace cleat {
namespace {

Status MakeSessionError(SessionId id) { return {StatusCode::kNotFound, "session {} ended", id}; }

}  // namespace

class SimulatedEtcd::Stream final : public ChangeStream {
 public:
  Stream(SimulatedEtcd& etcd, std::shared_ptr<SimulatedLoop> loop, std::string client_name,
         Revision after)
      : etcd_(etcd), loop_(std::move(loop)), client_name_(std::move(client_name)), after_(after) {}

  Task<Result<std::vector<KeyChange>>> ReadChanges() override {
    while (!etcd_.IsReachable(client_name_) || etcd_.contents_.GetRevision() <= after_) {
      const Promise<> changed;
      etcd_.watchers_.emplace_back(MakeWakeup(changed));
      co_await changed.GetTask();
    }
    Result<std::vector<KeyChange>> changes = etcd_.contents_.ListChanges(after_);
    after_ = etcd_.contents_.GetRevision();
    const Promise<> arrived;
    MakeWakeup(arrived)();
    co_await arrived.GetTask();
    if (etcd_.simulation_.GetRandom().DrawBool(etcd_.options_.watch_failure_probability)) {
      co_return Status(StatusCode::kUnavailable, "injected watch failure");
    }
    co_return changes;
  }

 private:
  // The callback sets `promise` on the client's loop, after a network delay.
  Callback<> MakeWakeup(const Promise<>& promise) {
    return [&etcd = etcd_, loop = loop_, promise] {
      loop->DispatchAfter(etcd.DrawLatency(), [promise] { promise.Set(); });
    };
  }

  SimulatedEtcd& etcd_;
  std::shared_ptr<SimulatedLoop> loop_;
  std::string client_name_;
  Revision after_;
};

class SimulatedEtcd::Client final : public MetadataStore {
 public:
  Client(SimulatedEtcd& etcd, std::shared_ptr<SimulatedLoop> loop, std::string name)
      : etcd_(etcd), loop_(std::move(loop)), name_(std::move(name)) {}

  Task<Result<RangePage>> ReadRange(RangeRequest request) override {
    ++etcd_.read_count_;
    return Call<Result<RangePage>>([&etcd = etcd_, request = std::move(request)] {
      return etcd.contents_.ReadRange(request);
    });
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return Call<Result<Revision>>(
        [&etcd = etcd_, transaction = std::move(transaction)] { return etcd.Commit(transaction); });
  }
  std::unique_ptr<ChangeStream> Watch(Revision after) override {
    return std::make_unique<Stream>(etcd_, loop_, name_, after);
  }
  Task<Status> Compact(Revision revision) override {
    return Call<Status>([&etcd = etcd_, revision] {
      etcd.contents_.Compact(revision);
      return Status();
    });
  }
  Task<Result<SessionId>> CreateSession(Duration time_to_live) override {
    return Call<Result<SessionId>>(
        [&etcd = etcd_, time_to_live] { return etcd.CreateSession(time_to_live); });
  }
  Task<Status> RenewSession(SessionId session) override {
    return Call<Status>([&etcd = etcd_, session] { return etcd.RenewSession(session); });
  }
  Task<Status> EndSession(SessionId session) override {
    return Call<Status>([&etcd = etcd_, session] { return etcd.EndSession(session); });
  }

 private:
  template <typename T>
  static void Respond(SimulatedLoop& loop, Duration delay, const Promise<T>& promise,
                      std::type_identity_t<T> result) {
    loop.DispatchAfter(delay, [promise, result = std::move(result)]() mutable {
      if (!promise.IsSet()) promise.Set(std::move(result));
    });
  }

  template <typename T, typename Function>
  Task<T> Call(Function execute) {
    Random& random = etcd_.simulation_.GetRandom();
    const EtcdOptions& options = etcd_.options_;
    const Promise<T> promise;
    Respond(*loop_, options.request_timeout, promise, Status(StatusCode::kTimeout));
    const bool outcome_is_unknown = random.DrawBool(options.unknown_outcome_probability);
    Duration delay = etcd_.DrawLatency();
    if (outcome_is_unknown) {
      if (random.DrawBool(0.8)) Respond(*loop_, delay, promise, Status(StatusCode::kUnavailable));
      if (random.DrawBool(0.3)) return promise.GetTask();
      if (random.DrawBool()) delay += random.DrawLogUniformDuration(options.late_delay);
    }
    etcd_.simulation_.Schedule(delay, [&etcd = etcd_, loop = loop_, name = name_, promise,
                                       outcome_is_unknown, execute = std::move(execute)] {
      if (!etcd.IsReachable(name)) return;
      T result = execute();
      if (!outcome_is_unknown) Respond(*loop, etcd.DrawLatency(), promise, std::move(result));
    });
    return promise.GetTask();
  }

  SimulatedEtcd& etcd_;
  std::shared_ptr<SimulatedLoop> loop_;
  std::string name_;
};

MetadataStore& SimulatedEtcd::Connect(SimulatedProcess& process, std::string client_name) {
  return process.Emplace<Client>(*this, process.GetLoop(), std::move(client_name));
}

void SimulatedEtcd::SetAvailable(bool available) {
  if (std::exchange(available_, available) == available) return;
  for (const auto& [id, session] : sessions_) {
    simulation_.Cancel(session.expiry);
    if (available) CLEAT_CHECK(RenewSession(id).ok());
  }
  NotifyWatchers();
}

void SimulatedEtcd::SetReachable(const std::string& client_name, bool reachable) {
  if (reachable) {
    unreachable_clients_.erase(client_name);
    NotifyWatchers();
  } else {
    unreachable_clients_.insert(client_name);
  }
}

void SimulatedEtcd::ExpireSessions() {
  while (!sessions_.empty()) CLEAT_CHECK(EndSession(sessions_.begin()->first).ok());
}

bool SimulatedEtcd::IsReachable(const std::string& client_name) const {
  return available_ && !unreachable_clients_.contains(client_name);
}

Result<Revision> SimulatedEtcd::Commit(const Transaction& transaction) {
  if (!contents_.MatchesComparisons(transaction)) {
    return Status(StatusCode::kConflict, "a comparison of the transaction does not hold");
  }
  for (const Put& put : transaction.puts) {
    if (put.session != 0 && !sessions_.contains(put.session)) return MakeSessionError(put.session);
  }
  contents_.Apply(transaction);
  NotifyWatchers();
  if (commit_observer_) commit_observer_(transaction);
  return contents_.GetRevision();
}

SessionId SimulatedEtcd::CreateSession(Duration time_to_live) {
  const SessionId id = next_session_id_++;
  sessions_[id].time_to_live = time_to_live;
  CLEAT_CHECK(RenewSession(id).ok());
  return id;
}

Status SimulatedEtcd::RenewSession(SessionId id) {
  const auto entry = sessions_.find(id);
  if (entry == sessions_.end()) return MakeSessionError(id);
  Session& session = entry->second;
  simulation_.Cancel(session.expiry);
  // etcd looks for expired leases every 500 ms.
  const Duration delay = session.time_to_live + simulation_.GetRandom().DrawDuration({0ms, 500ms});
  session.expiry = simulation_.Schedule(delay, [this, id] { CLEAT_CHECK(EndSession(id).ok()); });
  return {};
}

Status SimulatedEtcd::EndSession(SessionId id) {
  const auto node = sessions_.extract(id);
  if (!node) return MakeSessionError(id);
  simulation_.Cancel(node.mapped().expiry);
  contents_.DeleteSessionKeys(id);
  NotifyWatchers();
  return {};
}

void SimulatedEtcd::NotifyWatchers() {
  for (Callback<>& watcher : std::exchange(watchers_, {})) watcher();
}

}  // namespace cleat
