/* Acquisition of one task while elections of the control topic's leader lose its tail.
 * Checks that the changelog does not fork, and that no released session is fenced without an election.
 *
 * Abstractions:
 * - A commit, a fence, and the read-back of a claim with its fences are one step each. protocol.pml has their parts.
 *   A commit takes effect at the offset of its first record, which also ends the range of its gap check.
 * - The changelog is its commit count, its last commit, and the barriers after that commit.
 * - A session whose claim is lost is paused: it never notices the loss, and reads no record of a later leader epoch.
 *
 * UNNAMED_SESSIONS adds rotations, lost barriers and the gap check. Without it, the fences alone must prevent a fork.
 * LOST_FENCES also lets a coordinator lose a fence. Another session's commit then leaves a gap of at least three offsets: the
 * marker of the owner's last commit, a barrier and that commit. Every commit checks such a gap.
 * LOST_COMMITS then lets the changelog lose that commit. Its results stay in an output to which no other task writes.
 * OLDER_RELEASE makes session 0 one that checks no gap, and that exists before the feature level rises to 3.
 */
#define SESSION_COUNT 3
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 2
#endif
#define MAX_COMMITS 3
#define BIT(n) (1 << (n))

/* Phase. */
#define STANDBY 0
#define CLAIMED 1
#define EXCLUSIVE 2
#define AWAITING_BARRIER 3
#define FENCING 4
#define RUNNING 5
#define RELEASED 6

/* Kafka state. An offset is 0 for a record that the control topic does not have. */
byte control_end, control_epoch, claim_offset[SESSION_COUNT], tombstone_offset[SESSION_COUNT];
byte commit_count, fenced_sessions;
byte written_epochs[SESSION_COUNT];  /* The bit set of the epochs in the last commit and the barriers after it. */
byte overtaken_sessions;  /* The bit set of those whose last record precedes another session's commit. */
byte lost_barriers;  /* The bit set of those whose latest barrier is lost. Other records can refill its offsets. */

byte hidden_overtakes;  /* The bit set of the overtaken sessions for which the changelog has lost the other's commits. */

/* Worker state. */
byte phase[SESSION_COUNT], confirmed_epoch[SESSION_COUNT], applied_count[SESSION_COUNT];
byte pending_fences[SESSION_COUNT], completed_fences[SESSION_COUNT];
byte checking_sessions;  /* The bit set of those without a commit since their barrier or rotation. */

hidden byte k;

inline write_commit(s) {
  assert(applied_count[s] == commit_count);  /* No fork. */
  commit_count++; applied_count[s] = commit_count;
#ifdef UNNAMED_SESSIONS
  overtaken_sessions = 255 - BIT(s); checking_sessions = checking_sessions & ~BIT(s);
#endif
  for (k : 0 .. SESSION_COUNT - 1) { written_epochs[k] = 0 }
#ifndef IGNORE_LAST_COMMIT
  written_epochs[s] = BIT(confirmed_epoch[s]);
#endif
#ifdef REACH_END
  assert(commit_count < MAX_COMMITS || completed_fences[s] != (BIT(0) | BIT(1)));
#endif
  skip
}

#if defined(IGNORE_LATER_EPOCHS)
#define SUSPECT_EPOCHS(s) (BIT(confirmed_epoch[s]) - 1)
#elif defined(FENCE_WITHOUT_ELECTION)
#define SUSPECT_EPOCHS(s) 255
#else
#define SUSPECT_EPOCHS(s) (255 - BIT(confirmed_epoch[s]))
#endif

#ifdef CONFIRM_LOST_CLAIM
#define FINDS_CLAIM(s) true
#else
#define FINDS_CLAIM(s) (claim_offset[s] != 0)
#endif

/* A commit that refills the offsets up to a lost barrier leaves the gap empty. */
#if defined(LOST_COMMITS)
#ifdef NO_OUTPUT_GAP_CHECK
#define FINDS_RESULTS(s) 0
#else
#define FINDS_RESULTS(s) (hidden_overtakes & BIT(s))
#endif
#define FINDS_CONFLICT(s) ((((overtaken_sessions & ~hidden_overtakes) | (checking_sessions & lost_barriers)) & BIT(s)) || FINDS_RESULTS(s))
#elif defined(LOST_FENCES) && !defined(NO_CHECK_OF_LONG_GAP)
#define FINDS_CONFLICT(s) ((overtaken_sessions | (checking_sessions & lost_barriers)) & BIT(s))
#elif defined(NO_BARRIER_READ_BACK)
#define FINDS_CONFLICT(s) (checking_sessions & overtaken_sessions & ~lost_barriers & BIT(s))
#else
#define FINDS_CONFLICT(s) (checking_sessions & (overtaken_sessions | lost_barriers) & BIT(s))
#endif

#ifdef OLDER_RELEASE
#define FAILS_GAP_CHECK(s) (s != 0 && FINDS_CONFLICT(s))
#else
#define FAILS_GAP_CHECK(s) FINDS_CONFLICT(s)
#endif

inline fence_writer(s, target) {
  d_step { phase[s] == FENCING && (pending_fences[s] & BIT(target)) ->
    assert(control_epoch > 0);
    fenced_sessions = fenced_sessions | BIT(target);
    completed_fences[s] = completed_fences[s] | BIT(target);
    pending_fences[s] = pending_fences[s] - BIT(target) }
}

