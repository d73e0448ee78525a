#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/synchronization.h"
#include "controller/leader_context.h"
#include "rpc/change_ticket.pb.h"

namespace cleat {

// Gives each command one result, however its attempts are delayed or repeated. Not thread-safe.
//
// Each attempt carries a new ticket from this leader, and starts an execution only if
//  - its ticket is of this term, and its caller has not yet abandoned it;
//  - no attempt with a later ticket has started one for the same subject;
//  - for an administrator, no writer has opened the volume between the ticket and the start;
//  - no execution of its command is running or has a final result. It gets that result otherwise.
// A result, refusals included, is kept until every ticket of its command has expired. A successor
// accepts none of these tickets, and recognizes a command's new attempt by its stored effect.
class ChangeLedger {
 public:
  static constexpr Duration kMaxTicketTimeout = 30s;

  using Reply = std::function<void(const Responder&)>;
  struct Outcome {
    Reply reply;
    bool is_final = false;  // Otherwise the caller repeats the request, which is executed again.
  };

  explicit ChangeLedger(LeaderContext& context) : context_(context) {}

  proto::ChangeTicket IssueTicket();
  // Answers `responder`, now or later. `subject` names what the request changes. Empty stands for
  // everything. The Task must keep running while this object exists. `execute` is called once the
  // permits of all earlier executions for `subject` are destroyed.
  Task<> ServeAttempt(proto::ChangeTicket ticket, std::string subject, Responder responder,
                      std::function<Task<Outcome>(Semaphore::Permit)> execute);
  // Overtakes the administrators' tickets for `subject`, for a change that has no ticket. Fails
  // while the next attempt of a command that such a change has overtaken is expected.
  Status RecordChange(const std::string& subject);
  // RecordChange fails for `subject` until the result is destroyed.
  Semaphore::Permit BlockUnticketedChanges(const std::string& subject);

 private:
  struct Command {
    std::vector<Responder> waiters;
    Reply reply;  // Null while it runs.
    Instant expiry = Instant::max();
    Instant start_deadline = Instant::min();  // The latest deadline of its attempts.
  };

  // A per-volume credential has its own, so that it can neither supersede nor displace others.
  struct Account {
    std::map<uint64_t, Command> commands;                // By token.
    std::map<std::string, Duration> latest_issue_times;  // By subject: of the started attempts.
    Duration latest_issue_time{};                        // Of all subjects.
    Instant restore_retry_deadline = Instant::min();     // No other attempt starts until then.
  };

  // The changes of one subject that have no ticket.
  struct UnticketedChanges {
    Duration latest_time{};                   // Comparable with issue times.
    Instant retry_deadline = Instant::min();  // No further one starts until then.
    std::weak_ptr<void> block;                // See BlockUnticketedChanges.
  };

  Status CheckTicket(Account& account, const proto::ChangeTicket& ticket,
                     const std::string& subject) const;
  // Returns when the caller abandons the attempt, or nothing for a ticket of another leader.
  std::optional<Instant> GetDeadline(const proto::ChangeTicket& ticket) const;
  // Fails if RecordChange was called for `subject` after `issue_time`.
  Status CheckUnticketedChanges(const std::string& subject, Duration issue_time);
  // Returns the time by which a running caller has repeated the attempt of `issue_time`.
  Instant ComputeRetryDeadline(Duration issue_time) const;
  Task<Semaphore::Permit> LockSubject(std::string subject);
  void RemoveExpiredEntries();
  Duration GetTermAge() const { return context_.Now() - context_.elected_at; }

  LeaderContext& context_;
  std::map<uint64_t, Account> accounts_;  // By credential ID. Zero for all administrators.
  std::map<std::string, UnticketedChanges> unticketed_changes_;  // By subject.
  std::map<std::string, std::weak_ptr<Semaphore>> subject_locks_;
  Duration last_issue_time_{};
  Instant next_removal_time_ = Instant::min();
};

}  // namespace cleat
