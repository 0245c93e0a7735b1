/* The audit after a coordinator has lost the decision of a confirmed commit: no round passes a transaction that a partition
 * aborts, and nothing else halts the task.
 *
 * Abstractions:
 * - One task, with a changelog (partition 0) and an output, which lose no records (audit.pml). Transaction n has
 *   producer n % 2. Its owners run in turn, and end only with confirmed transactions (tear.pml).
 * - Both producers have one coordinator. An election can lose each decision, and the transaction then aborts.
 * - The first marker in a partition decides the records there. A search waits for it.
 */
#define MAX_TRANSACTIONS 3
#define MAX_ELECTIONS 2
#define ALL_PARTITIONS 3
#define CHANGELOG 1
#define OUTPUT 2

typedef Transaction {
  byte begin_epoch;   /* In the output index. */
  byte marker_epoch;  /* Of the changelog's marker. */
  byte committed;     /* A bit for each partition. */
  byte aborted;
  bool is_lost
}

Transaction transactions[MAX_TRANSACTIONS];
byte begun_count, confirmed_count, epoch;
bool is_checked;  /* The producer has confirmed the last transaction, and the task has not noticed yet. */

/* The checkpoint, which the owner also holds in memory. */
byte audited_count, audited_epoch;

/* The owner's latest election count, and its value when the last transaction began. */
byte known_epoch, epoch_at_seal;

/* One round. */
byte round_step, round_count, next_epoch, read_epoch;
bool is_stable, is_halted;

hidden byte cursor, has_abort, has_pending, is_passed, intact_epoch[2];

#define IS_MARKED(index) ((transactions[index].committed | transactions[index].aborted) == ALL_PARTITIONS)

inline end_round() { round_step = 0; round_count = 0; next_epoch = 0; read_epoch = 0; is_stable = false }

inline search_markers() {
  has_abort = false; has_pending = false; intact_epoch[0] = 255; intact_epoch[1] = 255;
  cursor = round_count;
  do
  :: cursor == audited_count -> break
  :: else ->
     cursor--;
#ifndef IGNORE_CHANGELOG
     has_abort = has_abort || (transactions[cursor].aborted & CHANGELOG);
#endif
     has_pending = has_pending || !((transactions[cursor].committed | transactions[cursor].aborted) & CHANGELOG);
     if
#if defined(LAST_TRANSACTION_ONLY)
     :: cursor + 1 < round_count
#elif defined(LAST_OF_EACH_PRODUCER)
     :: intact_epoch[cursor % 2] != 255
#else
     :: intact_epoch[cursor % 2] == transactions[cursor].begin_epoch
#endif
     :: else ->
        has_abort = has_abort || (transactions[cursor].aborted & OUTPUT);
        has_pending = has_pending || !IS_MARKED(cursor);
        intact_epoch[cursor % 2] = transactions[cursor].marker_epoch
     fi
  od
}

active proctype run_task() {
  do
  :: d_step {  /* A producer begins once its coordinator has completed the previous transaction, also by an abort. */
       !is_halted && begun_count == confirmed_count && begun_count < MAX_TRANSACTIONS &&
       (begun_count < 2 || IS_MARKED(begun_count - 2)) ->
       transactions[begun_count].begin_epoch = epoch; begun_count++; epoch_at_seal = known_epoch
     }
  :: d_step {  /* After an election, only the markers confirm a commit. */
       begun_count > confirmed_count && !is_checked &&
       (transactions[confirmed_count].begin_epoch == epoch || transactions[confirmed_count].committed == ALL_PARTITIONS) ->
       is_checked = true
     }
  :: d_step { is_checked -> is_checked = false; confirmed_count++; epoch_at_seal = 0 }
#define WRITE_MARKER(index, partition) \
  :: d_step { index < begun_count && !((transactions[index].committed | transactions[index].aborted) & partition) -> \
       if \
       :: transactions[index].is_lost -> transactions[index].aborted = transactions[index].aborted | partition \
       :: else -> transactions[index].committed = transactions[index].committed | partition \
       fi; \
       if :: partition == CHANGELOG -> transactions[index].marker_epoch = epoch :: else fi }
#define WRITE_MARKERS(index) WRITE_MARKER(index, CHANGELOG) WRITE_MARKER(index, OUTPUT)
  WRITE_MARKERS(0)
  WRITE_MARKERS(1)
  WRITE_MARKERS(2)
  :: atomic {  /* Election. */
       epoch < MAX_ELECTIONS -> epoch++;
       if :: begun_count > 0 && !IS_MARKED(begun_count - 1) -> transactions[begun_count - 1].is_lost = true :: skip fi;
       if :: begun_count > 1 && !IS_MARKED(begun_count - 2) -> transactions[begun_count - 2].is_lost = true :: skip fi
     }
  :: d_step { known_epoch < epoch -> known_epoch = epoch }  /* The lookup of another task. */
  :: d_step {  /* A new owner. */
       !is_halted && begun_count == confirmed_count -> end_round();
#ifdef INHERIT_CURRENT_COUNT
       audited_epoch = known_epoch
#else
       if :: audited_count == confirmed_count -> audited_epoch = known_epoch :: else fi
#endif
     }
  :: d_step {  /* A round takes the confirmed transactions. */
       !is_halted && round_step == 0 -> round_step = 1; round_count = confirmed_count;
#ifdef COUNT_BEFORE_OFFSETS
       read_epoch = epoch;
#endif
#ifdef IGNORE_TRANSACTION_IN_FLIGHT
       next_epoch = known_epoch
#else
       next_epoch = (begun_count > confirmed_count -> epoch_at_seal : known_epoch)
#endif
     }
  :: d_step {  /* It reads the last stable offsets. */
       round_step == 1 -> round_step = 2; is_stable = true;
       for (cursor : 0 .. round_count - 1) { is_stable = is_stable && IS_MARKED(cursor) }
#ifdef IGNORE_PENDING_MARKERS
       is_stable = true;
#endif
       skip
     }
  :: d_step {  /* It counts the elections, and reads the markers unless the offsets suffice. */
       round_step == 2 ->
#ifndef COUNT_BEFORE_OFFSETS
       read_epoch = epoch;
#endif
#ifdef TRUST_STABLE_OFFSETS
       read_epoch = audited_epoch;
#endif
       is_passed = is_stable && read_epoch == audited_epoch;
       if
       :: !is_passed -> search_markers(); is_halted = has_abort; is_passed = !has_abort && !has_pending
       :: else
       fi;
       if
       :: is_passed ->
          for (cursor : 0 .. round_count - 1) { assert(transactions[cursor].committed == ALL_PARTITIONS) }
          audited_count = round_count;
#ifdef COUNT_AT_ROUND_END
          next_epoch = read_epoch;
#endif
          audited_epoch = next_epoch
       :: else
       fi;
#ifdef REACH_END
       assert(!(is_halted && audited_count == 1 && audited_epoch == 1 && round_count == MAX_TRANSACTIONS));
#endif
       known_epoch = epoch; end_round()
     }
  od
}
