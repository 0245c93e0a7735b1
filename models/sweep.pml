/* The sweep of a key-value store, with pipelined commits and failover. The commit count is unbounded.
 * Checks that the store, and a replay from the rebuild start, equal the application's committed writes.
 * A commit is sealed after its parent is applied; the sweep then reads through the sealed layer, in key order,
 * and its cursor is part of the commit.
 */
#define KEY_COUNT 3
#define UNCHANGED 0
#define ABSENT 1
#define OVERLAY(delta, base) ((delta) != UNCHANGED -> (delta) : (base))
#define IS_ABSENT(key) (OVERLAY(sealed_write[key], store[key]) == ABSENT)

/* Stages of a commit. */
#define IDLE 0
#define SEALING 1
#define COMMITTING 2

byte store[KEY_COUNT] = ABSENT, expected[KEY_COUNT] = ABSENT;
byte from_rebuild_start[KEY_COUNT] = ABSENT, from_sweep_start[KEY_COUNT] = ABSENT;
byte open_write[KEY_COUNT], sealed_write[KEY_COUNT], sealed_delta[KEY_COUNT];
byte cursor, committed_cursor, stage;
bool is_empty, uses_reverse_order;
hidden byte k, value;

inline write_key(key) {
  if
  :: open_write[key] = 2
  :: open_write[key] = 3
  :: open_write[key] = ABSENT
  fi
}

active proctype run_owner() {
  do
  :: write_key(0)
  :: write_key(1)
  :: open_write[2] = 2
  :: open_write[2] = ABSENT
  :: d_step { stage == IDLE ->
       for (k : 0 .. KEY_COUNT - 1) { sealed_write[k] = open_write[k]; sealed_delta[k] = open_write[k]; open_write[k] = UNCHANGED }
       cursor = committed_cursor; is_empty = IS_ABSENT(0) && IS_ABSENT(1) && IS_ABSENT(2); stage = SEALING }
  :: d_step { stage == SEALING && !is_empty && cursor < KEY_COUNT ->
       k = (uses_reverse_order -> KEY_COUNT - 1 - cursor : cursor);
#ifdef SWEEP_IGNORES_SEALED_LAYER
       value = store[k];
#else
       value = OVERLAY(sealed_write[k], store[k]);
#endif
       if :: value != ABSENT -> sealed_delta[k] = value :: else fi;
       cursor++ }
  :: d_step { stage == SEALING -> stage = COMMITTING }
  :: d_step { stage == COMMITTING ->
       for (k : 0 .. KEY_COUNT - 1) {
         expected[k] = OVERLAY(sealed_write[k], expected[k]);
         store[k] = OVERLAY(sealed_delta[k], store[k]);
         from_rebuild_start[k] = OVERLAY(sealed_delta[k], from_rebuild_start[k]);
         /* A sweep starts at the commit that sweeps its first key. An empty store needs no earlier commit. */
         from_sweep_start[k] = OVERLAY(sealed_delta[k], (committed_cursor == 0 || is_empty -> ABSENT : from_sweep_start[k]));
         if :: cursor == KEY_COUNT || is_empty -> from_rebuild_start[k] = from_sweep_start[k] :: else fi;
         sealed_delta[k] = UNCHANGED; sealed_write[k] = UNCHANGED;
         assert(store[k] == expected[k]);
         assert(from_rebuild_start[k] == expected[k])
       }
       committed_cursor = (is_empty -> 0 : cursor % KEY_COUNT); cursor = 0; is_empty = false; stage = IDLE }
  /* Failover: both uncommitted layers are lost, and the sweep resumes at the committed cursor. */
  :: d_step {
       for (k : 0 .. KEY_COUNT - 1) { open_write[k] = UNCHANGED; sealed_delta[k] = UNCHANGED; sealed_write[k] = UNCHANGED }
#ifdef SWEEP_USES_PHYSICAL_ORDER
       uses_reverse_order = !uses_reverse_order;
#endif
       cursor = 0; is_empty = false; stage = IDLE }
  od
}
