/* The audit of one output partition: no audit passes while a committed result is lost, and nothing else halts the task.
 *
 * Abstractions:
 * - One task, whose owners run in turn (protocol.pml). Every transaction commits in the changelog (tear.pml), and the
 *   changelog is intact (receipt.pml). Transaction n has one record, and producer n % 2.
 * - An election keeps the log or truncates it anywhere. Another producer can refill the offsets.
 * - Reading the offsets within one leader epoch is one step, and so is a search of the batches.
 */
#define MAX_TRANSACTIONS 3
#define MAX_ELECTIONS 2
#define MAX_OFFSETS 6
#define MAX_FOREIGN_RECORDS 1
#define MARKER 8
#define FOREIGN 7
#define UNKNOWN 9

byte entry[MAX_OFFSETS];  /* A transaction's number, that number + MARKER, or FOREIGN. */
byte log_end, epoch, foreign_count;
byte epoch_end[MAX_ELECTIONS + 1];
byte begun_count, confirmed_count;
byte pending_markers;  /* A bit for each transaction, as are the following sets. */
byte lost_entries;
byte flight_epoch, flight_end;

/* The checkpoint. */
byte anchor_epoch, anchor_end, audited_count;

/* The owner's memory: for each leader epoch, the end offset and the number of its last unaudited transaction. */
byte write_end[MAX_ELECTIONS + 1], write_last[MAX_ELECTIONS + 1];

/* One round. */
byte round_step, round_count, state_epoch, state_stable, state_end, lost_at_state;
byte round_end[MAX_ELECTIONS + 1];
bool is_halted;

hidden byte cursor, records, markers, is_suspect, has_older_write;

inline read_log() {
  records = 0; markers = 0;
  for (cursor : 0 .. log_end - 1) {
    if
    :: entry[cursor] > MARKER -> markers = markers | (1 << (entry[cursor] - MARKER))
    :: entry[cursor] < FOREIGN -> records = records | (1 << entry[cursor])
    :: else
    fi
  }
}

#define ROUND_SET ((2 << round_count) - 2)

inline end_round() {
  round_step = 0; round_count = 0; state_epoch = 0; state_stable = 0; state_end = 0; lost_at_state = 0;
  for (cursor : 0 .. MAX_ELECTIONS) { round_end[cursor] = 0 }
}

inline advance_anchor(marker_end) {
  assert((lost_at_state & ROUND_SET) == 0);  /* No audit passes after a loss. */
  anchor_epoch = state_epoch;
  if :: round_count > audited_count || marker_end < anchor_end -> anchor_end = marker_end :: else fi;
  audited_count = round_count;
  for (cursor : 0 .. MAX_ELECTIONS) {
    if :: write_last[cursor] <= round_count -> write_last[cursor] = 0; write_end[cursor] = 0 :: else fi
  }
}

