/* One block of one replica, with bulk payloads written once, into the block's free slot. Three
   records overwrite it, and may arrive in any order. -DOMIT=N omits guard N.
   spin -DOMIT=0 -o7 -run -E write_once.pml */
#define RECORD_COUNT 3
#define GARBAGE 255
#define GUARD(number, condition) (OMIT == number || (condition))

mtype = { ABSENT, WRITING, WHOLE, PARTIAL, DIRECT };
mtype record[RECORD_COUNT + 1] = ABSENT;
bit record_slot[RECORD_COUNT + 1];
byte slot[2];  /* The seq whose contents it has. */
bit table_slot;
byte checkpoint_seq, applying_seq;
byte step;  /* Of the checkpoint. Zero if none is running. */
bit target_slot;
hidden byte value, next_seq;

/* Sets `value` to what a read as of `last_seq` returns. */
inline read_block(last_seq) {
  value = slot[table_slot];
  for (next_seq : checkpoint_seq + 1 .. last_seq) {
    if
    :: record[next_seq] == WHOLE -> value = next_seq
    :: record[next_seq] == DIRECT -> value = (slot[record_slot[next_seq]] == next_seq -> next_seq : GARBAGE)
    :: else -> value = (value == GARBAGE -> GARBAGE : next_seq)
    fi
  }
  skip
}

#define IS_LOGGED(seq) (record[seq] != ABSENT && record[seq] != WRITING)

active [RECORD_COUNT] proctype Append() {
  byte seq = _pid + 1;
  if
  :: record[seq] = WHOLE
  :: record[seq] = PARTIAL
  :: d_step {
       /* 1: every earlier record is present. 2: none that overlaps awaits its checkpoint.
          3: the slot awaits no punch. */
       GUARD(1, (seq < 2 || IS_LOGGED(1)) && (seq < 3 || IS_LOGGED(2))) &&
       GUARD(2, (checkpoint_seq >= 1 || record[1] == ABSENT) &&
                (checkpoint_seq >= 2 || record[2] == ABSENT) && record[3] == ABSENT) &&
       GUARD(3, step != 4) ->
       record[seq] = WRITING; record_slot[seq] = !table_slot; slot[!table_slot] = GARBAGE
     }
     /* 4: the payload is durable before its log entry. */
     if
     :: OMIT == 4 -> record[seq] = DIRECT
     :: else
     fi;
     slot[record_slot[seq]] = seq;
     record[seq] = DIRECT
  fi
}

active proctype Checkpoint() {
  do
  /* 5: a checkpoint covers no later record that overlaps a direct one. */
  :: d_step {
       step == 0 && applying_seq < RECORD_COUNT && IS_LOGGED(applying_seq + 1) &&
       GUARD(5, applying_seq == checkpoint_seq || record[applying_seq] != DIRECT) -> applying_seq++
     }
  :: d_step {
       step == 0 && applying_seq > checkpoint_seq ->
       if
       :: record[applying_seq] == DIRECT -> target_slot = record_slot[applying_seq]; step = 2
       :: else ->
          target_slot = !table_slot;
          for (next_seq : checkpoint_seq + 1 .. applying_seq) {
            target_slot = (record[next_seq] == PARTIAL -> target_slot : 0)
          }
          slot[target_slot] = GARBAGE; step = 1
       fi
     }
  :: d_step { step == 1 -> slot[target_slot] = applying_seq; step = 2 }
  :: d_step { step == 2 -> table_slot = target_slot; step = 3 }
  :: d_step { step == 3 -> checkpoint_seq = applying_seq; step = 4 }
  :: d_step { step == 4 -> slot[!table_slot] = GARBAGE; step = 0 }  /* A deferred punch. */
  :: step = 0  /* A crash. */
  od
}

/* All variables are durable, so each state is what a crash may leave. */
active proctype Check() {
  byte last_seq;
  atomic {
    do
    :: last_seq < RECORD_COUNT && IS_LOGGED(last_seq + 1) -> last_seq++
    :: else -> break
    od;
    d_step { read_block(last_seq); assert(value == last_seq) }
  }
}
