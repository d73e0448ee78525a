/* Bounds, state and predicates of the replication model. */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3 /* Epoch 1 serves initially; each further epoch is one primary change. */
#endif
#ifndef SEQ_COUNT
#define SEQ_COUNT 2 /* Log length, 1 to 3. */
#endif
#ifndef CHECKPOINTS
#define CHECKPOINTS 1 /* Enables checkpoints. */
#endif
#ifndef BLOCK_COPY
#define BLOCK_COPY CHECKPOINTS /* Without it, a replica behind a checkpoint stays behind. */
#endif
#ifndef MEMBERSHIP
#define MEMBERSHIP 0 /* Enables the learner and the membership change. */
#endif
#ifndef EARLY_LEARNER
#define EARLY_LEARNER 0 /* Creates the learner at any time, not only empty and with the grant. */
#endif
#ifndef FLOORS
#define FLOORS 0 /* Enables partial replicas. */
#endif
#ifndef HOLE_COPY
#define HOLE_COPY 0 /* Enables copies of holes alone. */
#endif
#ifndef OVERFLOW_FILES
#define OVERFLOW_FILES 0 /* Enables appends outside the log. */
#endif

#define REPLICA_COUNT (3 + MEMBERSHIP)
#define LEARNER 3
#define INITIAL_MEMBERS 7
#define BLOCK_OF(seq) ((seq) % BLOCK_COUNT)

#define IS_QUORUM(set) (((set) & ((set) - 1)) != 0) /* At least two bits. */
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* A record is its epoch and type; the array index is its seq. Zero is a gap. */
#define WRITE(epoch) (2 * (epoch))
#define NOOP(epoch) (2 * (epoch) + 1)
#define EPOCH_OF(record) ((record) / 2)
#define IS_WRITE(record) ((record) != 0 && (record) % 2 == 0)

/* Values of Epoch.phase, in order. */
#define UNUSED 0
#define SEALING 1
#define MERGED 2
#define SERVING 3

typedef Replica {
  /* Durable. */
  bit exists;
  byte sealed_epoch;
  byte started_epoch;
  byte checkpoint_seq;
  byte image_valid_at;
  byte floor_seq;                /* Nonzero: the replica lacks its records through this seq. */
  byte request_table;            /* Set of the seqs whose requests the checkpoint deduplicates. */
  byte block_seq[BLOCK_COUNT];   /* The image: the seq of the write that each block holds. */
  byte record[SEQ_COUNT + 1];    /* Live records. Up to checkpoint_seq: history, for checks only. */
  byte unindexed[SEQ_COUNT + 1]; /* Set of the epochs of fetched writes on disk but not live. */
  /* Volatile. */
  byte fetched[SEQ_COUNT + 1];   /* The list for the next EpochStart. */
  byte copy_seq;                 /* The source's checkpoint at the round's start; 0 if no round. */
  byte copy_table;
  byte copy_block;
  byte overflow;                 /* Set of the seqs in files that no snapshot covers. */
  byte unsynced                  /* Set of seqs; empty except under START_BEFORE_DURABLE. */
}

/* The grant of one epoch, and everything that its primary has sent or may have received. */
typedef Epoch {
  byte phase;
  byte primary;
  byte old_members;
  byte members;
  bit has_stored_members;        /* Only if they differ from old_members. */
  byte peer;                     /* The second replica of the merge. */
  byte merged_epoch;
  byte merged_checkpoint;
  byte agreed_seq;
  byte peer_floor;
  byte end_seq;
  byte log[SEQ_COUNT + 1];
  byte started;                  /* Set of the replicas that have acknowledged EpochStart. */
  byte holders[SEQ_COUNT + 1];   /* Set of the replicas that have acknowledged each seq. */
  byte complete_holders[SEQ_COUNT + 1]; /* As holders, for gap-free prefixes without a floor. */
  byte stable_seq
}

Replica replicas[REPLICA_COUNT];
Epoch epochs[EPOCH_COUNT + 1];

/* The controller's metadata. */
byte current_epoch;
byte current_members;

/* The highest value that any primary has computed (P1). A replica knows a lower bound. */
byte complete_seq;

/* History, for checks only. */
byte committed[SEQ_COUNT + 1];
byte commit_epoch[SEQ_COUNT + 1];
byte served_epoch;

/* Shorthands for the actions of replica `self`. */
#define SELF replicas[self]
#define SEALED epochs[SELF.sealed_epoch]
#define IS_PRIMARY (SEALED.primary == self)
#define SOURCE replicas[(IS_PRIMARY -> SEALED.peer : SEALED.primary)]

/* M1. Until the new members are stored, only the two that stay form a quorum. */
#define STAYING_MEMBERS(e) (epochs[e].members & epochs[e].old_members)
#define VOTERS(e) (epochs[e].has_stored_members -> epochs[e].members : STAYING_MEMBERS(e))
#define VOTERS_UNLESS(mutation, e) (MUTATED(mutation) -> epochs[e].members : VOTERS(e))

#define IS_STARTED(r) (replicas[r].started_epoch == replicas[r].sealed_epoch)
#define EXPECTED_RECORD(e, seq) (seq <= epochs[e].end_seq -> epochs[e].log[seq] : WRITE(e))

#if SEQ_COUNT == 1
#define FOR_SEQS(term, operator) term(1)
#elif SEQ_COUNT == 2
#define FOR_SEQS(term, operator) term(1) operator term(2)
#else
#define FOR_SEQS(term, operator) term(1) operator term(2) operator term(3)
#endif

#if EPOCH_COUNT == 2
#define FOR_EPOCHS(term, operator) term(1) operator term(2)
#elif EPOCH_COUNT == 3
#define FOR_EPOCHS(term, operator) term(1) operator term(2) operator term(3)
#else
#define FOR_EPOCHS(term, operator) term(1) operator term(2) operator term(3) operator term(4)
#endif
