/* Grants and membership change (M1, M2). */

#define NEXT_GRANT epochs[current_epoch + 1]

/* Replicas 1 and 2 are symmetric until the first grant, so that grant omits replica 2. */
#define CAN_GRANT(member_set) \
  (current_epoch < EPOCH_COUNT && CONTAINS(member_set, self) && (current_epoch > 1 || self != 2))

/* The grant and the new primary's own seal (R1) are one step. */
inline store_grant(old_set, new_set) {
  NEXT_GRANT.phase = SEALING;
  NEXT_GRANT.primary = self;
  NEXT_GRANT.old_members = old_set;
  NEXT_GRANT.members = new_set;
  current_members = old_set;
  current_epoch++;
  raise_sealed_epoch(self, current_epoch)
}

/* A grant may happen at any time, so no result depends on a lease or a clock. */
inline grant_epoch() {
  d_step {
    SELF.exists && CAN_GRANT(current_members) ->
    store_grant(current_members, current_members)
  }
}

/* Under COMPARE_ONLY_EPOCH, a grant prepared before store_members still succeeds after it. */
inline grant_with_stale_members() {
  d_step {
    SELF.exists && CAN_GRANT(epochs[current_epoch].old_members) ->
    store_grant(epochs[current_epoch].old_members, epochs[current_epoch].old_members)
  }
}

inline create_learner() {
  replicas[LEARNER].exists = true;
  replicas[LEARNER].sealed_epoch = current_epoch
}

/* The learner may be in any state: it need not have caught up. */
inline grant_replacement(removed) {
  d_step {
    SELF.exists &&
    CAN_GRANT(current_members) && current_members == INITIAL_MEMBERS && removed != self &&
    (replicas[LEARNER].exists || !EARLY_LEARNER) ->
    if
    :: !replicas[LEARNER].exists -> create_learner()
    :: else
    fi;
    store_grant(INITIAL_MEMBERS, (INITIAL_MEMBERS & ~BIT(removed)) | BIT(LEARNER))
  }
}

/* The compare-and-swap fails after a later grant. */
inline store_members() {
  d_step {
    SELF.exists &&
    epochs[current_epoch].primary == self && epochs[current_epoch].members != current_members &&
    (IS_QUORUM(epochs[current_epoch].started & epochs[current_epoch].members) ||
     (MUTATED(STORE_MEMBERS_EARLY) && epochs[current_epoch].started != 0)) ->
    epochs[current_epoch].has_stored_members = true;
    current_members = epochs[current_epoch].members
  }
}

#define CAN_CREATE_LEARNER (!replicas[LEARNER].exists && current_members == INITIAL_MEMBERS)

inline create_empty_learner() {
  d_step {
    SELF.exists && CAN_CREATE_LEARNER && self == 0 ->
    create_learner()
  }
}

/* The learner receives this replica's durable state, which is stale as soon as either advances. */
inline relabel_as_learner() {
  d_step {
    SELF.exists && CAN_CREATE_LEARNER ->
    create_learner();
    replicas[LEARNER].started_epoch = SELF.started_epoch;
    replicas[LEARNER].checkpoint_seq = SELF.checkpoint_seq;
    replicas[LEARNER].image_valid_at = SELF.image_valid_at;
    replicas[LEARNER].floor_seq = SELF.floor_seq;
    replicas[LEARNER].request_table = SELF.request_table;
    for (i : 0 .. BLOCK_COUNT - 1) { replicas[LEARNER].block_seq[i] = SELF.block_seq[i] }
    for (i : 1 .. SEQ_COUNT) {
      replicas[LEARNER].record[i] = SELF.record[i];
      replicas[LEARNER].unindexed[i] = SELF.unindexed[i]
    }
    skip /* A d_step cannot end with a loop. */
  }
}

inline delete_replica() {
  d_step {
    SELF.exists && self != LEARNER && !CONTAINS(current_members, self) ->
    SELF.exists = false;
    cancel_sync(self)
  }
}
