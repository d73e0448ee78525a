/* Followers that lack disk space (C6) or log space (C7). Each action is one step of replica `self`. */

/*
 * C6. Any write may be a discard, so any changed block may be a hole. It is copied at any time,
 * during a round or without one, and does not suspend the replica's own checkpoints.
 */
inline copy_hole(block) {
  d_step {
    SELF.exists && !IS_PRIMARY && SEALED.phase >= MERGED && IS_IMAGE_SOURCE &&
    SOURCE.checkpoint_seq > SELF.checkpoint_seq && SOURCE.block_seq[block] > SELF.checkpoint_seq ->
    value = (MUTATED(HOLE_WITHOUT_VALID_AT) -> 0
                                             : MAX(SOURCE.checkpoint_seq, SOURCE.image_valid_at));
    SELF.image_valid_at = MAX(SELF.image_valid_at, value);
    SELF.block_seq[block] = SOURCE.block_seq[block]
  }
}

/* C7. A record in an overflow file is not live yet. A restart or a start drops it. */
inline write_overflow_file(seq) {
  d_step {
    CAN_APPEND(seq) && !IS_PRIMARY -> SELF.overflow = SELF.overflow | BIT(seq)
  }
}

/* C7. The snapshot makes those records live, unless a seal has come first. */
inline cover_overflow_files() {
  d_step {
    SELF.exists && SELF.overflow != 0 && IS_STARTED(self) ->
    for (i : MAX(SELF.checkpoint_seq, SELF.floor_seq) + 1 .. SEQ_COUNT) {
      SELF.record[i] = (CONTAINS(SELF.overflow, i) -> WRITE(SELF.started_epoch) : SELF.record[i])
    }
    SELF.overflow = 0
  }
}
