/* A session with several transactional IDs, their rotation, and brokers that skip markers.
 * protocol.pml relies on the result: such a session behaves like one with a single ID.
 *
 * Abstractions:
 * - One task and one partition. Transaction n writes record n, on any ID of the current generation,
 *   which covers both the IDs that are used in turn and the spare one.
 * - Each request is atomic and durable; fence.pml shows how a client establishes that for one ID.
 * - An idle transaction has begun early and has no record. Its commit and the confirmation of that are one step.
 * - A quota only delays requests, which every interleaving includes.
 * - The old claim has offset 1. One rival claims the task, and can release it again.
 */
#ifndef ID_COUNT
#define ID_COUNT 2
#endif
#ifndef MAX_TRANSACTIONS
#define MAX_TRANSACTIONS 3
#endif
#ifndef MAX_IDLE_TRANSACTIONS
#define MAX_IDLE_TRANSACTIONS 0
#endif
#define ALL_IDS (2 * ID_COUNT)

#define EMPTY 0
#define ONGOING 1
#define PREPARE_COMMIT 2
#define COMPLETE_COMMIT 3
#define PREPARE_ABORT 4
#define COMPLETE_ABORT 5

#define IDLE_REQUESTED 1
#define IDLE_OPEN 2

/* The coordinators and the partition. The sets of records are bit masks. */
byte state[ALL_IDS], epoch[ALL_IDS], unmarked[ALL_IDS], unmarked_epoch[ALL_IDS];
bool has_partition[ALL_IDS];
byte committed, visible, undecided;

/* The session. */
byte known_epoch[ALL_IDS], in_flight[ALL_IDS];
byte generation, started_count, in_flight_count, confirmed_count, count_at_renewal;
byte idle_state[ALL_IDS], idle_count;
bool has_ended;

/* The control topic. An offset of 0 stands for no live claim. */
byte claim_offset[2] = { 1, 0 };
byte rival_offset, last_offset = 1;

/* The rival. */
byte fence_targets, fenced;
bool has_rival_run;

#define RECORD(number) (1 << ((number) - 1))
#define IS_BETWEEN_TRANSACTIONS (state[id] == EMPTY || state[id] == COMPLETE_COMMIT)
#ifdef FENCE_FIRST_ID_ONLY
#define IDS_OF(g) (1 << ((g) * ID_COUNT))
#else
#define IDS_OF(g) (((1 << ID_COUNT) - 1) << ((g) * ID_COUNT))
#endif
#ifdef NO_PREDECESSOR_WAIT
#define MAY_SEAL true
#else
#define MAY_SEAL (in_flight_count == 0)
#endif
#ifdef NO_MARKER_WAIT
#define HAS_MARKERS true
#else
#define HAS_MARKERS (unmarked[id] == 0)
#endif
#ifdef IDLE_WITHOUT_MARKER_WAIT
#define MAY_BEGIN_IDLE true
#else
#define MAY_BEGIN_IDLE HAS_MARKERS
#endif
#define IS_IDLE_OPEN (idle_state[id] == IDLE_OPEN && state[id] == ONGOING)

/* A marker decides all records of its producer that have none. */
inline write_marker(is_commit) {
  assert((unmarked[id] & committed) == (is_commit -> unmarked[id] : 0));  /* No transaction is torn. */
  visible = visible | (unmarked[id] & committed);
  undecided = undecided & ~unmarked[id];
  unmarked[id] = 0; unmarked_epoch[id] = 0
}

inline abort_transaction() {
  state[id] = PREPARE_ABORT; epoch[id]++
}

#define END_COUNT (epoch[id] - unmarked_epoch[id])
#define NEEDS_FENCE (fence_targets & ~fenced & (1 << id))

