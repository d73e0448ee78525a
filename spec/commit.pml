/* Replication (W3), commit (W4), serving (R4) and stable_seq (C1). */

#define CAN_ACKNOWLEDGE(r) (IS_STARTED(r) || MUTATED(APPEND_WITHOUT_SEAL_CHECK))
#define CAN_APPEND(seq)                                                                   \
  (SELF.exists && CAN_ACKNOWLEDGE(self) && epochs[SELF.started_epoch].phase == SERVING && \
   seq > epochs[SELF.started_epoch].end_seq && seq > SELF.floor_seq && SELF.record[seq] == 0)

/*
 * W3. A serving primary has sent a write for every free seq. Each arrives at any time or never,
 * also at the primary's own log. Catch-up from the primary's log is the same step.
 */
inline append_record(seq) {
  d_step {
    CAN_APPEND(seq) ->
    SELF.record[seq] = WRITE(SELF.started_epoch);
    SELF.unindexed[seq] = 0
  }
}

#define IS_HELD(seq)                                               \
  (seq <= replicas[j].floor_seq || replicas[j].record[seq] != 0 || \
   (MUTATED(ACKNOWLEDGE_BEFORE_SNAPSHOT) && CONTAINS(replicas[j].overflow, seq)))
#define HOLDS_FOR_IMAGE(seq) (seq > replicas[j].image_valid_at || IS_HELD(seq))

inline collect_acknowledgments() {
  for (j : 0 .. REPLICA_COUNT - 1) {
    k = replicas[j].started_epoch;
    if
    :: replicas[j].exists && CAN_ACKNOWLEDGE(j) && CONTAINS(epochs[k].members, j) &&
       FOR_SEQS(HOLDS_FOR_IMAGE, &&) ->
       mask = (FLOORS -> BIT(j) : 0);
       for (i : 1 .. SEQ_COUNT) {
         epochs[k].holders[i] = epochs[k].holders[i] | (IS_HELD(i) -> BIT(j) : 0);
         mask = (replicas[j].record[i] != 0 -> mask : 0);
         epochs[k].complete_holders[i] = epochs[k].complete_holders[i] | mask
       }
    :: else
    fi
  }
}

#define HAS_START_QUORUM(e)                                \
  (IS_QUORUM(epochs[e].started & VOTERS(e)) ||             \
   (MUTATED(SERVE_AFTER_ONE_START) && epochs[e].started != 0))

/* W4, R4. Serving makes the merged log readable, which commits all of it. */
inline commit_records(e) {
  for (i : 1 .. SEQ_COUNT) {
    if
    :: i <= epochs[e].end_seq ||
       IS_QUORUM(epochs[e].holders[i] & VOTERS_UNLESS(JOINING_MEMBER_COMMITS, e)) ->
       committed_record_is_kept = committed[i] == 0 || committed[i] == EXPECTED_RECORD(e, i);
       assert(committed_record_is_kept);
       committed[i] = EXPECTED_RECORD(e, i);
       commit_epoch[i] = (commit_epoch[i] != 0 && commit_epoch[i] < e -> commit_epoch[i] : e)
    :: else
    fi
  }
}

inline advance_stable_seq(e) {
  mask = VOTERS_UNLESS(STABLE_BEFORE_MEMBERS_STORED, e);
  for (i : 1 .. SEQ_COUNT) {
    mask = mask & epochs[e].holders[i];
    epochs[e].stable_seq = (CHECKPOINTS && IS_QUORUM(mask) -> i : epochs[e].stable_seq);
    complete_seq =
        (IS_QUORUM(epochs[e].complete_holders[i] & VOTERS(e)) -> MAX(complete_seq, i) : complete_seq)
  }
}

/*
 * Every primary learns of each acknowledgment immediately. A delay would only postpone steps that
 * are optional here, so this includes all executions with delayed or lost acknowledgments.
 */
inline update_primaries() {
  collect_acknowledgments();
  for (k : 1 .. current_epoch) {
    if
    :: epochs[k].phase == MERGED && HAS_START_QUORUM(k) ->
       epochs[k].phase = SERVING;
       served_epoch = MAX(served_epoch, k)
    :: else
    fi;
    if
    :: epochs[k].phase == SERVING -> commit_records(k); advance_stable_seq(k)
    :: epochs[k].phase == MERGED && MUTATED(STABLE_BEFORE_MEMBERS_STORED) -> advance_stable_seq(k)
    :: else
    fi
  }
}
