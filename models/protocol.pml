/* Commit, ownership and verification. README.md maps each step to its class.
 *
 * Abstractions:
 * - A pause is any interleaving. A crash or an unknown commit outcome ends the session;
 *   an EndTxn request already sent can still be processed afterwards.
 * - A commit hash is the record's changelog index + 1 (0 = no commit).
 * - Store content is the bit set of the commit records applied to it.
 * - Claims are read one per step, so a tombstone or compaction can race with the reader.
 *   A missed tombstone causes only an extra fence, which the transaction timeout step subsumes.
 * - There is no placement: any session can claim, fence and release at any time. That covers
 *   wrong verdicts, and a successor that competes with the coordinator's choice.
 * - Commit markers are written after the commit decision, one partition per step.
 *   A fence can return before they are written.
 * - A fence is one step: the replication of its abort. fence.pml checks the requests behind it.
 */
#ifndef TASK_COUNT
#define TASK_COUNT 1
#endif
#ifndef MAX_RECORDS
#define MAX_RECORDS 2
#endif
#ifndef MAX_CLAIMS
#define MAX_CLAIMS 3
#endif
#define SESSION_COUNT 3
#define SLOT(s, t) ((s) * TASK_COUNT + (t))
#define RECORD(t, i) ((t) * MAX_RECORDS + (i))
#define SLOT_COUNT (SESSION_COUNT * TASK_COUNT)
#define RECORD_COUNT (TASK_COUNT * MAX_RECORDS)

/* Record status. */
#define OPEN 1
#define DECIDED 2
#define VISIBLE 3
#define ABORTED 4
/* Task phase. */
#define STANDBY 0
#define READING_CLAIMS 1
#define AWAITING_BARRIER 2
#define RUNNING 3
/* Client transaction state. */
#define IDLE 0
#define SENDING 1
#define COMMITTING 2

/* Kafka state. */
byte log_length[TASK_COUNT];
byte record_status[RECORD_COUNT], record_session[RECORD_COUNT];
byte record_parent[RECORD_COUNT], record_next_input[RECORD_COUNT];
byte claim_count;
byte claim_session[MAX_CLAIMS], claim_task[MAX_CLAIMS];
bool claim_is_live[MAX_CLAIMS];
bool is_fenced[SESSION_COUNT], end_txn_in_flight[SESSION_COUNT], commit_response[SESSION_COUNT];
bool has_unreplicated_abort[SESSION_COUNT];  /* A coordinator has loaded it, and describes it. */
byte open_output_input[SLOT_COUNT];  /* Input number of the output in the open transaction. */
byte open_record[SLOT_COUNT], open_claim[SLOT_COUNT];
#ifdef TRANSACTION_VERSION_1
bool duplicate_end_txn[SESSION_COUNT];
#endif

/* Worker state. */
byte started_count;
byte client_state[SESSION_COUNT];
byte phase[SLOT_COUNT], own_claim[SLOT_COUNT], cursor[SLOT_COUNT];
byte store_hash[SLOT_COUNT], store_content[SLOT_COUNT];
byte manifest_hash[SLOT_COUNT], manifest_content[SLOT_COUNT];
bool has_write_buffer[SLOT_COUNT];
byte sealed_step[SLOT_COUNT];  /* 1 = sealed, 2 = output sent, 3 = commit record sent. */
byte sealed_hash[SLOT_COUNT];
#ifdef TOMBSTONE_BEFORE_FENCE
byte pending_fence[SLOT_COUNT];
#define HAS_FENCED (pending_fence[X] == 0)
#else
#define HAS_FENCED true
#endif
#ifdef BARRIER_BEFORE_READ_BACK
#define HAS_READ_BACK (cursor[X] + 2 >= own_claim[X])  /* The claim just before its own can be unknown. */
#else
#define HAS_READ_BACK (cursor[X] + 1 == own_claim[X])
#endif
#ifdef TRUST_STARTED_FENCE
bool has_started_fence[SESSION_COUNT];
#endif
#ifdef DUPLICATE_CLAIM
byte duplicate_of[MAX_CLAIMS];
#endif

/* History variables, read only by assertions. */
byte last_commit[TASK_COUNT], committed_content[TASK_COUNT], output_count[TASK_COUNT];
byte newest_started_claim[TASK_COUNT];

hidden byte i, j, k, limit;

