/* The registration of a transaction's partitions, on a transaction log with an unreplicated tail.
 * tear.pml relies on the result: every coordinator knows each partition that has records, and so writes its marker.
 *
 * Abstractions:
 * - One open transaction, which registers its partitions in any number of steps. A set of partitions is a bit mask.
 * - A coordinator's memory is the last acknowledged state. A newly elected one loads the whole log, and answers for
 *   a partition in its memory without a write.
 * - An election can lose any part of the unreplicated tail. Any request can fail, also after it has taken effect.
 */
#define MAX_ELECTIONS 4
#define ALL_PARTITIONS 7

byte log_partitions[4];
byte last_index, replicated_index, memory_index, leader_epoch;
byte written_partitions;

#define CONTAINS(index, partitions) ((log_partitions[index] & (partitions)) == (partitions))

inline replicate_log() {
  replicated_index = last_index; memory_index = last_index
}

inline request_registration() {
  atomic {
    request_epoch = leader_epoch;
    is_write = !CONTAINS(memory_index, requested);
    if
    :: !is_write
    :: is_write && memory_index == last_index ->
       last_index++; log_partitions[last_index] = log_partitions[memory_index] | requested
    :: else -> goto retry  /* CONCURRENT_TRANSACTIONS */
    fi
  }
  atomic {
    if
    :: !is_write
    :: is_write && request_epoch == leader_epoch -> replicate_log()
    :: may_be_appended = true; goto retry
    fi
  }
}

active proctype run_producer() {
  byte requested, request_epoch, described_epoch;
  bool is_write, may_be_appended;
select_partitions:
  atomic { select(requested : 1 .. ALL_PARTITIONS); requested = requested & ~written_partitions; may_be_appended = false }
  requested != 0;
retry:
  skip;
  request_registration();
#ifdef LEADER_REGISTERS_PARTITION
  /* The leader of one partition repeats the request itself, so the producer sees no failure. */
  may_be_appended = may_be_appended && requested != 1;
#endif
#ifdef CONFIRM_FIRST_REGISTRATION_ONLY
  may_be_appended = may_be_appended && written_partitions == 0;
#endif
#ifndef TRUST_REPEATED_REGISTRATION
  if
  :: may_be_appended ->
     described_epoch = leader_epoch;
#ifndef NO_SECOND_REQUEST
     request_registration();
#endif
#ifndef NO_PROBE
     atomic { replicate_log() }
#endif
#ifndef IGNORE_COORDINATOR_CHANGE
     if :: described_epoch != leader_epoch -> goto retry :: else fi
#endif
  :: else
  fi;
#endif
  written_partitions = written_partitions | requested;
  goto select_partitions
}

active proctype run_coordinator() {
  do
  :: d_step { replicate_log() }
  :: atomic { leader_epoch < MAX_ELECTIONS ->
       do
       :: last_index > replicated_index -> log_partitions[last_index] = 0; last_index--
       :: break
       od;
       memory_index = last_index; leader_epoch++ }
  /* A commit, a fence or a timeout can end the transaction at any time. */
  :: assert(CONTAINS(memory_index, written_partitions))
#ifdef REACH_END
  :: assert(written_partitions != ALL_PARTITIONS || last_index < 3 || leader_epoch < MAX_ELECTIONS)
#endif
  od
}
