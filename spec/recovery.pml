/* Primary change (R1 to R3) and crash recovery. Each action is one step of replica `self`. */

inline cancel_copy(r) {
  replicas[r].copy_seq = 0;
  replicas[r].copy_table = 0;
  replicas[r].copy_block = 0
}

inline cancel_sync(r) {
  for (i : 1 .. SEQ_COUNT) { replicas[r].fetched[i] = 0 }
  cancel_copy(r)
}

inline raise_sealed_epoch(r, e) {
  replicas[r].sealed_epoch = e;
  cancel_sync(r)
}

/*
 * R1, for a replica outside the merge. An earlier Seal would only disable steps, so it is delivered
 * when the replica can sync.
 */
inline seal_replica(e) {
  d_step {
    SELF.exists && SELF.sealed_epoch < e && epochs[e].started != 0 -> raise_sealed_epoch(self, e)
  }
}

#define IS_MERGED_REPLY(r) \
  (replicas[r].started_epoch == SEALED.merged_epoch || MUTATED(MERGE_WITHOUT_FILTER))

/* P4. A floor counts as a checkpoint. */
#define MERGED_FLOOR(r) (MUTATED(FLOOR_NOT_MERGED) -> 0 : replicas[r].floor_seq)

inline add_reply(r) {
  if
  :: IS_MERGED_REPLY(r) ->
     for (i : SEALED.merged_checkpoint + 1 .. SEQ_COUNT) {
       SEALED.log[i] =
           (i <= replicas[r].checkpoint_seq -> replicas[r].record[i]
            : (i <= MERGED_FLOOR(r) -> committed[i] /* History, for checks only. */
                                     : MAX(SEALED.log[i], replicas[r].record[i])))
     }
     SEALED.merged_checkpoint = MAX(SEALED.merged_checkpoint, replicas[r].checkpoint_seq);
     SEALED.merged_checkpoint = MAX(SEALED.merged_checkpoint, MERGED_FLOOR(r))
  :: else
  fi
}

inline fill_gaps() {
  SEALED.end_seq = 0;
  for (i : 1 .. SEQ_COUNT) { SEALED.end_seq = (SEALED.log[i] != 0 -> i : SEALED.end_seq) }
  SEALED.agreed_seq = SEALED.end_seq;
  for (i : 1 .. SEALED.end_seq) {
    if
    :: SEALED.log[i] == 0 ->
       SEALED.log[i] = NOOP(SELF.sealed_epoch);
       SEALED.agreed_seq = (SEALED.agreed_seq < i -> SEALED.agreed_seq : i - 1)
    :: else
    fi
  }
}

/* R1, R2. The primary seals old member `other` and merges the two replies. */
inline merge_logs(other) {
  d_step {
    SELF.exists && IS_PRIMARY && (other != self || MUTATED(ONE_SEAL)) &&
    (SEALED.phase == SEALING || (SEALED.phase > SEALING && MUTATED(MERGE_TWICE))) &&
    CONTAINS(SEALED.old_members, other) && replicas[other].exists &&
    replicas[other].sealed_epoch <= SELF.sealed_epoch ->
    raise_sealed_epoch(other, SELF.sealed_epoch);
    SEALED.peer = other;
    SEALED.peer_floor = (MUTATED(FLOOR_WITHOUT_TRUST) -> 0 : MERGED_FLOOR(other));
    SEALED.merged_epoch = MAX(SELF.started_epoch, replicas[other].started_epoch);
    SEALED.merged_checkpoint = 0;
    for (i : 1 .. SEQ_COUNT) {
      SEALED.log[i] = 0;
      SEALED.holders[i] = 0
    }
    add_reply(self);
    add_reply(other);
    fill_gaps();
    SEALED.phase = MERGED
  }
}

/* The primary syncs from its merge peer, and every other replica from the started primary. */
#define IS_SYNCING \
  (!IS_STARTED(self) && SEALED.phase >= MERGED && (IS_PRIMARY || SEALED.started != 0))

/* C4. A checkpoint above the merged log shows that the epoch has served. */
#define START_END(e) \
  (SELF.checkpoint_seq > epochs[e].end_seq -> SELF.checkpoint_seq \
                                            : MAX(epochs[e].end_seq, SELF.image_valid_at))
#define SYNC_END START_END(SELF.sealed_epoch)
#define IS_TRUSTED(seq)                                                         \
  (SELF.record[seq] != 0 &&                                                     \
   ((IS_PRIMARY && seq <= SEALED.peer_floor) ||                                 \
    ((SELF.started_epoch == SEALED.merged_epoch || MUTATED(TRUST_ANY_EPOCH)) && \
     (seq <= SEALED.agreed_seq || MUTATED(TRUST_PAST_AGREED_SEQ)))))
#define LACKS_FOR_START(seq)                                               \
  (seq <= SYNC_END && seq > SELF.checkpoint_seq && seq > SELF.floor_seq && \
   SELF.fetched[seq] == 0 && !IS_TRUSTED(seq))

