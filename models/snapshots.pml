/* The snapshots of one task: counting, truncation of the changelog, and deletion of objects.
 * Each attempt uploads one object, which has the attempt's bit, and can reuse earlier ones. A fenced owner commits
 * nothing, but continues every request to the object store, and DeleteRecords, for any time.
 * Checks that no object of a counted snapshot is deleted, that a confirmed snapshot was committed and audited, and that
 * the changelog is truncated only behind two intact snapshots.
 */
#ifndef MAX_ATTEMPTS
#define MAX_ATTEMPTS 5
#endif
#define BIT(attempt) (1 << (attempt))
#define IS_INTACT(attempt) ((attempt) != 0 && (uses[attempt] & ~(stored & ~damaged)) == 0)
#define IS_LISTED(attempt) ((attempt) != 0 && (uses[attempt] & ~stored) == 0)
#ifdef NO_CHECK_BEFORE_TRUNCATION
#define ARE_CHECKED true
#else
#define ARE_CHECKED (IS_LISTED(own_latest) && IS_LISTED(own_older))
#endif
/* The truncation delay counts from the later snapshot, which follows the commit that names the older one. */
#ifdef DELAY_FROM_OWN_POSITION
#define DELAYED_POSITION position[own_older]
#else
#define DELAYED_POSITION position[own_latest]
#endif
#define IS_AGED (current_owner == id || DELAYED_POSITION <= kept_end)
#define ASSUME_AGED aged_end = (current_owner == 0 && DELAYED_POSITION > aged_end -> DELAYED_POSITION : aged_end)

/* By attempt. 0 is no attempt. `earlier` is the manifest's list of retained snapshots, and `base` the last of them. */
byte number[MAX_ATTEMPTS + 1], position[MAX_ATTEMPTS + 1], uses[MAX_ATTEMPTS + 1], earlier[MAX_ATTEMPTS + 1];
byte base[MAX_ATTEMPTS + 1];
/* Objects with a lower number are of unknown use, and are kept until the snapshot with this number is retired. */
byte floor[MAX_ATTEMPTS + 1];
/* The catalog of each commit. */
byte latest[MAX_ATTEMPTS + 1], older[MAX_ATTEMPTS + 1];
/* Assumption: no tail is lost below `aged_end`, which trails by the truncation delay. `kept_end` survived the failover. */
byte aged_end, kept_end;
byte log_end, log_start, attempt_count, current_owner, pending_offset[2];
/* Sets of attempts. `counted` has those whose commit followed the last loss of a tail. */
byte stored, damaged, deleted, confirmed, committed, counted;
bool has_fault, has_lost_tail;
hidden byte a, needed, highest, intact_count;

