/* Checkpoints (C1, C2) and block copy (C3, C4). Each action is one step of replica `self`. */

#define NEXT_SEQ (SELF.checkpoint_seq + 1)

inline raise_checkpoint(seq) {
  SELF.checkpoint_seq = seq;
  SELF.floor_seq = (SELF.floor_seq > seq && !MUTATED(ANY_COPY_CLEARS_FLOOR) -> SELF.floor_seq : 0);
  for (i : 1 .. seq) {
    SELF.fetched[i] = 0;
    SELF.unindexed[i] = 0
  }
  /* A value at or below the checkpoint has no effect; zero merges the equivalent states. */
  SELF.image_valid_at = (SELF.image_valid_at > seq -> SELF.image_valid_at : 0)
}

#define STABLE_EPOCH \
  (MUTATED(STABLE_FROM_OTHER_EPOCH) -> SELF.sealed_epoch : SELF.started_epoch)

/* P5. The source of a partial primary checkpoints through that floor on request. */
#define IS_BELOW_PRIMARY_FLOOR(seq)                                        \
  (SEALED.phase == MERGED && SEALED.started == 0 && SEALED.peer == self && \
   seq <= replicas[SEALED.primary].floor_seq)

/* Before EpochStart, a local record below image_valid_at may be one that a merge has dropped. */
#define IS_STABLE(seq)                       \
  (seq <= epochs[STABLE_EPOCH].stable_seq || \
   IS_BELOW_PRIMARY_FLOOR(seq) ||            \
   (seq <= SELF.image_valid_at && (IS_STARTED(self) || MUTATED(REPLAY_BEFORE_START))))

/* C1. Applies the next record to the image. */
inline advance_checkpoint() {
  d_step {
    SELF.exists && SELF.copy_seq == 0 && NEXT_SEQ <= SEQ_COUNT && SELF.record[NEXT_SEQ] != 0 &&
    (IS_STABLE(NEXT_SEQ) || MUTATED(CHECKPOINT_PAST_STABLE)) ->
    value = NEXT_SEQ;
    if
    :: IS_WRITE(SELF.record[value]) ->
       SELF.block_seq[BLOCK_OF(value)] = value;
       SELF.request_table = SELF.request_table | BIT(value)
    :: else
    fi;
    raise_checkpoint(value)
  }
}

/* A source sealed in a later epoch may already hold blocks of that epoch's log. */
#define IS_SOURCE_VALID                                                                \
  (SOURCE.exists &&                                                                    \
   (SOURCE.started_epoch == (IS_PRIMARY -> SEALED.merged_epoch : SELF.sealed_epoch) || \
    (IS_PRIMARY && SELF.floor_seq != 0 && !MUTATED(FLOOR_SOURCE_OF_MERGED_EPOCH))) &&  \
   (SOURCE.sealed_epoch == SELF.sealed_epoch || MUTATED(COPY_FROM_LATER_EPOCH)))
#define IS_IMAGE_SOURCE \
  (IS_SOURCE_VALID &&   \
   (SOURCE.image_valid_at <= SOURCE.checkpoint_seq || !MUTATED(WHOLE_IMAGE_SOURCE_ONLY)))
#define NEEDS_BLOCKS_FOR(seq)                                              \
  (seq <= SOURCE.checkpoint_seq && seq > SELF.checkpoint_seq &&            \
   (IS_STARTED(self) -> !IS_PRIMARY && SELF.record[seq] == 0               \
                      : IS_SYNCING && SELF.fetched[seq] == 0 && !IS_TRUSTED(seq)))

/* C3. A round takes the source's checkpoint and request table as of its start. */
inline begin_copy() {
  d_step {
    SELF.exists && SELF.copy_seq == 0 && SEALED.phase >= MERGED && IS_IMAGE_SOURCE &&
    (FOR_SEQS(NEEDS_BLOCKS_FOR, ||)) ->
    SELF.copy_seq = SOURCE.checkpoint_seq;
    SELF.copy_table = SOURCE.request_table
  }
}

/* C4. The source's image may be ahead of its checkpoint, up to its own image_valid_at. */
inline copy_next_block() {
  d_step {
    SELF.exists && SELF.copy_seq != 0 && SELF.copy_block < BLOCK_COUNT && IS_IMAGE_SOURCE ->
    if
    :: SOURCE.block_seq[SELF.copy_block] > SELF.checkpoint_seq ->
       value = MAX(SOURCE.checkpoint_seq, SOURCE.image_valid_at);
       SELF.image_valid_at = (MUTATED(NO_IMAGE_VALID_AT) -> 0 : MAX(SELF.image_valid_at, value));
       SELF.block_seq[SELF.copy_block] = SOURCE.block_seq[SELF.copy_block]
    :: else
    fi;
    SELF.copy_block++
  }
}

inline install_checkpoint() {
  d_step {
    SELF.exists && SELF.copy_block == BLOCK_COUNT ->
    if
    :: MUTATED(CHECKPOINT_FROM_COPY_END) ->
       SELF.copy_seq = SOURCE.checkpoint_seq;
       SELF.request_table = SOURCE.request_table
    :: MUTATED(COPY_WITHOUT_REQUEST_TABLE)
    :: else -> SELF.request_table = SELF.copy_table
    fi;
    for (i : 1 .. SELF.copy_seq) { SELF.record[i] = SOURCE.record[i] }
    raise_checkpoint(SELF.copy_seq);
    cancel_copy(self)
  }
}
