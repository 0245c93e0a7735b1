/* A commit without a transaction coordinator: an owner appends a commit record that holds its outputs, then publishes them.
 *
 * Abstractions:
 * - One task. Commit n processes input n and has output n, whose sequence is n.
 * - An append is atomic and durable, and an end offset is current.
 * - An owner can stop before any step for any time, which covers crashes, pauses and delayed requests.
 * - Only the brokers' clock exists. An owner picks any timestamp that is not ahead of it.
 */
#ifndef OWNER_COUNT
#define OWNER_COUNT 3
#endif
#define MAX_COMMITS 3
#define MAX_TIME 5
#define MAX_AGE 1     /* message.timestamp.before.max.ms */
#ifndef EXPIRATION
#define EXPIRATION 3  /* producer.id.expiration.ms */
#endif

#ifdef PRIVATE_IDS
#define ID _pid
#else
#define ID 0
#endif
#ifdef EPOCHS
#define EPOCH claim
#else
#define EPOCH 1
#endif
#ifdef NO_CLAIM_CHECK
#define IS_VALID_COMMIT true
#else
/* Otherwise readers ignore the record, and its offset stops the owner. */
#define IS_VALID_COMMIT (claim == last_claim)
#endif
#ifdef AGE_LIMIT
#define IS_TOO_OLD (broker_time - timestamp > MAX_AGE)
#else
#define IS_TOO_OLD false
#endif

byte broker_time;
/* The commit partition. */
byte last_claim, committed_count;
/* The output partition. An epoch of 0 stands for no producer state. */
byte last_epoch[OWNER_COUNT], last_sequence[OWNER_COUNT], last_timestamp[OWNER_COUNT];
byte published_count;

inline choose_timestamp() {
  timestamp = 0;
  do :: timestamp < broker_time -> timestamp++ :: break od
}

inline clear_producer_state() {
  last_epoch[0] = 0; last_sequence[0] = 0; last_timestamp[0] = 0
}

/* The leader's checks of a batch that is idempotent but not transactional. */
inline publish_output() {
#ifdef RECHECK_CLAIM
  claim == last_claim;
#endif
  atomic {
    !IS_TOO_OLD && EPOCH >= last_epoch[ID];  /* A refused owner stops. */
    if
    :: EPOCH == last_epoch[ID] && position <= last_sequence[ID]  /* The broker drops a duplicate. */
    :: else ->
       last_epoch[ID] = EPOCH; last_sequence[ID] = position; last_timestamp[ID] = timestamp;
       if
#ifdef READER_DEDUPLICATES
       :: position <= published_count
#endif
       :: else ->
          assert(position <= committed_count);  /* Readers see only committed outputs, */
          assert(position == published_count + 1);  /* once each and in order. */
          published_count++
       fi
    fi
  }
}

active [OWNER_COUNT] proctype run_owner() {
  byte claim, position, timestamp;
  /* The records before a claim never change, so reading them is part of this step. */
  atomic { choose_timestamp(); last_claim++; claim = last_claim; position = committed_count }
#ifndef NO_REPUBLICATION
  if
  :: published_count < position -> publish_output()
  :: else
  fi;
#endif
  do
  :: atomic {
       position < MAX_COMMITS && IS_VALID_COMMIT;
       assert(claim == last_claim);  /* No replaced owner commits. */
       assert(position == committed_count);  /* It ran on the last commit. */
       choose_timestamp(); position++; committed_count++
     }
     publish_output();
#ifdef REACH_END
     assert(claim < OWNER_COUNT || published_count < MAX_COMMITS)
#endif
  od
}

active proctype run_broker() {
  do
  :: d_step { broker_time < MAX_TIME -> broker_time++ }
#ifdef EXPIRY
  :: d_step { broker_time - last_timestamp[0] >= EXPIRATION -> clear_producer_state() }
#endif
#ifdef CLOCK_STEPS_BACK
  :: d_step { broker_time > 0 -> broker_time-- }
#endif
#ifdef DELETION
  /* The producer's records are deleted, and a replica that was created afterwards becomes the leader. */
  :: d_step { clear_producer_state() }
#endif
  od
}
