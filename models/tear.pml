/* The detection, repair and prevention of a torn transaction, on coordinators that write the markers of
 * an unreplicated decision (KAFKA-21349).
 *
 * Abstractions:
 * - One task, with a changelog (partition 0) and two outputs. Its owners run in turn; protocol.pml shows that.
 * - A fence ends with a durable decision (fence.pml), and a barrier with the changelog's marker.
 * - A coordinator writes markers for a durable decision, or for one that it has loaded at its election. Any
 *   marker can arrive arbitrarily late. The first one in a partition decides the records there.
 * - No records are deleted.
 */
#ifndef MAX_TRANSACTIONS
#define MAX_TRANSACTIONS 3
#endif
#define ALL_PARTITIONS 7
#define CHANGELOG 1

#define NONE 0
#define COMMIT 1
#define ABORT 2

typedef Transaction {
  byte input;        /* The number of the input that it processes or repairs. */
  byte content;      /* A bit for each partition that gets the input's commit record or result. */
  byte written;      /* The changelog always gets the output index. */
  byte committed;
  byte aborted;
  byte sent_markers; /* COMMIT, ABORT or both. */
  bool spans_election;
  bool was_durable_at_once;  /* Before any election, so the first coordinator sends markers. */
  bool has_later_marker  /* The changelog's marker has a later coordinator epoch than the output index. */
}

Transaction transactions[MAX_TRANSACTIONS];
byte transaction_count, repair_count;
byte decision;  /* Of the last transaction. */
bool is_durable, may_request_commit;

#define LAST transactions[transaction_count - 1]
#define CURRENT transactions[index]
#define IS_MARKED(transaction, mask) \
  (((transaction.committed | transaction.aborted) & (mask)) == (transaction.written & (mask)))

inline begin_transaction(new_input, new_content) {
  for (count : 0 .. transaction_count - 1) {  /* Nothing that is committed is written again. */
    assert(transactions[count].input != new_input ||
           !(transactions[count].content & transactions[count].committed & new_content))
  }
  count = 0; transaction_count++; LAST.input = new_input; LAST.content = new_content;
  decision = NONE; is_durable = false; may_request_commit = false
}

/* Each partition shows the inputs from 1 to position, once and in order, and can show no others later. */
inline check_exactly_once() {
  mask = 1;
  do
  :: mask > ALL_PARTITIONS -> break
  :: else ->
     count = 0;
     for (index : 0 .. transaction_count - 1) {
       if
       :: CURRENT.content & CURRENT.written & mask & ~CURRENT.aborted ->
          if
          :: (CURRENT.committed & mask) || CURRENT.sent_markers == COMMIT -> count++; assert(CURRENT.input == count)
          :: else -> assert(CURRENT.sent_markers == ABORT)
          fi
       :: else
       fi
     }
     assert(count == position);
     mask = 2 * mask
  od;
  mask = 0; count = 0; index = 0
}