#define IS_UNRESOLVED(t, n) (record_status[RECORD(t, n)] == OPEN || record_status[RECORD(t, n)] == DECIDED)
#define IS_STABLE(t, n) (((n) < 1 || !IS_UNRESOLVED(t, 0)) && ((n) < 2 || !IS_UNRESOLVED(t, 1 % MAX_RECORDS)) && ((n) < 3 || !IS_UNRESOLVED(t, 2 % MAX_RECORDS)) && ((n) < 4 || !IS_UNRESOLVED(t, 3 % MAX_RECORDS)))
#define AWAITS_MARKER_AT(s, t, n) (record_status[RECORD(t, (n) % MAX_RECORDS)] == DECIDED && record_session[RECORD(t, (n) % MAX_RECORDS)] == (s))
#define AWAITS_MARKER(s, t) (AWAITS_MARKER_AT(s, t, 0) || AWAITS_MARKER_AT(s, t, 1) || AWAITS_MARKER_AT(s, t, 2) || AWAITS_MARKER_AT(s, t, 3))
#define LAST_TASK (TASK_COUNT - 1)
#define MARKERS_WRITTEN(s) (!AWAITS_MARKER(s, 0) && !AWAITS_MARKER(s, LAST_TASK))
#define NEXT_INPUT(t, hash) ((hash) == 0 -> 0 : record_next_input[RECORD(t, (hash) - 1)])
#define X SLOT(s, t)
#ifdef RELEASE_BEFORE_COMMIT
#define MAY_RELEASE true
#else
#define MAY_RELEASE (sealed_step[X] == 0)
#endif
#define MUST_FENCE(s, t) (claim_is_live[cursor[X]] && claim_task[cursor[X]] == t && claim_session[cursor[X]] != s)

inline fence_session(target) {
  is_fenced[target] = true; has_unreplicated_abort[target] = false;
  end_txn_in_flight[target] = false;
  for (k : 0 .. LAST_TASK) {
    if
    :: open_record[SLOT(target, k)] != 0 ->
       j = RECORD(k, open_record[SLOT(target, k)] - 1);
       record_status[j] = ABORTED; record_session[j] = 0; record_parent[j] = 0
    :: else
    fi;
    open_record[SLOT(target, k)] = 0; open_output_input[SLOT(target, k)] = 0; open_claim[SLOT(target, k)] = 0
  }
}

inline decide_commit(s) {
  for (k : 0 .. LAST_TASK) {
    j = SLOT(s, k);
    if
    :: open_output_input[j] != 0 ->
       assert(open_claim[j] >= newest_started_claim[k]);  /* No old instance commits. */
       assert(open_output_input[j] == output_count[k] + 1);  /* Exactly once. */
       output_count[k]++
    :: else
    fi;
    if
    :: open_record[j] != 0 ->
       assert(record_parent[RECORD(k, open_record[j] - 1)] == last_commit[k]);  /* Exactly once. */
       record_status[RECORD(k, open_record[j] - 1)] = DECIDED;
       last_commit[k] = open_record[j];
       committed_content[k] = committed_content[k] | (1 << (open_record[j] - 1))
    :: else
    fi;
    assert(output_count[k] == NEXT_INPUT(k, last_commit[k]));  /* Exactly once. */
    open_record[j] = 0; open_output_input[j] = 0; open_claim[j] = 0
  }
}

/* Sets limit to the last stable offset of task t. */
inline find_stable_offset(t) {
  limit = 0;
  do
  :: limit < log_length[t] && !IS_UNRESOLVED(t, limit % MAX_RECORDS) -> limit++
  :: else -> break
  od
}

/* Checks the store's commit against offsets [0, limit) and replays the tail. */
inline verify_and_replay(s, t) {
  if
  :: store_hash[X] != 0 && (store_hash[X] > limit || record_status[RECORD(t, store_hash[X] - 1)] != VISIBLE) ->
     assert(false);  /* Kafka loses nothing here, so HALT or REBUILD is false. */
     store_hash[X] = 0; store_content[X] = 0; manifest_hash[X] = 0; manifest_content[X] = 0
  :: else
  fi;
  i = store_hash[X];
  do
  :: i < limit ->
     if
     :: record_status[RECORD(t, i)] == VISIBLE ->
        assert(record_parent[RECORD(t, i)] == store_hash[X]);  /* Exactly once. */
        store_hash[X] = i + 1; store_content[X] = store_content[X] | (1 << i)
     :: else
     fi;
     i++
  :: else -> break
  od
}

