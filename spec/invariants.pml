/* Properties of the replication model, checked in every state. Spin reports the variable's name. */

hidden byte committed_record_is_kept, dropped_record_stays_dropped, two_members_hold_commit;
hidden byte replicas_agree, image_matches_log, request_table_matches_log, read_is_current;
hidden byte recovery_can_finish;

/* A merge contains every earlier commit, and no record that a serving epoch has dropped. */
inline check_merged_logs() {
  for (k : 1 .. current_epoch) {
    for (i : 1 .. SEQ_COUNT) {
      value = epochs[k].log[i];
      committed_record_is_kept =
          epochs[k].phase < MERGED || committed[i] == 0 || commit_epoch[i] >= k ||
          value == committed[i];
      assert(committed_record_is_kept);
      dropped_record_stays_dropped =
          k < served_epoch || value == 0 || EPOCH_OF(value) >= served_epoch ||
          value == committed[i];
      assert(dropped_record_stays_dropped)
    }
  }
}

/* A checkpoint, or a log started since a commit, holds no other record at the committed seq. */
inline check_copies() {
  for (i : 1 .. SEQ_COUNT) {
    mask = 0;
    for (j : 0 .. REPLICA_COUNT - 1) {
      value = replicas[j].record[i];
      mask = mask | (replicas[j].exists && value == committed[i] -> BIT(j) : 0);
      replicas_agree =
          committed[i] == 0 || value == 0 || value == committed[i] ||
          (i > replicas[j].checkpoint_seq && replicas[j].started_epoch < commit_epoch[i]);
      assert(replicas_agree)
    }
    two_members_hold_commit = committed[i] == 0 || IS_QUORUM(mask & current_members);
    assert(two_members_hold_commit)
  }
}

/* Each block is as of the checkpoint, or holds a committed write up to image_valid_at. */
inline check_images() {
  for (j : 0 .. REPLICA_COUNT - 1) {
    mask = 0;
    for (k : 0 .. BLOCK_COUNT - 1) {
      value = 0;
      for (i : 1 .. replicas[j].checkpoint_seq) {
        if
        :: BLOCK_OF(i) == k && IS_WRITE(replicas[j].record[i]) -> value = i; mask = mask | BIT(i)
        :: else
        fi
      }
      i = replicas[j].block_seq[k];
      image_matches_log =
          i == value || (i > replicas[j].checkpoint_seq && i <= replicas[j].image_valid_at);
      assert(image_matches_log)
    }
    request_table_matches_log = replicas[j].request_table == mask;
    assert(request_table_matches_log)
  }
}

#define CONFIRMS_READ(r, e)                                       \
  (replicas[r].exists -> replicas[r].sealed_epoch == e : MUTATED(DELETED_REPLICA_CONFIRMS))
#define IS_COMMITTED_LATER(seq) (commit_epoch[seq] > k)

/* D2. No primary can obtain a confirmation after a later epoch has committed a record. */
inline check_reads() {
  for (k : 1 .. current_epoch) {
    value = epochs[k].primary;
    if
    :: epochs[k].phase == SERVING && replicas[value].exists && replicas[value].sealed_epoch == k &&
       (FOR_SEQS(IS_COMMITTED_LATER, ||)) ->
       for (j : 0 .. REPLICA_COUNT - 1) {
         read_is_current =
             j == value || !CONTAINS(VOTERS_UNLESS(JOINING_MEMBER_CONFIRMS, k), j) ||
             !(CONFIRMS_READ(j, k) || MUTATED(READ_WITHOUT_CONFIRMATION));
         assert(read_is_current)
       }
    :: else
    fi
  }
}

/* A started source holds a valid log through image_valid_at, so it can make its image whole. */
#define CAN_COPY(seq) \
  (seq <= SOURCE.checkpoint_seq && (IS_IMAGE_SOURCE || (IS_SOURCE_VALID && !IS_PRIMARY)))
/* A record through a floor has no known identity. The source must be able to checkpoint it. */
#define CAN_COPY_FLOOR(seq) (IS_SOURCE_VALID && SOURCE.record[seq] == committed[seq])
#define CAN_OBTAIN(seq)                         \
  (seq <= SELF.floor_seq -> CAN_COPY_FLOOR(seq) \
                          : !LACKS_FOR_START(seq) || CAN_FETCH(seq) || CAN_COPY(seq))

/* In the latest epoch, a syncing replica can obtain all that it lacks from its one source. */
inline check_progress(self) {
  recovery_can_finish =
      !SELF.exists || SELF.sealed_epoch != current_epoch || !IS_SYNCING ||
      (FOR_SEQS(CAN_OBTAIN, &&));
  assert(recovery_can_finish)
}

inline check_invariants() {
  check_merged_logs();
  check_copies();
  check_images();
  check_reads();
  for (j : 0 .. REPLICA_COUNT - 1) { check_progress(j) }
}