/* All that concerns one transactional ID. */
active [ALL_IDS] proctype run_id() {
  byte id = _pid;
  do
  /* The session seals a transaction and sends its batch. */
  :: d_step { !has_ended && id / ID_COUNT == generation && started_count < MAX_TRANSACTIONS && !in_flight[id] &&
         MAY_SEAL -> started_count++; in_flight_count++; in_flight[id] = started_count }
  :: d_step { in_flight[id] && HAS_MARKERS && (IS_BETWEEN_TRANSACTIONS && !idle_state[id] || IS_IDLE_OPEN) &&
         epoch[id] == known_epoch[id] ->
       idle_state[id] = 0;
       state[id] = ONGOING; unmarked[id] = unmarked[id] | RECORD(in_flight[id]); unmarked_epoch[id] = epoch[id];
       undecided = undecided | RECORD(in_flight[id]); has_partition[id] = true }
  /* Its commit request arrives, also after the session has ended. */
  :: d_step { in_flight[id] && !idle_state[id] && state[id] == ONGOING ->
       assert(!has_rival_run);  /* No replaced session commits. */
       assert(committed == RECORD(in_flight[id]) - 1);  /* Every predecessor has committed. */
       committed = committed | RECORD(in_flight[id]); state[id] = PREPARE_COMMIT; epoch[id]++ }
  :: d_step { !has_ended && in_flight[id] && (committed & RECORD(in_flight[id])) ->
       confirmed_count = in_flight[id]; in_flight[id] = 0; in_flight_count--; known_epoch[id]++ }
  :: d_step { !has_ended && in_flight[id] && state[id] >= PREPARE_ABORT ->
#ifdef FAILURE_ENDS_ONE_ID
       in_flight[id] = 0; in_flight_count--
#else
       has_ended = true
#endif
     }

  /* The session begins an idle transaction. That request and the commit can follow the rotation, or the session's end. */
  :: d_step { !has_ended && id / ID_COUNT == generation && idle_count < MAX_IDLE_TRANSACTIONS && !in_flight[id] &&
         !idle_state[id] -> idle_count++; idle_state[id] = IDLE_REQUESTED }
  :: d_step { idle_state[id] == IDLE_REQUESTED && MAY_BEGIN_IDLE && IS_BETWEEN_TRANSACTIONS && epoch[id] == known_epoch[id] ->
       idle_state[id] = IDLE_OPEN; state[id] = ONGOING; has_partition[id] = true }
  :: d_step { IS_IDLE_OPEN -> idle_state[id] = 0; state[id] = PREPARE_COMMIT; epoch[id]++; known_epoch[id]++ }
  :: d_step { idle_state[id] && state[id] >= PREPARE_ABORT -> idle_state[id] = 0 }
#ifdef CLOSE_IDLE_AT_ROTATION
  :: d_step { idle_state[id] && id / ID_COUNT < generation -> idle_state[id] = 0 }
#endif
  /* The last audit of a stopping worker can start. */
  :: d_step { !has_ended && in_flight_count == 0 &&
#ifdef IGNORE_FORMER_IDLE
         (!idle_state[id] || id / ID_COUNT < generation) ->
#else
         !idle_state[id] ->
#endif
       assert(state[id] != ONGOING)  /* No timeout writes a marker after that audit. */
     }

  /* The coordinator: a timeout, and a completion with or without the marker. */
  :: d_step { state[id] == ONGOING -> abort_transaction() }
  :: d_step { has_partition[id] && (state[id] == PREPARE_COMMIT || state[id] == PREPARE_ABORT) ->
       write_marker(state[id] == PREPARE_COMMIT); has_partition[id] = false }
  :: d_step { state[id] == PREPARE_COMMIT || state[id] == PREPARE_ABORT -> state[id]++; has_partition[id] = false }

  /* Any worker repairs a skipped marker. */
  :: d_step { unmarked[id] && (IS_BETWEEN_TRANSACTIONS || state[id] == COMPLETE_ABORT) ->
       assert(state[id] != EMPTY && END_COUNT <= 2);  /* The outcome is known, so no reader stays blocked. */
       write_marker(state[id] == COMPLETE_COMMIT || END_COUNT == 2) }

  /* The rival's fence of this ID, in parallel with the others. A probe changes no ID of the session. */
  :: d_step { NEEDS_FENCE && (IS_BETWEEN_TRANSACTIONS || state[id] == ONGOING) -> abort_transaction() }
  :: d_step { NEEDS_FENCE && state[id] >= PREPARE_ABORT ->
#if defined(PROBE_BY_SECOND_ABORT)
       if :: state[id] == COMPLETE_ABORT -> abort_transaction() :: else fi;
#elif defined(PROBE_ON_OTHER_SESSION_ID)
       if :: state[id ^ 1] == COMPLETE_COMMIT -> state[id ^ 1] = EMPTY; epoch[id ^ 1]++ :: else fi;
#endif
       fenced = fenced | (1 << id) }
  od
}

active proctype rotate_ids() {
#ifndef ROTATE_WITHOUT_CLAIM
  d_step { last_offset++; claim_offset[1] = last_offset }
#endif
  d_step {
#ifndef IGNORE_CLAIM_BETWEEN
    rival_offset == 0 || rival_offset > claim_offset[1];
#endif
    count_at_renewal = started_count
  }
  d_step {
#ifndef NO_COMMIT_AFTER_RENEWAL
    confirmed_count > count_at_renewal &&
#endif
#ifndef ROTATE_IN_FLIGHT
    in_flight_count == 0 &&
#endif
    !has_ended -> generation = 1; count_at_renewal = 0
  }
  claim_offset[0] = 0
}

active proctype run_rival() {
  byte required, before_barrier;
  /* The fence of the owner starts with the claim. */
  fence_targets = IDS_OF(0);
  d_step { last_offset++; rival_offset = last_offset }
  d_step {
    required = (claim_offset[0] -> IDS_OF(0) : 0) | (claim_offset[1] && claim_offset[1] < rival_offset -> IDS_OF(1) : 0);
    fence_targets = fence_targets | required
  }
  d_step { (fenced & required) == required -> before_barrier = (1 << started_count) - 1; required = 0 }
  /* The oldest record without a marker blocks a read_committed reader, whichever ID wrote it. */
  d_step { !(undecided & before_barrier) ->
    assert((visible & before_barrier) == committed);  /* The rival runs on the last commit. */
    has_rival_run = true; before_barrier = 0
  }
#if defined(REACH_END) && MAX_IDLE_TRANSACTIONS > 0
  if
  :: generation == 1 && !claim_offset[0] && idle_state[0] == IDLE_OPEN && state[0] == ONGOING ->
     idle_state[0] == 0; assert(state[0] != PREPARE_COMMIT)
  :: else
  fi;
#elif defined(REACH_END)
  assert(generation == 0 || committed != (1 << MAX_TRANSACTIONS) - 1 || !known_epoch[ID_COUNT] || !known_epoch[ID_COUNT + 1]);
#endif
  /* It releases the task. Its tombstones of the earlier claims can be lost. */
  rival_offset = 0
}