inline remove_claim(index) {
  claim_is_live[index] = false;
#ifndef DUPLICATE_CLAIM
  claim_session[index] = 0; claim_task[index] = 0;
#endif
  skip
}

inline release_claim(s, t) {
  remove_claim(own_claim[X] - 1);
  phase[X] = STANDBY; cursor[X] = 0;
  if :: sealed_step[X] == 0 -> own_claim[X] = 0 :: else fi
}

inline run_task_step(s, t) {
  if
  /* Step 1: append the claim. */
  :: d_step { phase[X] == STANDBY && sealed_step[X] == 0 && claim_count < MAX_CLAIMS ->
       claim_session[claim_count] = s; claim_task[claim_count] = t; claim_is_live[claim_count] = true;
       claim_count++; own_claim[X] = claim_count; phase[X] = READING_CLAIMS }
  /* A successor starts to fence together with its claim, before it has read the claim back. */
  :: d_step { phase[X] == READING_CLAIMS && cursor[X] == 0 && own_claim[X] > 1 && MUST_FENCE(s, t) ->
#ifdef TRUST_STARTED_FENCE
       has_started_fence[claim_session[0]] = true;
#else
       fence_session(claim_session[0]);
#endif
       skip }
  /* Steps 2 and 3: read earlier claims and fence their sessions. Tombstones follow at any later time. */
  :: d_step { phase[X] == READING_CLAIMS && cursor[X] + 1 < own_claim[X] ->
       if
       :: MUST_FENCE(s, t) ->
#ifdef NO_FENCE
          skip
#elif defined(TRUST_STARTED_FENCE)
          if :: has_started_fence[claim_session[cursor[X]]] :: else -> fence_session(claim_session[cursor[X]]) fi
#elif defined(TRUST_DESCRIBED_ABORT)
          if :: has_unreplicated_abort[claim_session[cursor[X]]] :: else -> fence_session(claim_session[cursor[X]]) fi
#else
          fence_session(claim_session[cursor[X]])
#endif
       :: else
       fi;
       cursor[X]++ }
#ifdef TOMBSTONE_BEFORE_FENCE
  :: d_step { phase[X] == READING_CLAIMS && cursor[X] + 1 < own_claim[X] && MUST_FENCE(s, t) && HAS_FENCED ->
       pending_fence[X] = claim_session[cursor[X]] + 1; remove_claim(cursor[X]) }
  :: d_step { pending_fence[X] != 0 -> fence_session(pending_fence[X] - 1); pending_fence[X] = 0 }
#endif
  /* Withdraw. If the append's outcome was unknown, the claim can arrive after its tombstone and stay live. */
  :: d_step { phase[X] == READING_CLAIMS || phase[X] == AWAITING_BARRIER -> release_claim(s, t) }
  :: d_step { phase[X] == READING_CLAIMS && cursor[X] == 0 -> own_claim[X] = 0; phase[X] = STANDBY }
  /* Remove an earlier claim of this session, without a fence. */
  :: d_step { phase[X] == READING_CLAIMS && cursor[X] + 1 < own_claim[X] && claim_is_live[cursor[X]] && claim_task[cursor[X]] == t && claim_session[cursor[X]] == s ->
       remove_claim(cursor[X]) }
  /* Step 4: append the barrier; cursor now holds its offset. */
  :: d_step { phase[X] == READING_CLAIMS && HAS_READ_BACK && HAS_FENCED ->
#ifdef NO_BARRIER
       find_stable_offset(t); cursor[X] = limit;
#else
       cursor[X] = log_length[t];
#endif
       phase[X] = AWAITING_BARRIER }
  /* Step 5: verify and run. The reader can be past its barrier. */
  :: d_step { phase[X] == AWAITING_BARRIER && IS_STABLE(t, cursor[X]) ->
#ifndef SKIP_VERIFICATION
       find_stable_offset(t); verify_and_replay(s, t);
#endif
       cursor[X] = 0; phase[X] = RUNNING;
       if :: own_claim[X] > newest_started_claim[t] -> newest_started_claim[t] = own_claim[X] :: else fi }
  /* Process one input, possibly while the previous transaction is committing. */
  :: d_step { phase[X] == RUNNING && !has_write_buffer[X] && log_length[t] < MAX_RECORDS && (sealed_step[X] == 0 || sealed_step[X] == 3) ->
       j = (sealed_hash[X] == 0 -> 0 : 1 << (sealed_hash[X] - 1));
       assert(is_fenced[s] || (store_content[X] | j) == (committed_content[t] | j));  /* The state is the last commit. */
       has_write_buffer[X] = true }
  :: d_step { sealed_step[X] == 1 && !is_fenced[s] && MARKERS_WRITTEN(s) ->
       open_output_input[X] = NEXT_INPUT(t, store_hash[X]) + 1; open_claim[X] = own_claim[X]; sealed_step[X] = 2 }
  :: d_step { sealed_step[X] == 2 && !is_fenced[s] && log_length[t] < MAX_RECORDS ->
       j = RECORD(t, log_length[t]);
       record_status[j] = OPEN; record_session[j] = s; record_parent[j] = store_hash[X];
       record_next_input[j] = NEXT_INPUT(t, store_hash[X]) + 1;
       log_length[t]++; open_record[X] = log_length[t]; sealed_hash[X] = log_length[t]; sealed_step[X] = 3;
#if defined(APPLY_BEFORE_COMMIT) || defined(APPLY_BEFORE_COMMIT_TAGGED)
       store_content[X] = store_content[X] | (1 << (sealed_hash[X] - 1));
#endif
#ifdef APPLY_BEFORE_COMMIT_TAGGED
       store_hash[X] = sealed_hash[X];
#endif
     }
  /* Release. */
  :: d_step { phase[X] == RUNNING && MAY_RELEASE -> has_write_buffer[X] = false; release_claim(s, t) }
  /* Publish the manifest at any time. */
  :: d_step { s < SESSION_COUNT - 1 && started_count < SESSION_COUNT && (manifest_hash[X] != store_hash[X] || manifest_content[X] != store_content[X]) ->
       manifest_hash[X] = store_hash[X]; manifest_content[X] = store_content[X] }
  /* Replay without a verdict, also during an acquisition. */
  :: d_step { phase[X] != RUNNING && sealed_step[X] == 0 ->
       find_stable_offset(t);
#ifdef STANDBY_GIVES_VERDICTS
       verify_and_replay(s, t)
#else
       if :: store_hash[X] <= limit -> verify_and_replay(s, t) :: else fi;
#endif
       skip }
  fi
}

