/* The requests of a fence and of a commit, on a transaction log with an unreplicated tail.
 * protocol.pml relies on the result: a fence that has completed is durable.
 *
 * Abstractions:
 * - One transactional ID. The log holds its states; a probe adds no state, and only replicates the log.
 * - A coordinator's memory is the last acknowledged state. A newly elected one loads the whole log.
 * - An election can lose any part of the unreplicated tail. Clients notice an election, because their
 *   next request fails or goes to another broker, except for MAX_UNNOTICED_ELECTIONS of them.
 * - Markers are left out: a prepared state can be completed at any time.
 * - No replicated record is lost, so a fence must never take a prepared commit for a stuck one.
 */
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 4
#endif
#ifndef MAX_UNNOTICED_ELECTIONS
#define MAX_UNNOTICED_ELECTIONS 1
#endif
#define MAX_EPOCH 2
#define LOG_SIZE 10

#define EMPTY 0
#define ONGOING 1
#define PREPARE_COMMIT 2
#define COMPLETE_COMMIT 3
#define PREPARE_ABORT 4
#define COMPLETE_ABORT 5

byte log_state[LOG_SIZE], log_epoch[LOG_SIZE];
byte last_index, replicated_index, memory_index;
byte election_count, noticed_count;
byte record_epoch;  /* That of the session's latest records in a partition. */
bool has_fence_completed;

#define STATE log_state[memory_index]
#define EPOCH log_epoch[memory_index]
#define IS_IDLE (memory_index == last_index)
#define IS_ABORTED(state) ((state) >= PREPARE_ABORT)
#ifdef IGNORE_COORDINATOR_CHANGE
#define IS_SAME_BROKER true
#else
#define IS_SAME_BROKER (broker == noticed_count)
#endif

inline append_state(new_state, new_epoch) {
  last_index++; log_state[last_index] = new_state; log_epoch[last_index] = new_epoch
}

inline replicate_log() {
  replicated_index = last_index; memory_index = last_index
}

inline complete_fence() {
  assert(IS_ABORTED(log_state[replicated_index]));  /* A completed fence is durable. */
  has_fence_completed = true
}

active [2] proctype run_fencer() {
  byte broker, epoch, write_election;
describe:
  atomic {
    broker = noticed_count; epoch = 0; write_election = 0;
    if
    :: STATE == PREPARE_COMMIT -> epoch = EPOCH; goto check_stuck
    :: IS_ABORTED(STATE) -> goto probe
    :: else -> epoch = EPOCH
    fi
  }
  atomic {
    if
    :: STATE == COMPLETE_ABORT && EPOCH == epoch + 1 -> goto check_abort  /* A retry: no write. */
    :: IS_IDLE && EPOCH == epoch && (STATE == EMPTY || STATE == ONGOING || STATE == COMPLETE_COMMIT) ->
       append_state(PREPARE_ABORT, epoch + 1); write_election = election_count
    :: else -> goto describe
    fi
  }
  atomic { if :: write_election == election_count -> replicate_log() :: else -> goto describe fi }
check_abort:
  atomic {
    epoch = 0; write_election = 0;
    if
#ifdef TRUST_ACCEPTED_ABORT
    :: complete_fence(); goto done
#endif
    :: IS_SAME_BROKER && STATE == PREPARE_ABORT -> complete_fence(); goto done
    :: IS_SAME_BROKER && STATE == COMPLETE_ABORT
    :: else -> goto describe
    fi
  }
probe:
#ifndef NO_PROBE
  atomic { replicate_log() }
#endif
  atomic {
    if
#ifdef NO_SECOND_DESCRIPTION
    :: IS_SAME_BROKER -> complete_fence()
#endif
    :: IS_SAME_BROKER && IS_ABORTED(STATE) -> complete_fence()
    :: else -> goto describe
    fi
  }
  goto done;
check_stuck:
#ifndef STUCK_WITHOUT_LATER_RECORDS
  atomic { if :: record_epoch >= epoch :: else -> goto describe fi }
#endif
  atomic { replicate_log() }
  atomic {
    if
#ifdef STUCK_WITHOUT_SECOND_DESCRIPTION
    :: IS_SAME_BROKER -> complete_fence()
#endif
    :: IS_SAME_BROKER && STATE == PREPARE_COMMIT && EPOCH == epoch -> complete_fence()
    :: else -> goto describe
    fi
  }
done:
  skip
}

active proctype run_session() {
  byte broker, epoch, write_election;
begin:
  atomic {
    IS_IDLE && EPOCH == epoch && epoch < MAX_EPOCH && STATE != PREPARE_COMMIT && STATE != PREPARE_ABORT ->
    assert(STATE != COMPLETE_ABORT);  /* An abort is final. */
    append_state(ONGOING, epoch); replicate_log(); record_epoch = epoch
  }
commit:
  atomic {
    broker = 0; write_election = 0;
    if
    :: IS_IDLE && STATE == ONGOING && EPOCH == epoch ->
       assert(!has_fence_completed);  /* No old instance commits. */
       append_state(PREPARE_COMMIT, epoch + 1); write_election = election_count
    :: STATE == COMPLETE_COMMIT && EPOCH == epoch + 1 -> broker = noticed_count; goto probe  /* A retry: no write. */
    fi
  }
  atomic {
    if
    :: write_election == election_count -> replicate_log(); goto confirm
    :: goto commit  /* An error, or a lost response. */
    fi
  }
probe:
#ifndef TRUST_REPEATED_COMMIT
  atomic { replicate_log() }
#endif
  atomic { if :: IS_SAME_BROKER && STATE == COMPLETE_COMMIT && EPOCH == epoch + 1 :: else -> goto commit fi }
confirm:
  atomic {
    /* A confirmed commit is durable. Each transaction has three states, and its decision is the second. */
    assert(replicated_index >= 3 * epoch + 2 && log_state[3 * epoch + 2] == PREPARE_COMMIT);
    epoch++; broker = 0; write_election = 0; goto begin
  }
}

active proctype run_coordinator() {
  do
  :: d_step { replicate_log() }
  :: d_step { IS_IDLE && (STATE == PREPARE_COMMIT || STATE == PREPARE_ABORT) -> append_state(STATE + 1, EPOCH) }
  :: atomic { election_count < MAX_ELECTIONS ->
       do
       :: last_index > replicated_index -> log_state[last_index] = 0; log_epoch[last_index] = 0; last_index--
       :: break
       od;
       memory_index = last_index; election_count++;
       if :: noticed_count++ :: election_count - noticed_count <= MAX_UNNOTICED_ELECTIONS fi }
#ifdef REACH_END
  :: d_step { has_fence_completed && EPOCH == MAX_EPOCH + 1 && election_count == MAX_ELECTIONS -> assert(false) }
#endif
  od
}