active [SESSION_COUNT] proctype run_session() {
  do
  :: d_step { phase[_pid] == STANDBY && (_pid == 0 || phase[_pid - 1] != STANDBY) ->
#if defined(OLDER_RELEASE) && !defined(NO_UPGRADE_FENCE)
       fenced_sessions = fenced_sessions | (_pid > 0 -> BIT(0) : 0);
#endif
       control_end++; claim_offset[_pid] = control_end; phase[_pid] = CLAIMED }
  :: d_step { phase[_pid] == CLAIMED && claim_offset[_pid] != 0 ->
       for (k : 0 .. SESSION_COUNT - 1) {
         if
         :: claim_offset[k] != 0 && claim_offset[k] < claim_offset[_pid] && tombstone_offset[k] == 0 ->
            fenced_sessions = fenced_sessions | BIT(k)
         :: else
         fi
       }
       confirmed_epoch[_pid] = control_epoch; phase[_pid] = EXCLUSIVE }
  :: d_step { phase[_pid] == EXCLUSIVE ->
#ifndef IGNORE_BARRIERS
       written_epochs[_pid] = written_epochs[_pid] | BIT(confirmed_epoch[_pid]);
#endif
#if defined(UNNAMED_SESSIONS) && !defined(NO_GAP_CHECK_AFTER_BARRIER)
       checking_sessions = checking_sessions | BIT(_pid);
#endif
       overtaken_sessions = overtaken_sessions & ~BIT(_pid); lost_barriers = lost_barriers & ~BIT(_pid);
       hidden_overtakes = hidden_overtakes & ~BIT(_pid);
       phase[_pid] = AWAITING_BARRIER }
  /* The reader can be past its barrier. */
  :: d_step { phase[_pid] == AWAITING_BARRIER ->
       for (k : 0 .. SESSION_COUNT - 1) {
         if
         :: k != _pid && (written_epochs[k] & SUSPECT_EPOCHS(_pid)) && !(completed_fences[_pid] & BIT(k)) ->
            pending_fences[_pid] = pending_fences[_pid] | BIT(k)
         :: else
         fi
       }
       applied_count[_pid] = commit_count; phase[_pid] = (pending_fences[_pid] == 0 -> RUNNING : FENCING) }
  :: fence_writer(_pid, 0)
  :: fence_writer(_pid, 1)
  :: fence_writer(_pid, 2)
  :: d_step { phase[_pid] == FENCING && pending_fences[_pid] == 0 ->
#if defined(NO_SECOND_BARRIER)
       phase[_pid] = RUNNING
#elif defined(NO_SECOND_CHECK)
       applied_count[_pid] = commit_count; phase[_pid] = RUNNING
#else
       phase[_pid] = EXCLUSIVE
#endif
     }
  /* The session reads a record of the current epoch, and still finds its claim. */
  :: d_step { (phase[_pid] == EXCLUSIVE || phase[_pid] == RUNNING) && FINDS_CLAIM(_pid) ->
       confirmed_epoch[_pid] = control_epoch }
  :: d_step { phase[_pid] == RUNNING && !(fenced_sessions & BIT(_pid)) && commit_count < MAX_COMMITS &&
       !FAILS_GAP_CHECK(_pid) -> write_commit(_pid) }
#ifdef LOST_FENCES
  :: d_step { fenced_sessions & BIT(_pid) -> fenced_sessions = fenced_sessions - BIT(_pid) }
#endif
#ifdef LOST_COMMITS
  :: d_step { phase[_pid] == RUNNING && (overtaken_sessions & BIT(_pid)) -> hidden_overtakes = hidden_overtakes | BIT(_pid) }
#endif
#ifdef UNNAMED_SESSIONS
  /* The changelog loses the session's barriers, or they name no session. */
  :: d_step { phase[_pid] == AWAITING_BARRIER -> written_epochs[_pid] = 0 }
  /* The changelog loses a barrier that the session has passed. */
  :: d_step { phase[_pid] == RUNNING && (checking_sessions & ~overtaken_sessions & BIT(_pid)) ->
       written_epochs[_pid] = 0; lost_barriers = lost_barriers | BIT(_pid) }
  /* The session's ID changes, so the changelog no longer names it. */
  :: d_step { phase[_pid] == RUNNING ->
#ifndef NO_GAP_CHECK_AFTER_ROTATION
       checking_sessions = checking_sessions | BIT(_pid);
#endif
       written_epochs[_pid] = 0 }
#endif
  :: d_step { phase[_pid] != STANDBY && phase[_pid] != RELEASED ->
       control_end++; tombstone_offset[_pid] = control_end; phase[_pid] = RELEASED;
#ifdef UNNAMED_SESSIONS
       checking_sessions = checking_sessions & ~BIT(_pid); overtaken_sessions = overtaken_sessions | BIT(_pid);
       lost_barriers = lost_barriers & ~BIT(_pid);
#endif
       confirmed_epoch[_pid] = 0; applied_count[_pid] = 0; pending_fences[_pid] = 0; completed_fences[_pid] = 0 }
  od
}

active proctype elect_leaders() {
  do
  :: atomic { control_epoch < MAX_ELECTIONS ->
       control_epoch++;
       do
       :: d_step { control_end > 0 ->
            for (k : 0 .. SESSION_COUNT - 1) {
              if
              :: claim_offset[k] == control_end -> claim_offset[k] = 0
              :: tombstone_offset[k] == control_end -> tombstone_offset[k] = 0
              :: else
              fi
            }
            control_end-- }
       :: break
       od }
  od
}
