/*
 * One chunk's replicas, primaries and controller, with opaque write records.
 *
 * A sent message stays deliverable forever, so an action reads its sender's state in place of a
 * queue. That includes loss, delay, duplication and reordering. An old primary never stops.
 */

#include "common.pml"
#include "state.pml"
#include "floor.pml"
#include "recovery.pml"
#include "checkpoint.pml"
#include "controller.pml"
#include "invariants.pml"
#include "commit.pml"
#include "space.pml"
#include "reduction.pml"

inline take_step() {
  if
  :: FOR_SEQS(append_record, ::)
  :: grant_epoch()
  :: FOR_EPOCHS(seal_replica, ::)
  :: merge_logs(0) :: merge_logs(1) :: merge_logs(2)
  :: FOR_SEQS(fetch_record, ::)
  :: start_epoch()
  :: restart_replica()
#if CHECKPOINTS
  :: advance_checkpoint()
#endif
#if BLOCK_COPY
  :: begin_copy()
  :: copy_next_block()
  :: install_checkpoint()
#endif
#if FLOORS
  :: FOR_SEQS(raise_floor, ::)
#endif
#if HOLE_COPY
  :: copy_hole(0) :: copy_hole(1)
#endif
#if OVERFLOW_FILES
  :: FOR_SEQS(write_overflow_file, ::)
  :: cover_overflow_files()
#endif
#if EARLY_LEARNER
  :: create_empty_learner()
  :: relabel_as_learner()
#endif
#if MEMBERSHIP
  :: grant_replacement(0) :: grant_replacement(1) :: grant_replacement(2)
  :: merge_logs(LEARNER)
  :: store_members()
  :: delete_replica()
#endif
#if MUTATED(VOID_BEFORE_START)
  :: FOR_SEQS(void_untrusted_record, ::)
#elif MUTATED(OBEY_DUPLICATE_START)
  :: repeat_start()
#elif MUTATED(OBEY_LATE_START)
  :: FOR_EPOCHS(start_older_epoch, ::)
#elif MUTATED(COMPARE_ONLY_EPOCH)
  :: grant_with_stale_members()
#endif
  fi
}

proctype run_replica(byte self) {
end:
  do
  :: atomic {
       take_step();
       d_step { update_primaries(); check_invariants(); normalize_epochs(); skip }
     }
  od
}

init {
  atomic {
    d_step {
      current_epoch = 1;
      served_epoch = 1;
      current_members = INITIAL_MEMBERS;
      epochs[1].phase = SERVING;
      epochs[1].old_members = INITIAL_MEMBERS;
      epochs[1].members = INITIAL_MEMBERS;
      epochs[1].started = INITIAL_MEMBERS;
      for (i : 0 .. 2) {
        replicas[i].exists = true;
        replicas[i].sealed_epoch = 1;
        replicas[i].started_epoch = 1
      }
      skip
    }
    run run_replica(0);
    run run_replica(1);
    run run_replica(2);
#if MEMBERSHIP
    run run_replica(LEARNER)
#endif
  }
}
