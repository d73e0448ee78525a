/*
 * Merges beside replicas that stopped uncleanly, and so may be rolled back (M5).
 *
 * The log has one seq. Its record is named by the epoch that wrote it, and zero is no record. The
 * writer repeats its one write until it accepts an acknowledgment, which may be delayed for any time.
 * Any number of replicas may crash, and replica 0 may then return to any earlier state.
 * WITNESS selects who gets the acknowledgment: one writer, one of two, or the leader.
 * With ONE_WRITER, a witnessed merge repeats the unanswered write and adds a fork. A reader may have seen
 * any committed write, and replica 1 may checkpoint it.
 * Replica 2 is symmetric, and replica 0 cannot diverge.
 */

#include "common.pml"

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#define ONE_WRITER 0
#define TWO_WRITERS 1
#define LEADER 2
#ifndef WITNESS
#define WITNESS ONE_WRITER
#endif
#define ALL_REPLICAS 7
#define IS_QUORUM(set) (((set) & ((set) - 1)) != 0)

typedef Replica {
  byte sealed_epoch;
  byte started_epoch;
  byte record
}

Replica replicas[3];
Replica copy;
byte unconfirmed;                  /* Set of the replicas that may be rolled back. */
byte current_epoch = 1;
bit is_merged[EPOCH_COUNT + 1];
byte merged_record[EPOCH_COUNT + 1];
byte started[EPOCH_COUNT + 1];     /* Set of the replicas that have acknowledged the start. */
bit has_written[EPOCH_COUNT + 1];
byte holders[EPOCH_COUNT + 1];     /* Set of the replicas that have acknowledged that write. */
byte acknowledged_epoch;           /* Of the acknowledgment that the writer has accepted, if any. */
byte stable_epoch;                 /* Zero, or the epoch in which replica 1 took its checkpoint. */
byte excluded[EPOCH_COUNT + 1];    /* Set of the values of stable_epoch that the log's forks exclude. */
hidden byte acknowledged_record_is_kept, read_write_is_kept, checkpoint_matches_log;
hidden byte merged_epoch, witnessed_epoch;

#define SELF replicas[self]
#define EPOCH SELF.sealed_epoch
#define IS_FOLLOWING (SELF.started_epoch == EPOCH)
#define LAST_RECORD(e) (has_written[e] -> e : merged_record[e])
#define IS_COMMITTED(e) (IS_QUORUM(holders[e]) || (IS_QUORUM(started[e]) && merged_record[e] != 0))

inline add_replies(replies) {
  merged_epoch = 0;
  for (j : 0 .. 2) {
    if
    :: CONTAINS(replies, j) ->
       replicas[j].sealed_epoch = current_epoch;
       if
       :: replicas[j].started_epoch > merged_epoch ->
          merged_epoch = replicas[j].started_epoch;
          merged_record[current_epoch] = replicas[j].record
       :: replicas[j].started_epoch == merged_epoch && replicas[j].record != 0 ->
          merged_record[current_epoch] = replicas[j].record
       :: else
       fi
    :: else
    fi
  }
  excluded[current_epoch] = (MUTATED(FORK_NOT_INHERITED) -> 0 : excluded[merged_epoch]);
  if
  :: CONTAINS(replies, 1) && replicas[1].started_epoch == merged_epoch -> excluded[current_epoch] = 0
  :: else
  fi;
  is_merged[current_epoch] = true
}

inline merge_logs(replies) {
  d_step {
    !is_merged[current_epoch] &&
    (IS_QUORUM(replies & ~unconfirmed) || replies == ALL_REPLICAS || MUTATED(MERGE_WITHOUT_WITNESS)) ->
    add_replies(replies)
  }
}

/* The merged checkpoint is zero, so each epoch after the merged one is excluded. */
inline add_fork() {
  for (j : 1 .. current_epoch - 1) {
    if
    :: merged_record[current_epoch] == 0 || (j > merged_epoch && !MUTATED(FORK_IGNORES_LOST_EPOCH)) ->
       excluded[current_epoch] = excluded[current_epoch] | BIT(j)
    :: else
    fi
  }
}

/* The witness stands in for the third replica. If the merge lacks its record, the epoch fails. */
inline add_witnessed_replies(replies) {
  add_replies(replies);
  if
  :: (merged_epoch < witnessed_epoch && !MUTATED(WITNESS_IGNORES_EPOCH)) ||
     (merged_epoch == witnessed_epoch && merged_record[current_epoch] == 0) ->
     is_merged[current_epoch] = false;
     merged_record[current_epoch] = 0;
     excluded[current_epoch] = 0
  :: else ->
#if WITNESS == ONE_WRITER
     if
     :: !CONTAINS(replies, 1) && !MUTATED(MERGE_WITHOUT_FORK) -> add_fork()
     :: else
     fi;
     if
     :: merged_record[current_epoch] == 0 && acknowledged_epoch == 0 &&
        (has_written[1] || has_written[2]) && !MUTATED(WRITE_NOT_REPEATED) ->
        merged_record[current_epoch] = current_epoch
     :: else
     fi;
#endif
     skip
  fi
}

