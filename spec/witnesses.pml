/* The witnesses of rollback.pml. The process of replica 0 takes their steps. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#if WITNESS == ONE_WRITER

byte min_accepted_epoch; /* The writer accepts no acknowledgment of an earlier epoch. */

inline merge_with_witness(replies) {
  d_step {
    !is_merged[current_epoch] ->
    min_accepted_epoch = current_epoch;
    witnessed_epoch = acknowledged_epoch;
    add_witnessed_replies(replies)
  }
}

inline accept_acknowledgment(e) {
  d_step {
    self == 0 && acknowledged_epoch == 0 && IS_COMMITTED(e) &&
    (e >= min_accepted_epoch || MUTATED(LATE_ACKNOWLEDGMENT)) ->
    acknowledged_epoch = e
  }
}

inline take_witness_step() { false }

#elif WITNESS == LEADER

/* The record is a marker. It counts as acknowledged once its snapshot is complete. */
byte reported_epoch; /* In the leader's memory. */
byte stored_epoch;   /* In the volume's record. */

inline merge_with_witness(replies) {
  d_step {
    !is_merged[current_epoch] ->
    witnessed_epoch = MAX(reported_epoch, stored_epoch);
    add_witnessed_replies(replies)
  }
}

inline accept_acknowledgment(e) {
  d_step {
    self == 0 && acknowledged_epoch == 0 && reported_epoch == 0 && IS_COMMITTED(e) &&
    (e == current_epoch || MUTATED(MARKER_OF_ENDED_EPOCH)) ->
    reported_epoch = e
  }
}

inline take_witness_step() {
  if
  :: d_step { /* X7 */
       self == 0 && reported_epoch != 0 ->
       acknowledged_epoch = reported_epoch;
       stored_epoch = (MUTATED(MARKER_NOT_STORED) -> 0 : reported_epoch)
     }
  :: d_step { self == 0 -> reported_epoch = 0 } /* The leader changes. */
  fi
}

#else

/*
 * An open or a close may reach the leader at any later time, and any number of times. A fence is
 * one step, and its acknowledgment covers the earlier records.
 */
#define MAX_WRITER_EPOCH 3
#define NO_WRITER 2

typedef Writer {
  byte epoch;              /* Zero until its open is answered. */
  bit has_fenced;
  bit is_open;             /* Its size check has succeeded. */
  bit is_closed;
  byte acknowledged;       /* The epoch of the acknowledgment that it reports. */
  byte min_accepted_epoch;
  byte listed_epoch;       /* Of its entry in the volume's record, or zero. */
  bit is_opening
}

Writer writers[2];
byte volume_writer_epoch;
byte chunk_writer_epoch;
byte closed_acknowledged;  /* The acknowledgments of the closed writers. */

#define W writers[w]
#define IS_AWAITED(w, last) \
  (writers[w].listed_epoch != 0 && \
   (last == NO_WRITER || writers[w].listed_epoch >= writers[last % 2].listed_epoch))
#define CAN_REPORT(w) \
  (!writers[w].is_closed && writers[w].epoch != 0 && \
   (writers[w].epoch == writers[w].listed_epoch || MUTATED(REPEATED_OPEN_TAKES_EPOCH)))

/* The report of `last`, which has fenced, replaces those of its predecessors. */
inline merge_with_reports(replies, last) {
  d_step {
    self == 0 && !is_merged[current_epoch] &&
    (last == NO_WRITER || (writers[last % 2].has_fenced && writers[last % 2].listed_epoch != 0)) &&
    (!IS_AWAITED(0, last) || CAN_REPORT(0)) && (!IS_AWAITED(1, last) || CAN_REPORT(1)) ->
    witnessed_epoch = closed_acknowledged;
    for (i : 0 .. 1) {
      if
      :: IS_AWAITED(i, last) ->
         writers[i].min_accepted_epoch = current_epoch;
         witnessed_epoch = MAX(witnessed_epoch, writers[i].acknowledged)
      :: else
      fi
    }
    add_witnessed_replies(replies)
  }
}

inline merge_with_witness(replies) {
  if
  :: merge_with_reports(replies, 0)
  :: merge_with_reports(replies, 1)
  :: merge_with_reports(replies, NO_WRITER)
  fi
}

inline acknowledge_to_writer(e, w) {
  d_step {
    self == 0 && acknowledged_epoch == 0 && IS_COMMITTED(e) && W.is_open && !W.is_closed &&
    W.epoch == chunk_writer_epoch && e >= W.min_accepted_epoch ->
    acknowledged_epoch = e;
    W.acknowledged = e
  }
}

inline accept_acknowledgment(e) {
  if :: acknowledge_to_writer(e, 0) :: acknowledge_to_writer(e, 1) fi
}

inline take_writer_step(w) {
  if
  :: d_step { /* The leader executes an open. Writer 0 is the first. */
       self == 0 && volume_writer_epoch >= w && volume_writer_epoch < MAX_WRITER_EPOCH &&
       (W.listed_epoch == 0 || MUTATED(REPEATED_OPEN_TAKES_EPOCH)) ->
       volume_writer_epoch++;
       W.listed_epoch = volume_writer_epoch;
       W.is_opening = true;
       W.epoch = (W.epoch == 0 -> volume_writer_epoch : W.epoch)
     }
  :: d_step {
       self == 0 && W.epoch > chunk_writer_epoch && !W.is_closed ->
       chunk_writer_epoch = W.epoch;
       W.has_fenced = true;
       W.acknowledged = acknowledged_epoch;
       W.min_accepted_epoch = current_epoch
     }
  :: d_step { /* The size check. */
       self == 0 && W.has_fenced && !W.is_open && !W.is_closed &&
       (W.listed_epoch == W.epoch || MUTATED(ABORTED_OPEN_COMPLETES)) ->
       W.is_opening = false;
       W.is_open = true
     }
  :: d_step { /* A waiting merge aborts the open. */
       self == 0 && W.is_opening ->
       W.is_opening = false;
       W.listed_epoch = 0
     }
  :: d_step { self == 0 && W.is_open -> W.is_closed = true }
  :: d_step { /* The leader executes the close. */
       self == 0 && W.is_closed ->
       closed_acknowledged = MAX(closed_acknowledged, W.acknowledged);
       for (i : 0 .. 1) {
         if
         :: i == w || writers[i].listed_epoch < W.epoch || MUTATED(CLOSE_REMOVES_SUCCESSOR) ->
            writers[i].listed_epoch = 0;
            writers[i].is_opening = false
         :: else
         fi
       }
       skip
     }
  fi
}

inline take_witness_step() {
  if :: take_writer_step(0) :: take_writer_step(1) fi
}

#endif