#define NEW_RECORD(seq) EXPECTED_RECORD(SELF.sealed_epoch, seq)
#define PRIMARY_HAS_LOCALLY(seq)                     \
  (IS_PRIMARY && seq > SEALED.merged_checkpoint &&   \
   (NEW_RECORD(seq) == NOOP(SELF.sealed_epoch) || NEW_RECORD(seq) == SELF.record[seq]))
#define CAN_FETCH(seq)                                                             \
  (PRIMARY_HAS_LOCALLY(seq) ||                                                     \
   (SOURCE.exists && seq > SOURCE.checkpoint_seq && SOURCE.record[seq] == NEW_RECORD(seq)))

/* R3. Keeps the local record if its identity matches, and otherwise logs the source's. */
inline fetch_record(seq) {
  d_step {
    SELF.exists && IS_SYNCING && (SELF.copy_seq == 0 || SELF.floor_seq != 0) &&
    LACKS_FOR_START(seq) && CAN_FETCH(seq) ->
    value = (MUTATED(FETCH_BY_SEQ) && SELF.record[seq] != 0 -> SELF.record[seq] : NEW_RECORD(seq));
    SELF.fetched[seq] = value;
    if
    :: value != SELF.record[seq] && IS_WRITE(value) && EPOCH_OF(value) >= SELF.started_epoch ->
       SELF.unindexed[seq] = SELF.unindexed[seq] | BIT(EPOCH_OF(value))
    :: else /* No restart can make this record live. */
    fi
  }
}

inline write_epoch_start(e) {
  value = START_END(e);
  for (i : SELF.checkpoint_seq + 1 .. SEQ_COUNT) {
    if
    :: MUTATED(START_BEFORE_DURABLE) && SELF.fetched[i] != 0 && SELF.fetched[i] != SELF.record[i] ->
       SELF.unsynced = SELF.unsynced | BIT(i)
    :: else
    fi;
    SELF.record[i] =
        (i > value -> 0 : (SELF.fetched[i] != 0 -> SELF.fetched[i] : SELF.record[i]));
    SELF.unindexed[i] = (SELF.record[i] != 0 -> 0 : SELF.unindexed[i] & BIT(e))
  }
  for (i : 1 .. SEQ_COUNT) { SELF.fetched[i] = 0 }
  if
  :: SELF.floor_seq == 0 -> cancel_copy(self)
  :: else
  fi;
  SELF.overflow = 0;
  SELF.started_epoch = e;
  epochs[e].started = epochs[e].started | BIT(self)
}

/*
 * R3. One atomic record sets started_epoch and voids every record outside the new log. Only a
 * partial replica starts during a copy.
 */
inline start_epoch() {
  d_step {
    SELF.exists && IS_SYNCING && !(FOR_SEQS(LACKS_FOR_START, ||)) &&
    (SELF.floor_seq == 0 -> SELF.copy_seq == 0 : ALLOWS_FLOOR) ->
    write_epoch_start(SELF.sealed_epoch)
  }
}

/*
 * A crash loses the volatile state. Log recovery makes a record above the EpochStart list live if
 * its epoch equals started_epoch. The records in that list are live already.
 */
#define HAS_UNINDEXED_STATE(seq) \
  (SELF.fetched[seq] != 0 || CONTAINS(SELF.unindexed[seq], SELF.started_epoch))
inline restart_replica() {
  d_step {
    SELF.exists &&
    (SELF.copy_seq != 0 || SELF.unsynced != 0 || SELF.overflow != 0 ||
     FOR_SEQS(HAS_UNINDEXED_STATE, ||)) ->
    for (i : SELF.checkpoint_seq + 1 .. SEQ_COUNT) {
      if
      :: CONTAINS(SELF.unindexed[i], SELF.started_epoch) ->
         SELF.record[i] = WRITE(SELF.started_epoch);
         SELF.unindexed[i] = SELF.unindexed[i] & ~BIT(SELF.started_epoch)
      :: CONTAINS(SELF.unsynced, i) -> SELF.record[i] = 0
      :: else
      fi
    }
    SELF.unsynced = 0;
    SELF.overflow = 0;
    cancel_sync(self)
  }
}

/* The remaining actions exist only under a mutation. */

inline void_untrusted_record(seq) {
  d_step {
    SELF.exists && IS_SYNCING && LACKS_FOR_START(seq) ->
    SELF.record[seq] = 0
  }
}

inline repeat_start() {
  d_step {
    SELF.exists && IS_STARTED(self) ->
    write_epoch_start(SELF.sealed_epoch)
  }
}

inline start_older_epoch(e) {
  d_step {
    SELF.exists && SELF.started_epoch < e && e < SELF.sealed_epoch && epochs[e].started != 0 &&
    epochs[e].end_seq <= SELF.checkpoint_seq ->
    write_epoch_start(e)
  }
}