inline copy_disk(s, source, from_manifest) {
  for (k : 0 .. LAST_TASK) {
    store_hash[SLOT(s, k)] = (from_manifest -> manifest_hash[SLOT(source, k)] : store_hash[SLOT(source, k)]);
    store_content[SLOT(s, k)] = (from_manifest -> manifest_content[SLOT(source, k)] : store_content[SLOT(source, k)])
  }
}

inline finish_start() {
  started_count++;
  if
  :: started_count == SESSION_COUNT ->  /* No later session can read a manifest. */
     for (k : 0 .. SLOT_COUNT - 1) { manifest_hash[k] = 0; manifest_content[k] = 0 }
  :: else
  fi;
  skip
}

active [SESSION_COUNT] proctype run_session() {
  /* Start on an empty disk, an earlier session's manifest (restart, clone, rollback) or its open store. */
  if
  :: d_step { started_count == _pid -> finish_start() }
  :: d_step { started_count == _pid && _pid > 0 -> copy_disk(_pid, 0, true); finish_start() }
  :: d_step { started_count == _pid && _pid > 1 -> copy_disk(_pid, 1, true); finish_start() }
  :: d_step { started_count == _pid && _pid > 0 -> copy_disk(_pid, 0, false); finish_start() }
  :: d_step { started_count == _pid && _pid > 1 -> copy_disk(_pid, 1, false); finish_start() }
  fi;
  do
  :: run_task_step(_pid, 0)
#if TASK_COUNT > 1
  :: run_task_step(_pid, 1)
#endif
  /* Seal all write buffers into one transaction. */
  :: d_step { client_state[_pid] == IDLE && (has_write_buffer[SLOT(_pid, 0)] || has_write_buffer[SLOT(_pid, LAST_TASK)]) ->
       for (k : 0 .. LAST_TASK) { sealed_step[SLOT(_pid, k)] = has_write_buffer[SLOT(_pid, k)]; has_write_buffer[SLOT(_pid, k)] = false }
       client_state[_pid] = SENDING }
  :: d_step { client_state[_pid] == SENDING && sealed_step[SLOT(_pid, 0)] % 3 == 0 && sealed_step[SLOT(_pid, LAST_TASK)] % 3 == 0 ->
       end_txn_in_flight[_pid] = !is_fenced[_pid]; client_state[_pid] = COMMITTING }
  /* Apply after Kafka confirms the commit. */
  :: d_step { commit_response[_pid] ->
       for (k : 0 .. LAST_TASK) {
         j = SLOT(_pid, k);
         if
         :: sealed_hash[j] != 0 -> store_hash[j] = sealed_hash[j]; store_content[j] = store_content[j] | (1 << (sealed_hash[j] - 1))
         :: else
         fi;
         sealed_hash[j] = 0; sealed_step[j] = 0
       }
       commit_response[_pid] = false; client_state[_pid] = IDLE }
  /* Crash, transaction error or unknown outcome. */
  :: d_step {
       for (k : 0 .. LAST_TASK) {
         j = SLOT(_pid, k);
         phase[j] = STANDBY; own_claim[j] = 0; cursor[j] = 0; has_write_buffer[j] = false; sealed_step[j] = 0; sealed_hash[j] = 0;
         if :: started_count == SESSION_COUNT -> store_hash[j] = 0; store_content[j] = 0 :: else fi
       }
       commit_response[_pid] = false; client_state[_pid] = IDLE };
     break
  od
}

