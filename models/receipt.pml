/* Write receipts: a task whose changelog loses its tail repeats no result in an output that tasks share.
 *
 * Abstractions:
 * - One task, whose owners run in turn (protocol.pml) and have no disk. The group's input offsets lag forever, so the
 *   receipt is the only evidence.
 * - A changelog entry is a whole transaction with its markers. It has the result of one input record.
 * - A transaction commits, aborts or tears. Only a commit lets its owner continue (tear.pml).
 *
 * Assumptions:
 * - The group keeps the latest receipt (GROUP_LOSES_RECEIPT), and none arrives after its session's fence (DELAYED_RECEIPT).
 */
#define MAX_TRANSACTIONS 5
#define MAX_LOSSES 2

/* By offset, from 1. */
byte log_transaction[MAX_TRANSACTIONS + 1], log_input[MAX_TRANSACTIONS + 1];
bool is_committed[MAX_TRANSACTIONS + 1];  /* The commit record, in this transaction or one that it repairs. */
bool has_result[MAX_TRANSACTIONS + 1];    /* Likewise the result, which the output index locates. */
byte last_offset, transaction_count, loss_count;

byte receipt_transaction, receipt_offset, delayed_transaction, delayed_offset;
byte predecessor_transaction, predecessor_offset;  /* The second record that the receipt names. */
byte known_transaction, known_record_offset;       /* The owner's last commit, or else the receipt that it has checked. */
byte result_count[MAX_TRANSACTIONS + 1];  /* By input record. */

inline store_receipt() {
#ifndef NO_PREDECESSOR
  predecessor_transaction = known_transaction; predecessor_offset = known_record_offset;
#endif
  receipt_transaction = transaction_count; receipt_offset = last_offset
}

inline replace_receipt(transaction, record_offset) {
  receipt_transaction = transaction; receipt_offset = record_offset; predecessor_transaction = 0; predecessor_offset = 0
}

inline lose_tail() {
  last_offset > 0 && loss_count < MAX_LOSSES -> loss_count++;
  do
  :: log_transaction[last_offset] = 0; log_input[last_offset] = 0;
     is_committed[last_offset] = false; has_result[last_offset] = false; last_offset--;
     if :: last_offset > 0 :: break fi
  od
}

#ifdef IGNORE_RECEIPT_TRANSACTION
#define IS_RECEIPT_LOST (receipt_offset > last_offset)
#else
#define IS_RECEIPT_LOST (log_transaction[receipt_offset] != receipt_transaction || \
  log_transaction[predecessor_offset] != predecessor_transaction)
#endif

active proctype run_owners() {
  byte offset, input, known_offset;
  bool is_repair, writes_commit, writes_result;
acquire:
  atomic {
    do
    :: lose_tail()
    /* A barrier, or a transaction that aborts before its receipt, can take a lost record's offset. */
    :: last_offset < receipt_offset && transaction_count < MAX_TRANSACTIONS ->
       transaction_count++; last_offset++; log_transaction[last_offset] = transaction_count
#ifdef GROUP_LOSES_RECEIPT
    :: receipt_offset > 0 -> replace_receipt(0, 0)
#endif
#ifdef READ_BEFORE_FENCE
    /* The previous owner has stored its last receipt after the read. */
    :: predecessor_offset > 0 -> replace_receipt(predecessor_transaction, predecessor_offset)
#endif
    :: delayed_offset > 0 -> replace_receipt(delayed_transaction, delayed_offset); delayed_offset = 0
    :: break
    od;
    offset = last_offset;
    do :: offset > 0 && !is_committed[offset] && !has_result[offset] -> offset-- :: else -> break od;
    is_repair = is_committed[offset] != has_result[offset];
    writes_commit = !is_repair || !is_committed[offset];
    writes_result = !is_repair || !has_result[offset];
    input = log_input[offset] + !is_repair; offset = 0; known_offset = last_offset;
    known_transaction = receipt_transaction; known_record_offset = receipt_offset
  }
  if
  :: !writes_result  /* Such a repair precedes the check, and leaves the receipt as it is. */
#ifdef REPAIR_BEFORE_RECEIPT_CHECK
  :: is_repair
#endif
  :: !IS_RECEIPT_LOST
  :: else ->
     assert(loss_count > 0);  /* Only a loss halts the task. */
#ifdef REACH_END
     assert(!(is_repair && input == 2 && result_count[input] == 1));
#endif
     goto done
  fi;
write:
  transaction_count < MAX_TRANSACTIONS;
  atomic { if :: lose_tail() :: skip fi }
  if :: last_offset = known_offset :: skip fi;  /* Another writer can fill the lost offsets. */
#ifdef RECEIPT_BEFORE_APPEND
  receipt_transaction = transaction_count + 1; receipt_offset = last_offset + 1;
  if :: goto acquire :: skip fi;
#endif
  d_step {
    transaction_count++; last_offset++;
    log_transaction[last_offset] = transaction_count; log_input[last_offset] = input
  }
  if :: writes_result && last_offset <= known_offset -> goto acquire :: else fi;
  known_offset = last_offset;
  if
  :: goto acquire
#ifdef DELAYED_RECEIPT
  :: writes_result -> delayed_transaction = transaction_count; delayed_offset = last_offset; goto acquire
#endif
#ifdef NO_RECEIPT_WAIT
  :: skip
#endif
#ifdef REPAIR_WITHOUT_RECEIPT
  :: is_repair
#endif
  :: !writes_result
  :: d_step { writes_result -> store_receipt() }
  fi;
  atomic {
    if
    :: goto acquire  /* Aborted everywhere. */
    :: is_committed[last_offset] = true; has_result[last_offset] = true
    :: is_committed[last_offset] = true; has_result[last_offset] = !writes_result
    :: is_committed[last_offset] = !writes_commit; has_result[last_offset] = true
    fi;
    result_count[input] = result_count[input] + (writes_result && has_result[last_offset]);
    assert(result_count[input] <= 1);  /* No result repeats. */
    if
    :: goto acquire
    :: !is_repair && is_committed[last_offset] && has_result[last_offset] ->
       known_transaction = transaction_count; known_record_offset = last_offset; input++; goto write
    fi
  }
done:
  skip
}
