/* State reduction: resets fields that no later step reads, so that equivalent states coincide. */

inline clear_merge(e) {
  epochs[e].phase = UNUSED;
  epochs[e].primary = 0;
  epochs[e].old_members = 0;
  epochs[e].members = 0;
  epochs[e].has_stored_members = false;
  epochs[e].merged_epoch = 0;
  epochs[e].agreed_seq = 0;
  epochs[e].end_seq = 0;
  epochs[e].started = 0;
  for (i : 1 .. SEQ_COUNT) {
    epochs[e].log[i] = 0;
    epochs[e].holders[i] = 0;
    epochs[e].complete_holders[i] = 0
  }
}

#define IS_SUPERSEDED(e) (replicas[epochs[e].primary].sealed_epoch > e)

inline normalize_epochs() {
  /* value: the lowest sealed_epoch. mask: the set of started_epoch values. */
  value = current_epoch;
  mask = 0;
  for (j : 0 .. REPLICA_COUNT - 1) {
    if
    :: replicas[j].exists ->
       value = (replicas[j].sealed_epoch < value -> replicas[j].sealed_epoch : value);
       mask = mask | BIT(replicas[j].started_epoch)
    :: else
    fi
  }
  for (k : 1 .. current_epoch) {
    for (i : 1 .. complete_seq) { epochs[k].complete_holders[i] = 0 }
    if
    :: k < value || (epochs[k].started == 0 && IS_SUPERSEDED(k)) -> clear_merge(k)
    :: else
    fi;
    if
    :: epochs[k].phase == UNUSED || epochs[k].started != 0 ->
       epochs[k].peer = 0;
       epochs[k].peer_floor = 0;
       epochs[k].merged_checkpoint = 0
    :: else
    fi;
    if
    :: epochs[k].phase == SERVING ->
       epochs[k].started = epochs[k].members;
       for (i : 1 .. SEQ_COUNT) {
         epochs[k].holders[i] =
             (epochs[k].stable_seq == SEQ_COUNT ||
              (!CHECKPOINTS && IS_QUORUM(epochs[k].holders[i] & VOTERS(k)))
                  -> epochs[k].members : epochs[k].holders[i])
       }
    :: epochs[k].phase == UNUSED && !CONTAINS(mask, k) -> epochs[k].stable_seq = 0
    :: else
    fi
  }
}
