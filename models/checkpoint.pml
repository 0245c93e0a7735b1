/* A former owner's audit checkpoint never puts the start of a search above a result whose commit the changelog has lost.
 *
 * Abstractions:
 * - One task with one output, which is intact (audit.pml). The former owner audits; its one successor does not.
 * - A transaction appends its result, then its commit record, then commits. A fence aborts it, and precedes the
 *   successor's barrier (protocol.pml).
 * - The changelog loses its tail once, which ends the successor. It keeps the former owner's commits.
 * - The former owner checks for no barrier after the loss of that barrier. CHECK_AFTER_BARRIER_LOSS removes this
 *   assumption, and shows a known issue (journal/checkpoint-of-a-former-owner.md).
 */
#define MAX_TRANSACTIONS 2  /* Of each owner. */
#define MAX_ROUNDS 2
#define MAX_OFFSETS (2 * MAX_TRANSACTIONS + MAX_ROUNDS + 1)
#define FORMER 0
#define SUCCESSOR 1

/* The changelog. Each value is an output offset: that of a commit's result, or a checkpoint's anchor. */
mtype = { COMMIT, BARRIER, CHECKPOINT };
mtype kind[MAX_OFFSETS];
byte value[MAX_OFFSETS];
byte log_end, barrier_end, former_end;

/* The output. The set has a bit for the offset of each committed result. */
byte output_end, committed;

byte sealed_count[2], confirmed_count[2];
bool is_fenced, has_barrier, has_lost_tail;

hidden byte cursor, search_start, logged;

inline append_record(record_kind, record_value) {
  kind[log_end] = record_kind; value[log_end] = record_value; log_end++
}

/* A later owner searches the output from the last checkpoint's anchor on. */
inline check_search() {
  search_start = 0; logged = 0;
  for (cursor : 0 .. log_end - 1) {
    if
    :: kind[cursor] == CHECKPOINT -> search_start = value[cursor]
    :: kind[cursor] == COMMIT -> logged = logged | (1 << value[cursor])
    :: else
    fi
  }
  assert((committed & ~logged & ((1 << search_start) - 1)) == 0);
#ifdef REACH_END
  assert(search_start < MAX_TRANSACTIONS || (committed & ~logged) == 0);
#endif
}

#define MAY_WRITE (_pid == FORMER -> !is_fenced : barrier_end > 0 && !has_lost_tail)

/* A session that is fenced still seals a transaction, which then fails. */
active [2] proctype run_owner() {
  byte result_offset;
  do
  :: d_step { sealed_count[_pid] < MAX_TRANSACTIONS -> sealed_count[_pid]++ }
     d_step { MAY_WRITE -> result_offset = output_end; output_end++ }
     d_step { MAY_WRITE -> append_record(COMMIT, result_offset); former_end = (_pid == FORMER -> log_end : former_end) }
     d_step { MAY_WRITE -> committed = committed | (1 << result_offset); result_offset = 0 }
     confirmed_count[_pid]++
  od
}

active proctype acquire_task() {
  is_fenced = true;
  d_step { append_record(BARRIER, 0); barrier_end = log_end; has_barrier = true }
}

#ifdef TRUST_EARLIER_COMMIT
#define HAS_LATER_COMMIT (confirmed_count[FORMER] >= awaited_count)
#else
#define HAS_LATER_COMMIT (confirmed_count[FORMER] > awaited_count)
#endif

inline find_barrier() {
  d_step {
#ifndef CHECK_AFTER_BARRIER_LOSS
    has_barrier || barrier_end == 0;
#endif
    has_successor = has_barrier
  }
}

active proctype audit_output() {
  byte round_count, anchor, awaited_count;
  bool has_successor;
  for (round_count : 1 .. MAX_ROUNDS) {
#ifdef CHECK_BEFORE_ANCHORS
    find_barrier();
#endif
    anchor = output_end;
    awaited_count = sealed_count[FORMER];
    if
    :: HAS_LATER_COMMIT
    :: confirmed_count[FORMER] == awaited_count ->
#if defined(NO_SUCCESSOR_CHECK) || defined(CHECK_BEFORE_ANCHORS)
       skip
#else
       find_barrier()
#endif
    fi;
    /* The append is outside any transaction, so no fence prevents it. */
    d_step {
      if :: !has_successor -> append_record(CHECKPOINT, anchor) :: else fi;
      check_search();
      anchor = 0; awaited_count = 0; has_successor = false
    }
  }
}

active proctype lose_tail() {
  atomic {
    barrier_end > 0 -> has_lost_tail = true;
    do
    :: log_end > former_end -> log_end--; kind[log_end] = 0; value[log_end] = 0
    :: break
    od;
    d_step { has_barrier = log_end >= barrier_end; check_search(); skip }
  }
}