proctype run_owner(byte id) {
  byte own, own_latest, own_older, reusable, garbage;
  bool is_uploaded, is_audited;
  atomic { current_owner == id -> own_latest = latest[log_end]; own_older = older[log_end] }
  do
  /* Pin a checkpoint, list the objects, and write the manifest's content. */
  :: atomic { d_step { attempt_count < MAX_ATTEMPTS && (current_owner == id || attempt_count == MAX_ATTEMPTS - 1) ->
       attempt_count++; own = attempt_count; position[own] = log_end;
       highest = number[own_latest]; base[own] = own_latest;
       for (a : 1 .. MAX_ATTEMPTS) {
#ifndef NUMBER_FROM_CATALOG
         if :: (stored & BIT(a)) && number[a] > highest -> highest = number[a] :: else fi;
#endif
#ifndef IGNORE_LOST_CONFIRMATION
         if :: (confirmed & BIT(a)) && number[a] > number[own_latest] -> base[own] = 0 :: else fi
#endif
       }
       number[own] = highest + 1;
       floor[own] = (base[own] == 0 && confirmed != 0 -> number[own] : floor[base[own]]);
       reusable = (base[own] == 0 -> 0 : uses[own_latest] | uses[own_older]);
#ifdef REUSE_ANY_RETAINED
       for (a : 1 .. MAX_ATTEMPTS) { if :: earlier[base[own]] & BIT(a) -> reusable = reusable | uses[a] :: else fi }
#endif
#ifdef REUSE_ANY_STORED
       reusable = stored;
#endif
       reusable = reusable & stored }
       /* The lowest bit is the oldest object. */
       if :: uses[own] = BIT(own) :: reusable != 0 -> uses[own] = BIT(own) | (reusable & -reusable) fi;
       reusable = 0;
       if
       :: base[own] == 0
       :: base[own] != 0 -> earlier[own] = earlier[base[own]] | BIT(base[own])
#ifdef RETIRE_NAMED_SNAPSHOT
       :: base[own] != 0 -> earlier[own] = BIT(base[own])
#else
       :: base[own] != 0 -> earlier[own] = (BIT(base[own]) | BIT(base[base[own]])) & ~1;
          floor[own] = (number[base[base[own]]] > floor[own] -> 0 : floor[own])
#endif
       fi }
     /* Upload, and read back. */
     atomic {
       stored = stored | BIT(own);
       if :: is_audited = true :: skip fi;
       if :: !has_fault -> has_fault = true; damaged = damaged | BIT(own) :: skip fi;
#ifdef NO_READ_BACK
       is_uploaded = true
#else
       is_uploaded = !(damaged & BIT(own))
#endif
     }
#ifdef CONFIRM_BEFORE_COMMIT
     confirmed = confirmed | BIT(own);
     assert(committed & BIT(own));
#endif
     if
#ifdef NO_AUDIT_WAIT
     :: d_step { is_uploaded && current_owner == id ->
#else
     :: d_step { is_uploaded && current_owner == id && is_audited ->
#endif
          own_older = (IS_LISTED(base[own]) -> base[own] : 0); own_latest = own;
          log_end++; latest[log_end] = own_latest; older[log_end] = own_older;
          committed = committed | BIT(own); counted = counted | BIT(own);
          assert((uses[own] & deleted) == 0) }
#ifdef DELETE_BEFORE_COMMIT
     :: is_uploaded && current_owner != id
#endif
     :: !is_uploaded || !is_audited || current_owner != id -> goto next_round
     fi;
     /* Confirm, and list the garbage. */
     d_step {
#ifndef DELETE_BEFORE_COMMIT
       confirmed = confirmed | BIT(own);
       assert(is_audited);
#endif
       needed = uses[own];
       for (a : 1 .. MAX_ATTEMPTS) { if :: earlier[own] & BIT(a) -> needed = needed | uses[a] :: else fi }
       for (a : 1 .. MAX_ATTEMPTS) {
         if
#ifdef DELETE_HIGHER_NUMBERS
         :: (stored & ~needed & BIT(a)) && number[a] >= floor[own] -> garbage = garbage | BIT(a)
#else
         :: (stored & ~needed & BIT(a)) && number[a] >= floor[own] && number[a] <= number[own] -> garbage = garbage | BIT(a)
#endif
         :: else
         fi } }
     d_step {
       stored = stored & ~garbage; deleted = deleted | garbage;
       assert(!(counted & BIT(latest[log_end])) || ((uses[latest[log_end]] | uses[older[log_end]]) & garbage) == 0);
       garbage = 0 }
next_round:
     atomic { own = 0; is_uploaded = false; is_audited = false }
  /* Check the snapshots, and truncate. */
#ifdef TRUNCATE_BEHIND_ONE
  :: d_step { IS_AGED && IS_LISTED(own_latest) && position[own_latest] > log_start ->
       pending_offset[id] = position[own_latest]; ASSUME_AGED }
#else
  :: d_step { IS_AGED && ARE_CHECKED && position[own_older] > log_start ->
       pending_offset[id] = position[own_older]; ASSUME_AGED }
#endif
     d_step {
       log_start = (pending_offset[id] > log_start -> pending_offset[id] : log_start);
       intact_count = 0;
       for (a : 1 .. MAX_ATTEMPTS) {
         if :: (committed & BIT(a)) && IS_INTACT(a) && position[a] >= pending_offset[id] -> intact_count++ :: else fi }
       assert(intact_count >= 2 && position[latest[log_end]] >= log_start);
#ifdef REACH_END
       assert(deleted == 0 || id == 0 || !has_lost_tail);
#endif
       pending_offset[id] = 0 }
  od
}

init {
  atomic { run run_owner(0); run run_owner(1) }
  do
  /* A failover, which can follow the loss of the changelog's tail. */
  :: atomic { current_owner == 0 ->
       current_owner = 1;
       do
       :: (!has_fault || has_lost_tail) && log_end > aged_end && log_end > log_start ->
          has_fault = true; has_lost_tail = true; counted = 0;
          latest[log_end] = 0; older[log_end] = 0; log_end--
       :: break
       od;
       kept_end = log_end; aged_end = 0 }
  /* The store loses an object of the latest snapshot. No check can help a truncation that is already requested. */
  :: atomic { !has_fault && log_end > 0 && pending_offset[0] == 0 && pending_offset[1] == 0 ->
       has_fault = true;
       stored = stored & ~(uses[latest[log_end]] & -uses[latest[log_end]]) }
  od
}