active proctype run_owners() {
  byte position;  /* The last processed input, or 0 during an acquisition. */
  byte index, mask, count;
process:
  atomic {
    check_exactly_once();
#ifdef REACH_END
    assert(repair_count < 2 || !transactions[1].committed);  /* A repair was torn, and repaired. */
#endif
    transaction_count < MAX_TRANSACTIONS;
    position++; begin_transaction(position, ALL_PARTITIONS)
  }
write:
  atomic {
    if
    :: decision == NONE -> LAST.written = LAST.content | CHANGELOG; may_request_commit = true
    :: select (mask : 0 .. ALL_PARTITIONS); LAST.written = (LAST.content | CHANGELOG) & mask; mask = 0; goto acquire
    fi
  }
  atomic {
    if
    :: position > 0 && is_durable && decision == COMMIT &&
#ifdef NO_OWNER_CHECK
       true
#else
       (!LAST.spans_election || LAST.committed == LAST.written)
#endif
       -> goto process
    :: goto acquire  /* A crash, a pause, an error, or the end of a repair. */
    fi
  }
acquire:
  atomic { is_durable && IS_MARKED(LAST, CHANGELOG) -> position = 0; index = transaction_count }
#ifndef NO_ACQUISITION_CHECK
search:
  atomic {
    if :: index == 0 -> goto verify :: else -> index-- fi;
    if
    :: !(CURRENT.written & CHANGELOG) -> goto search
#ifdef REPAIR_WITHOUT_INDEX
    :: CURRENT.content != ALL_PARTITIONS -> goto search
#endif
#ifdef IGNORE_ABORTED_COMMITS
    :: CURRENT.aborted & CHANGELOG -> goto search
#endif
    :: else
    fi;
    if
    :: !CURRENT.has_later_marker && (CURRENT.committed & CHANGELOG) -> goto verify
    :: !CURRENT.has_later_marker && (CURRENT.aborted & CHANGELOG) -> goto skip_aborted
    :: else
    fi;
#ifndef IGNORE_PENDING_MARKERS
    IS_MARKED(CURRENT, ALL_PARTITIONS);
#endif
    if
    :: !CURRENT.aborted -> goto verify
    :: !CURRENT.committed -> goto skip_aborted
    :: else ->
       transaction_count < MAX_TRANSACTIONS;
#ifdef REPAIR_ALL_PARTITIONS
       begin_transaction(CURRENT.input, CURRENT.content);
#else
       begin_transaction(CURRENT.input, CURRENT.content & CURRENT.aborted);
#endif
#ifdef REACH_END
       repair_count++;
#endif
       index = 0; goto write
    fi;
skip_aborted:
#ifdef CHECK_LAST_TRANSACTION_ONLY
    goto verify
#else
#ifdef RECORD_CONFLICT_BEFORE_SEARCH_END
    if :: transaction_count < MAX_TRANSACTIONS -> begin_transaction(0, 0); index = 0; goto write :: skip fi;
#endif
    goto search
#endif
  }
#endif
verify:
  atomic {  /* A repair without records follows opposite markers in the changelog. This permits one after every search. */
    if
    :: transaction_count < MAX_TRANSACTIONS -> begin_transaction(0, 0); index = 0; goto write
    :: skip
    fi
  }
  atomic {
    for (index : 0 .. transaction_count - 1) {
      if :: CURRENT.content & CURRENT.committed & CHANGELOG -> position = CURRENT.input :: else fi
    }
    index = 0; goto process
  }
}

active proctype run_coordinators() {
  transaction_count > 0;
  do
  :: d_step { decision == NONE && may_request_commit -> decision = COMMIT }
  :: d_step { decision == NONE -> decision = ABORT }  /* A fence, or the transaction timeout. */
  /* A fence completes a commit whose marker it has seen. */
#ifdef TRUST_PREVIOUS_MARKER
  :: d_step { decision == NONE && transaction_count > 1 && transactions[transaction_count - 2].committed -> decision = COMMIT }
#endif
  :: d_step { decision == NONE && LAST.committed -> decision = COMMIT }
  :: d_step { decision != NONE && !is_durable ->
       is_durable = true; LAST.was_durable_at_once = !LAST.spans_election;
       LAST.sent_markers = LAST.sent_markers | decision }
  :: atomic { /* An election. */
       LAST.spans_election = true;
       if :: !is_durable -> decision = NONE :: LAST.sent_markers = LAST.sent_markers | decision fi }
  od
}

active [MAX_TRANSACTIONS] proctype run_leaders() {
  byte index = _pid - 2, mask;
  do
  :: atomic {
       CURRENT.sent_markers && !IS_MARKED(CURRENT, ALL_PARTITIONS) ->
       if
       :: !IS_MARKED(CURRENT, 1) -> mask = 1
       :: !IS_MARKED(CURRENT, 2) -> mask = 2
       :: !IS_MARKED(CURRENT, 4) -> mask = 4
       fi;
       if
       :: CURRENT.sent_markers & COMMIT -> CURRENT.committed = CURRENT.committed | mask
       :: CURRENT.sent_markers & ABORT -> CURRENT.aborted = CURRENT.aborted | mask
       fi;
       if
       :: mask == CHANGELOG && CURRENT.spans_election -> CURRENT.has_later_marker = true
       :: mask != CHANGELOG || CURRENT.was_durable_at_once
#ifdef IGNORE_COORDINATOR_EPOCH
       :: true
#endif
       fi;
       mask = 0 }
  od
}
