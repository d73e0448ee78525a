/* Partial replicas (P1 to P5). Each action is one step of replica `self`. */

/* Floors are allowed in an epoch whose members are stored. */
#define ALLOWS_FLOOR                                                      \
  (FLOORS && !IS_PRIMARY && CONTAINS(SEALED.members, self) &&             \
   (SEALED.members == SEALED.old_members || SEALED.has_stored_members ||  \
    MUTATED(FLOOR_IN_PROMOTION)))

/* A learner takes a floor only after its start, and completes its image before the next one. */
#define IS_STARTED_LEARNER (self == LEARNER && !CONTAINS(SEALED.members, self) && IS_STARTED(self))

#define HIGHEST_FLOOR                                                     \
  (MUTATED(FLOOR_AT_END) -> SEALED.end_seq                                \
   : (MUTATED(FLOOR_AT_STABLE) -> SEALED.stable_seq : complete_seq))
#define IS_IN_PREFIX(seq) (seq <= SELF.floor_seq || SELF.record[seq] != 0)
#define PREFIX_REACHES(seq) \
  (IS_IN_PREFIX(1) && (seq < 2 || IS_IN_PREFIX(2)) && (seq < 3 || IS_IN_PREFIX(SEQ_COUNT)))

/* P2. A follower, started or not, gives up its records through `seq`. A copy may be in progress. */
inline raise_floor(seq) {
  d_step {
    SELF.exists && SEALED.started != 0 && (ALLOWS_FLOOR || IS_STARTED_LEARNER) &&
    seq <= HIGHEST_FLOOR &&
    commit_epoch[seq] <= SELF.sealed_epoch && /* Its primary knows of no later epoch. */
    seq > SELF.checkpoint_seq && seq > SELF.floor_seq &&
    (!PREFIX_REACHES(seq) || MUTATED(FLOOR_ON_HOLDER)) ->
    SELF.floor_seq = seq;
    for (i : SELF.checkpoint_seq + 1 .. seq) {
      SELF.record[i] = 0;
      SELF.fetched[i] = 0;
      SELF.unindexed[i] = 0
    }
    skip /* A d_step cannot end with a loop. */
  }
}