active proctype run_task() {
  do
  :: d_step {  /* Append. A producer begins only after its previous marker. */
       !is_halted && begun_count == confirmed_count && begun_count < MAX_TRANSACTIONS && log_end < MAX_OFFSETS &&
       (begun_count == 0 || !(pending_markers & (1 << (begun_count - 1)))) ->
       begun_count++; entry[log_end] = begun_count; log_end++; flight_epoch = epoch; flight_end = log_end
     }
  :: d_step { begun_count > confirmed_count && flight_epoch > 0 -> flight_epoch-- }  /* Stale metadata. */
  :: d_step {  /* Confirmation. */
       begun_count > confirmed_count ->
#ifdef EPOCH_AT_CONFIRMATION
       flight_epoch = epoch;
#endif
       confirmed_count++; pending_markers = pending_markers | (1 << confirmed_count);
       write_end[flight_epoch] = flight_end; write_last[flight_epoch] = confirmed_count; flight_epoch = 0; flight_end = 0
     }
#define WRITE_MARKER(number) \
  :: d_step { (pending_markers & (1 << number)) && log_end < MAX_OFFSETS -> \
       pending_markers = pending_markers & ~(1 << number); entry[log_end] = number + MARKER; log_end++ }
  WRITE_MARKER(1)
  WRITE_MARKER(2)
  WRITE_MARKER(3)
  :: atomic {  /* Election. */
       epoch < MAX_ELECTIONS ->
       do
       :: log_end > 0 -> log_end--; lost_entries = lost_entries | (1 << (entry[log_end] % MARKER)); entry[log_end] = 0
       :: break
       od;
       d_step {
         for (cursor : 0 .. epoch) { if :: cursor == epoch || epoch_end[cursor] > log_end -> epoch_end[cursor] = log_end :: else fi }
         epoch++
       }
     }
  :: d_step { foreign_count < MAX_FOREIGN_RECORDS && log_end < MAX_OFFSETS -> foreign_count++; entry[log_end] = FOREIGN; log_end++ }
  :: d_step {  /* A new owner knows only the checkpoint and the changelog. */
       !is_halted && begun_count == confirmed_count ->
       end_round();
       for (cursor : 0 .. MAX_ELECTIONS) { write_last[cursor] = 0; write_end[cursor] = 0 }
#ifdef INHERIT_CURRENT_EPOCH
       cursor = epoch;
#else
       cursor = anchor_epoch;
#endif
#ifndef FORGET_INHERITED_WRITES
       if
       :: confirmed_count > audited_count ->
          write_last[cursor] = confirmed_count; write_end[cursor] = (cursor == epoch && log_end > 0 -> log_end : UNKNOWN)
       :: else
       fi;
#endif
       skip
     }
  :: d_step {  /* A round takes the transactions so far. */
       !is_halted && round_step == 0 ->
       for (cursor : 0 .. MAX_ELECTIONS) { round_end[cursor] = write_end[cursor] }
       round_step = 1; round_count = confirmed_count
     }
  :: d_step {  /* It reads the leader epoch, the last stable offset and the high watermark. */
       round_step == 1 ->
       read_log();
       state_stable = 0;
       do
       :: state_stable < log_end && (entry[state_stable] >= FOREIGN || (markers & (1 << entry[state_stable]))) -> state_stable++
       :: else -> break
       od;
       round_step = 2; state_epoch = epoch; state_end = log_end; lost_at_state = lost_entries
     }
  :: d_step {
       round_step == 2 ->
       is_suspect = false;
#ifndef TRUST_AUDITED_RESULTS
       is_suspect = anchor_epoch < state_epoch && epoch_end[anchor_epoch] < anchor_end;
#endif
       for (cursor : 0 .. MAX_ELECTIONS) {
#ifndef TRUST_OFFSETS
         is_suspect = is_suspect || (round_end[cursor] > 0 && cursor != state_epoch);
#endif
#ifndef IGNORE_PENDING_MARKERS
         is_suspect = is_suspect || round_end[cursor] > state_stable;
#endif
       }
       /* The next owner takes the checkpoint's epoch for that of the later transactions too. */
       has_older_write = begun_count > confirmed_count && flight_epoch < state_epoch;
       for (cursor : 0 .. state_epoch - 1) { has_older_write = has_older_write || write_last[cursor] > round_count }
#ifdef IGNORE_LATER_WRITES
       has_older_write = false;
#endif
       read_log();
       if
       :: has_older_write
       :: !is_suspect ->
#ifdef ANCHOR_BELOW_MARKERS
          state_end = (round_count > audited_count -> round_end[state_epoch] : state_end);
#endif
          advance_anchor(state_end)
#ifdef TRUST_MARKER_ALONE
       :: is_suspect && (markers & ROUND_SET) == ROUND_SET && epoch == state_epoch -> advance_anchor(log_end)
#endif
       :: is_suspect && (records & markers & ROUND_SET) == ROUND_SET && epoch == state_epoch -> advance_anchor(log_end)
       /* A halt, or the repair of a marker. */
       :: is_suspect && (records & (markers | pending_markers) & ROUND_SET) != ROUND_SET ->
          assert(lost_entries & ROUND_SET);  /* Only a loss has this effect. */
#ifdef REACH_END
          assert(!(audited_count == MAX_TRANSACTIONS && anchor_epoch == 1));
#endif
          is_halted = true
       :: else
       fi;
       end_round();
       skip
     }
  od
}
