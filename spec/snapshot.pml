/*
 * The cut of one snapshot across two chunks (X1 to X8).
 *
 * It assumes what replication.pml verifies: a primary change keeps every committed record, and
 * commits or drops each other one. A sent request stays deliverable forever. A committed write is
 * visible at once, acknowledged or not. A new writer may have opened the volume before X1.
 */

#include "common.pml"

#define CHUNK_COUNT 2
#define WRITE_COUNT 2
#define LOG_LENGTH 3
#define NO_WRITE WRITE_COUNT /* In a marker or a fence. */

typedef Record {
  byte write;
  bool has_id;
  bool is_committed;
}

typedef Chunk {
  Record log[LOG_LENGTH];
  byte length;
  bool has_id;
  bool has_reported;
  byte reported_writes;
}

Chunk chunks[CHUNK_COUNT];

/* The writers. Sets of writes are bit masks. */
bool writer_has_id;
byte issued_count;
byte fenced_count; /* The writes of earlier writers. */
bit write_chunks[WRITE_COUNT];
byte sent_with_id;
byte sent_without_id;

bool is_pending;

/* Observations. */
byte visible_writes;
byte visible_at_issue[WRITE_COUNT];
byte visible_at_request;

bool snapshot_is_crash_state = true;
bool snapshot_never_changes = true;

hidden byte contents, all_contents, is_found;

/* Sets `contents` to the writes before the cut, and `is_found` if the cut may be reported. */
inline find_cut(c) {
  contents = 0;
  is_found = true;
  for (i : 0 .. chunks[c].length - 1) {
    is_found = (is_found || MUTATED(REPORT_BEFORE_STABLE)) && chunks[c].log[i].is_committed;
    if
    :: chunks[c].log[i].has_id -> break
    :: else -> contents = (contents | 1 << chunks[c].log[i].write) & ~(1 << NO_WRITE)
    fi
  }
  is_found = is_found && chunks[c].has_id
}

inline check_properties() {
  all_contents = 0;
  for (k : 0 .. CHUNK_COUNT - 1) {
    find_cut(k);
    all_contents = all_contents | contents;
    snapshot_never_changes = !chunks[k].has_reported || contents == chunks[k].reported_writes;
    assert(snapshot_never_changes)
  }
  contents = visible_at_request;
  for (k : 0 .. WRITE_COUNT - 1) {
    contents = contents | ((all_contents >> k & 1) -> visible_at_issue[k] : 0)
  }
  snapshot_is_crash_state = !(chunks[0].has_reported && chunks[1].has_reported && (contents & ~all_contents));
  assert(snapshot_is_crash_state)
}

inline append_record(c, appended_write, record_has_id) {
  chunks[c].log[chunks[c].length].write = appended_write;
  chunks[c].has_id = chunks[c].has_id || record_has_id;
  chunks[c].log[chunks[c].length].has_id = chunks[c].has_id;
  chunks[c].length++
}

inline issue_write(c) {
  write_chunks[issued_count] = c;
  visible_at_issue[issued_count] = visible_writes;
  sent_with_id = sent_with_id | writer_has_id << issued_count;
  sent_without_id = sent_without_id | !writer_has_id << issued_count;
  issued_count++
}

inline deliver_write(w, request_has_id) {
  k = write_chunks[w];
  is_found = false;
  for (i : 0 .. chunks[k].length - 1) {
    is_found = is_found || chunks[k].log[i].write == w
  }
  if
  :: is_found || chunks[k].length == LOG_LENGTH /* W5 */
  :: else ->
    if
    :: chunks[k].has_id && !request_has_id && !MUTATED(ACCEPT_STALE_ID) -> /* X5 */
      writer_has_id = true;
      sent_with_id = (1 << issued_count) - 1
    :: else -> append_record(k, w, (request_has_id && !MUTATED(ONLY_MARKERS_CUT))) /* X4 */
    fi
  fi;
  check_properties()
}

inline commit_record(c, index) {
  chunks[c].log[index].is_committed = true;
  visible_writes = (visible_writes | 1 << chunks[c].log[index].write) & ~(1 << NO_WRITE)
}

/* Drops the uncommitted records. Those that a merge keeps commit in earlier steps. */
inline change_primary(c) {
  j = 0;
  chunks[c].has_id = false;
  for (i : 0 .. chunks[c].length - 1) {
    if
    :: chunks[c].log[i].is_committed ->
      chunks[c].log[j].write = chunks[c].log[i].write;
      chunks[c].log[j].has_id = chunks[c].log[i].has_id;
      chunks[c].log[j].is_committed = true;
      chunks[c].has_id = chunks[c].log[j].has_id;
      j++
    :: else
    fi
  }
  chunks[c].length = j;
  for (i : j .. LOG_LENGTH - 1) {
    chunks[c].log[i].write = 0;
    chunks[c].log[i].has_id = false;
    chunks[c].log[i].is_committed = false
  }
  check_properties()
}

#define IS_OPEN(c, index) (index < chunks[c].length && !chunks[c].log[index].is_committed)
#define MAY_ARRIVE(w, sent) (w >= fenced_count && (sent >> w & 1))

active [CHUNK_COUNT] proctype run_chunk() {
end:
  do
  :: d_step { issued_count < WRITE_COUNT -> issue_write(_pid) }
  :: d_step {
      is_pending && !chunks[_pid].has_id && chunks[_pid].length < LOG_LENGTH -> /* X2 */
      append_record(_pid, NO_WRITE, true)
    }
  :: d_step { IS_OPEN(_pid, 0) -> commit_record(_pid, 0) }
  :: d_step { IS_OPEN(_pid, 1) -> commit_record(_pid, 1) }
  :: d_step { IS_OPEN(_pid, 2) -> commit_record(_pid, 2) }
  :: d_step { change_primary(_pid) }
  :: d_step {
      !chunks[_pid].has_reported -> /* X6 */
      find_cut(_pid);
      chunks[_pid].has_reported = is_found;
      chunks[_pid].reported_writes = (is_found -> contents : 0);
      check_properties()
    }
  od
}

active proctype run_clients() {
end:
  do
  :: d_step { !is_pending -> is_pending = true; visible_at_request = visible_writes } /* X1 */
  :: d_step { MAY_ARRIVE(0, sent_without_id) -> deliver_write(0, false) }
  :: d_step { MAY_ARRIVE(0, sent_with_id) -> deliver_write(0, true) }
  :: d_step { MAY_ARRIVE(1, sent_without_id) -> deliver_write(1, false) }
  :: d_step { MAY_ARRIVE(1, sent_with_id) -> deliver_write(1, true) }
  :: d_step { is_pending -> fenced_count = issued_count; writer_has_id = true } /* X8 */
  :: d_step { /* The fences of a writer whose open preceded X1. */
      fenced_count = issued_count;
      writer_has_id = (chunks[0].has_id || chunks[1].has_id) && !MUTATED(FENCE_IGNORES_ID)
    }
  od
}
