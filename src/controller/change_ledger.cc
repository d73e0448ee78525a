#include "controller/change_ledger.h"

#include <algorithm>

namespace cleat {
namespace {

constexpr size_t kMaxEntriesOfWriter = 16'384;
constexpr size_t kMaxWaitersOfCommand = 16;
constexpr Duration kLedgerRemovalInterval = 5s;
constexpr Duration kMinRetryTime = 1s;
constexpr Duration kMaxRetryTime = 5s;

}  // namespace

proto::ChangeTicket ChangeLedger::IssueTicket() {
  last_issue_time_ = std::max(last_issue_time_ + 1ns, GetTermAge());
  proto::ChangeTicket ticket;
  ticket.set_term(context_.term);
  ticket.set_issue_time_ns(last_issue_time_.count());
  return ticket;
}

Status ChangeLedger::RecordChange(const std::string& subject) {
  RemoveExpiredEntries();
  UnticketedChanges& changes = unticketed_changes_[subject];
  if (!changes.block.expired()) {
    return {StatusCode::kUnavailable, "a deletion or forced recovery of {} is running", subject};
  }
  if (context_.Now() < changes.retry_deadline) {
    return {StatusCode::kUnavailable, "an administrator's command on {} is about to start",
            subject};
  }
  changes.latest_time = Duration(IssueTicket().issue_time_ns());
  return {};
}

Semaphore::Permit ChangeLedger::BlockUnticketedChanges(const std::string& subject) {
  RemoveExpiredEntries();
  std::weak_ptr<void>& block = unticketed_changes_[subject].block;
  Semaphore::Permit permit = block.lock();
  if (!permit) block = permit = std::make_shared<int>();
  return permit;
}

Status ChangeLedger::CheckUnticketedChanges(const std::string& subject, Duration issue_time) {
  const auto entry = unticketed_changes_.find(subject);
  if (entry == unticketed_changes_.end()) return {};
  UnticketedChanges& changes = entry->second;
  if (changes.latest_time < issue_time) {
    changes.retry_deadline = Instant::min();
    return {};
  }
  // Frequent changes would overtake each further attempt too.
  changes.retry_deadline = ComputeRetryDeadline(issue_time);
  return {StatusCode::kUnavailable, "a writer's open has overtaken this request"};
}

Instant ChangeLedger::ComputeRetryDeadline(Duration issue_time) const {
  return context_.Now() + std::min(kMinRetryTime + 4 * (GetTermAge() - issue_time), kMaxRetryTime);
}

Task<Semaphore::Permit> ChangeLedger::LockSubject(std::string subject) {
  std::shared_ptr<Semaphore> lock = subject_locks_[subject].lock();
  if (!lock) subject_locks_[subject] = lock = std::make_shared<Semaphore>(1);
  Semaphore::Permit permit = co_await lock->Acquire();
  co_return std::make_shared<std::pair<std::shared_ptr<Semaphore>, Semaphore::Permit>>(
      std::move(lock), std::move(permit));
}

Task<> ChangeLedger::ServeAttempt(proto::ChangeTicket ticket, std::string subject,
                                  Responder responder,
                                  std::function<Task<Outcome>(Semaphore::Permit)> execute) {
  RemoveExpiredEntries();
  const bool is_administrator = kAdministrators.Contains(responder.GetPeer().role);
  Account& account = accounts_[is_administrator ? 0 : responder.GetPeer().credential_id];
  const uint64_t token = ticket.command_token();
  if (const auto entry = account.commands.find(token); entry != account.commands.end()) {
    Command& command = entry->second;
    if (command.reply) {
      command.expiry = context_.Now() + kMaxTicketTimeout;
      co_return command.reply(responder);
    }
    if (command.waiters.size() == kMaxWaitersOfCommand) {
      command.waiters.erase(command.waiters.begin());
    }
    command.waiters.push_back(std::move(responder));
    command.start_deadline =
        std::max(command.start_deadline, GetDeadline(ticket).value_or(Instant::min()));
    co_return;
  }
  if (const Status status = CheckTicket(account, ticket, subject); !status.ok()) {
    co_return responder.SendStatus(status);
  }
  if (!is_administrator &&
      account.commands.size() + account.latest_issue_times.size() >= kMaxEntriesOfWriter) {
    co_return responder.SendStatus(
        {StatusCode::kUnavailable, "this credential has made too many changes recently"});
  }
  const Duration issue_time(ticket.issue_time_ns());
  account.latest_issue_times[subject] = issue_time;
  if (subject.empty()) account.restore_retry_deadline = Instant::min();
  if (context_.Now() < account.restore_retry_deadline) {
    co_return responder.SendStatus(
        {StatusCode::kUnavailable, "a metadata restore is about to start"});
  }
  account.latest_issue_time = std::max(account.latest_issue_time, issue_time);
  Command& command = account.commands[token];
  command.start_deadline = *GetDeadline(ticket);
  command.waiters.push_back(std::move(responder));

  Semaphore::Permit lock = co_await LockSubject(subject);
  // During the wait, the caller may have given up, or a writer's open may have passed.
  Status order;
  if (context_.Now() >= command.start_deadline) {
    order = {StatusCode::kUnavailable,
             "an earlier command delayed the request beyond its deadline"};
  } else if (is_administrator) {
    order = CheckUnticketedChanges(subject, issue_time);
  }
  Outcome outcome{[order](const Responder& waiter) { waiter.SendStatus(order); }};
  if (order.ok()) outcome = co_await execute(std::move(lock));
  for (const Responder& waiter : std::exchange(command.waiters, {})) outcome.reply(waiter);
  if (outcome.is_final) {
    command.reply = std::move(outcome.reply);
    command.expiry = context_.Now() + kMaxTicketTimeout;
  } else {
    account.commands.erase(token);
  }
}

std::optional<Instant> ChangeLedger::GetDeadline(const proto::ChangeTicket& ticket) const {
  if (ticket.term() != context_.term ||
      std::cmp_greater(ticket.issue_time_ns(), last_issue_time_.count())) {
    return std::nullopt;
  }
  const Duration timeout(std::min<uint64_t>(ticket.timeout_ns(), kMaxTicketTimeout / 1ns));
  return context_.elected_at + Duration(ticket.issue_time_ns()) + timeout;
}

Status ChangeLedger::CheckTicket(Account& account, const proto::ChangeTicket& ticket,
                                 const std::string& subject) const {
  const std::optional<Instant> deadline = GetDeadline(ticket);
  if (!deadline) return {StatusCode::kUnavailable, "the request was meant for another leader"};
  const Duration issue_time(ticket.issue_time_ns());
  if (context_.Now() >= *deadline) {
    return {StatusCode::kUnavailable, "the request arrived after its deadline"};
  }
  const auto latest = account.latest_issue_times.find(subject);
  if (subject.empty() ? issue_time < account.latest_issue_time
                      : latest != account.latest_issue_times.end() && issue_time < latest->second) {
    // Frequent commands would overtake each further attempt of a restore too.
    if (subject.empty()) account.restore_retry_deadline = ComputeRetryDeadline(issue_time);
    return {StatusCode::kUnavailable, "a later request has overtaken this one"};
  }
  return {};
}

void ChangeLedger::RemoveExpiredEntries() {
  const Instant now = context_.Now();
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kLedgerRemovalInterval;
  for (auto& [id, account] : accounts_) {
    std::erase_if(account.commands, [&](const auto& entry) { return now > entry.second.expiry; });
    std::erase_if(account.latest_issue_times, [&](const auto& entry) {
      return GetTermAge() > entry.second + kMaxTicketTimeout;
    });
  }
  std::erase_if(subject_locks_, [](const auto& entry) { return entry.second.expired(); });
  std::erase_if(unticketed_changes_, [&](const auto& entry) {
    return GetTermAge() > entry.second.latest_time + kMaxTicketTimeout &&
           now >= entry.second.retry_deadline && entry.second.block.expired() &&
           !subject_locks_.contains(entry.first);
  });
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.commands.empty() && entry.second.latest_issue_times.empty();
  });
}

}  // namespace cleat
