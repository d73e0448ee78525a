/*
 * The conditions under which the controller replaces a primary before its lease expires (L4, L6,
 * L7).
 *
 * One node runs a series of processes, and alternates with another node as the chunk's primary.
 * The two backups are one supporter. Clocks appear only as an order of events: the holder stops
 * counting a support before the supporter withdraws it. A sent message stays deliverable forever.
 */

#include "common.pml"

#define PROCESS_COUNT 3
#define OTHER_NODE 255

/* The node. A process is identified by its token, which is never zero. */
byte running_token = 1;
byte last_token = 1;
bool holds_grant = true; /* As far as the running process knows. */
bool counts_support = true;
bool is_paused;
byte exit_reports; /* The tokens that watchers have sent. */
bool has_released; /* It has announced the release of its latest grant. */
bool has_released_earlier_grant;

/* The other node. */
bool has_begun; /* It may have sealed a replica. */

/* The supporter. */
bool has_withdrawn;
bool has_seen_reset;

/* The controller. */
byte registered_token = 1;
byte grant_token = 1;
bool has_exited;
bool has_predecessor; /* The other node's grant waits for the release. */

bool one_primary_admits = true;

#define ADMITS (running_token != 0 && holds_grant && counts_support)
#define MAY_TAKE_OVER \
  (has_exited || has_withdrawn || (has_seen_reset && MUTATED(TAKEOVER_ON_RESET)))

inline end_process() {
  running_token = 0;
  holds_grant = false;
  counts_support = false;
  is_paused = false
}

inline deliver_exit_report(token) {
  CONTAINS(exit_reports, token) && (token == registered_token || MUTATED(EXIT_OF_ANY_PROCESS)) ->
  has_exited = true
}

active proctype run_events() {
end:
  do
  :: atomic {
       if
       :: running_token != 0 -> exit_reports = exit_reports | BIT(running_token); end_process()
       :: running_token != 0 -> end_process() /* The watcher dies too. */
       :: running_token != 0 -> is_paused = !is_paused
       :: is_paused && MUTATED(WATCHER_TIMEOUT) -> exit_reports = exit_reports | BIT(running_token)
       :: running_token == 0 && last_token < PROCESS_COUNT -> last_token++; running_token = last_token
       :: running_token > registered_token -> registered_token = running_token; has_exited = false
       :: deliver_exit_report(1)
       :: deliver_exit_report(2)
       :: deliver_exit_report(3)
       :: has_seen_reset = true /* A firewall can cause it at any time. */
       :: counts_support = false
       :: !counts_support -> has_withdrawn = true
       :: running_token != 0 && !has_withdrawn -> counts_support = true
       :: running_token == registered_token -> /* A heartbeat. A release requires its result. */
          holds_grant = grant_token == running_token || (holds_grant && has_predecessor);
          if
          :: has_withdrawn = false
          :: skip
          fi
       :: grant_token != OTHER_NODE && (grant_token != registered_token || MAY_TAKE_OVER) ->
          grant_token = OTHER_NODE
       :: grant_token != OTHER_NODE -> grant_token = OTHER_NODE; has_predecessor = true
       :: has_predecessor && running_token == registered_token ->
          holds_grant = false;
          has_released = true
       :: has_predecessor && (has_released || MAY_TAKE_OVER) -> has_predecessor = false
       :: grant_token == OTHER_NODE &&
          (!has_predecessor || has_released || MUTATED(SUCCESSOR_TIMEOUT) ||
           (has_released_earlier_grant && MUTATED(RELEASE_OF_ANY_EPOCH))) ->
          has_begun = true
       :: grant_token == OTHER_NODE && !has_predecessor -> /* The other node has released. */
          grant_token = registered_token;
          has_released_earlier_grant = has_released_earlier_grant || has_released;
          has_released = false;
          has_begun = false
       fi;
       one_primary_admits = !(ADMITS && (has_begun || (grant_token == OTHER_NODE && !has_predecessor)));
       assert(one_primary_admits)
     }
  od
}