inline run_coordinator_step(s) {
  if
  :: d_step { end_txn_in_flight[s] && !has_unreplicated_abort[s] ->
       decide_commit(s); end_txn_in_flight[s] = false;
#ifdef TRANSACTION_VERSION_1
       duplicate_end_txn[s] = true;
#endif
       commit_response[s] = (client_state[s] == COMMITTING) }
#ifdef TRANSACTION_VERSION_1
  /* Version 1 keeps the epoch across transactions, so a delayed EndTxn matches the next one. */
  :: d_step { duplicate_end_txn[s] && !is_fenced[s] && open_output_input[SLOT(s, 0)] != 0 -> decide_commit(s); duplicate_end_txn[s] = false }
#endif
  /* One election exposes an unreplicated abort, and the next one loses it. One session bounds the state count. */
  :: d_step { s == 0 && s < started_count && !is_fenced[s] -> has_unreplicated_abort[s] = !has_unreplicated_abort[s] }
  /* Transaction timeout or a delayed fence request. */
  :: d_step { s < started_count && !is_fenced[s] -> fence_session(s); skip }
  fi
}

inline write_marker(n) {
  d_step { n < RECORD_COUNT && record_status[n % RECORD_COUNT] == DECIDED -> record_status[n % RECORD_COUNT] = VISIBLE; record_session[n % RECORD_COUNT] = 0 }
}

/* The tombstone that follows a fence, from the coordinator, the next owner or the worker whose session has ended. */
inline write_tombstone(n) {
  d_step { n < MAX_CLAIMS && claim_is_live[n % MAX_CLAIMS] && is_fenced[claim_session[n % MAX_CLAIMS]] -> remove_claim(n % MAX_CLAIMS) }
}

active proctype run_broker() {
  do
  :: run_coordinator_step(0)
  :: run_coordinator_step(1)
  :: run_coordinator_step(2)
  :: write_marker(0) :: write_marker(1) :: write_marker(2) :: write_marker(3) :: write_marker(4) :: write_marker(5)
  :: write_tombstone(0) :: write_tombstone(1) :: write_tombstone(2) :: write_tombstone(3)
#ifdef CONTROL_TOPIC_LOSS
  /* Retention or topic recreation removes a live claim. */
  :: d_step { claim_is_live[0] -> claim_is_live[0] = false }
#endif
#ifdef DUPLICATE_CLAIM
  /* A resent claim arrives late under the same key; compaction then removes the earlier copy. */
  :: d_step { claim_is_live[0] && claim_count < MAX_CLAIMS && duplicate_of[0] == 0 ->
       claim_session[claim_count] = claim_session[0]; claim_task[claim_count] = claim_task[0];
       claim_is_live[claim_count] = true; claim_count++; duplicate_of[0] = claim_count }
  :: d_step { claim_is_live[0] && duplicate_of[0] != 0 -> claim_is_live[0] = false }
#endif
#ifdef REACH_END
  /* Reachability check: expected to fail when all three sessions have run and the log is fully committed. */
  :: d_step { newest_started_claim[0] >= 3 && is_fenced[0] && is_fenced[1] && output_count[0] == MAX_RECORDS -> assert(false) }
#endif
  od
}