#include "witnesses.pml"

/* V2. All three reply, and of the damaged replica `self` only a record of the merged epoch counts. */
inline merge_beside_damage() {
  d_step {
    !is_merged[current_epoch] ->
    SELF.sealed_epoch = current_epoch;
    mask = ALL_REPLICAS & ~BIT(self);
    add_replies(mask);
    if
    :: SELF.record > merged_epoch && !MUTATED(DAMAGED_EPOCH_IGNORED) -> add_replies(ALL_REPLICAS)
    :: SELF.record == merged_epoch && !MUTATED(DAMAGED_LOG_IGNORED) ->
       merged_record[current_epoch] = SELF.record
    :: else
    fi
  }
}

inline start_epoch(e) {
  d_step {
    is_merged[e] && EPOCH <= e && SELF.started_epoch < e &&
    (self != 1 || !CONTAINS(excluded[e], stable_epoch)) ->
    checkpoint_matches_log = self != 1 || stable_epoch == 0 || SELF.record == merged_record[e];
    assert(checkpoint_matches_log);
    SELF.sealed_epoch = e;
    SELF.started_epoch = e;
    SELF.record = merged_record[e];
    started[e] = started[e] | BIT(self)
  }
}

inline take_step() {
  if
  :: d_step { self == 0 && current_epoch < EPOCH_COUNT -> current_epoch++ }
  :: merge_logs(3) :: merge_logs(5) :: merge_logs(6) :: merge_logs(ALL_REPLICAS)
  :: merge_with_witness(3) :: merge_with_witness(5) :: merge_with_witness(6)
  :: take_witness_step()
  :: merge_beside_damage()
  :: start_epoch(2) :: accept_acknowledgment(1) :: accept_acknowledgment(2)
#if EPOCH_COUNT > 2
  :: start_epoch(3) :: accept_acknowledgment(3)
#endif
  :: d_step {
       IS_FOLLOWING && IS_QUORUM(started[EPOCH]) && merged_record[EPOCH] == 0 ->
       has_written[EPOCH] = true;
       SELF.record = EPOCH;
       holders[EPOCH] = holders[EPOCH] | BIT(self)
     }
#if WITNESS == ONE_WRITER
  :: d_step { /* C1 */
       self == 1 && stable_epoch == 0 && EPOCH < EPOCH_COUNT && IS_FOLLOWING && SELF.record != 0 &&
       IS_COMMITTED(EPOCH) ->
       stable_epoch = EPOCH
     }
#endif
  :: d_step {
       self == 0 ->
       copy.sealed_epoch = SELF.sealed_epoch;
       copy.started_epoch = SELF.started_epoch;
       copy.record = SELF.record
     }
  :: d_step { /* The node restarts after a crash, and its first assignment has the current epoch. */
       if
       :: self == 0 ->
          SELF.sealed_epoch = copy.sealed_epoch;
          SELF.started_epoch = copy.started_epoch;
          SELF.record = copy.record
       :: else
       fi;
       SELF.sealed_epoch = (MUTATED(ROLLBACK_FORGETS_SEAL) -> SELF.sealed_epoch : current_epoch);
       unconfirmed = unconfirmed | BIT(self)
     }
  :: d_step {
       IS_FOLLOWING && (SELF.record == LAST_RECORD(EPOCH) || MUTATED(CONFIRMED_EARLY)) ->
       unconfirmed = unconfirmed & ~BIT(self)
     }
  fi
}

inline check_invariants() {
  for (k : acknowledged_epoch + 1 .. current_epoch) {
    acknowledged_record_is_kept = acknowledged_epoch == 0 || !is_merged[k] ||
                                  merged_record[k] == LAST_RECORD(acknowledged_epoch);
    assert(acknowledged_record_is_kept)
  }
#if WITNESS == ONE_WRITER
  for (k : 2 .. current_epoch) {
    read_write_is_kept = !is_merged[k] || merged_record[k] != 0 ||
                         !(IS_COMMITTED(1) || (k > 2 && IS_COMMITTED(2)));
    assert(read_write_is_kept)
  }
#endif
}

proctype run_replica(byte self) {
end:
  do
  :: atomic { take_step(); d_step { check_invariants(); skip } }
  od
}

init {
  atomic {
    d_step {
      is_merged[1] = true;
      started[1] = ALL_REPLICAS;
      copy.sealed_epoch = 1;
      copy.started_epoch = 1;
      for (i : 0 .. 2) {
        replicas[i].sealed_epoch = 1;
        replicas[i].started_epoch = 1
      }
      skip
    }
    run run_replica(0);
    run run_replica(1);
    run run_replica(2)
  }
}
