/*
 * Progress of double_read.pml's reader on 2 keys under an ENDLESS stream of direct writes and of
 * transfers with either schedule, WRITER_COUNT at a time, while other readers take overlapping holds.
 *
 * The rule: a reader's first READ of a key starts a hold, and its reply or a timer ends it. The leader
 * does not PROPOSE a write of the key (stage, prepare, forward, plain write) until the holds that existed
 * at its ARRIVAL have ended. Earlier writes, outcomes and probes are not delayed. No write breaks a hold.
 * Asserts that a read takes at most 2 rounds plus one for each write that was unfinished on a key when
 * its hold started, and that a write waits for at most one hold of each reader.
 *
 * Run (FLAGS is empty for the full design, which must report "errors: 0"):
 *   spin $FLAGS -a read_progress.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -w26 -m5000000
 * Print a counterexample with: spin $FLAGS -t read_progress.pml
 *
 * FLAGS that must produce a counterexample:
 *   -DBUG_DIRECT_SKIPS_HOLD    a hold delays only the writes that take an intent;
 *                              the read exceeds even a limit of 20 rounds
 *   -DBUG_HOLD_DELAYS_EARLIER  a new hold also delays the writes that are already queued
 *   -DCHECK_REACHABILITY       asserts that no read succeeds after more than 3 rounds
 * Other FLAGS: -DWRITER_COUNT=n.
 *
 * Abstractions: READ and its probes are one step. Reader 1 only takes and releases holds.
 * Not modelled: elections and the timer. The timer must exceed the latency of the earlier writes.
 */
#include "mutants.h"
#ifndef WRITER_COUNT
#define WRITER_COUNT 2
#endif
#define BASE_ROUND_COUNT (2 + 18 * BUG_DIRECT_SKIPS_HOLD)
#define BOTH_KEYS 3
#define BIT(position) (1 << (position))
#define HAS(set, position) (((set) >> (position)) & 1)
#define AT(writer, key) ((writer) * 2 + (key))

/* States of a write on one key (0: absent or visible). The first two last from arrival to apply. */
mtype = { PREPARE, DIRECT, INTENT, DECIDED };

mtype write_state[2 * WRITER_COUNT];
byte blocker_set[2 * WRITER_COUNT];          /* the readers whose holds delay the proposal */
bool has_waited[2 * WRITER_COUNT];           /* a hold of reader 0 that delayed the write has ended */
byte holder_set[2];
bool has_current_version[2];                 /* of reader 0 */
byte remaining_round_count = BASE_ROUND_COUNT;
hidden byte writer_index;

#define FOR_EACH_WRITER for (writer_index : 0 .. WRITER_COUNT - 1)
#define SKIPS_HOLD(kind) (kind == DIRECT && BUG_DIRECT_SKIPS_HOLD)

inline receive_write(receiving_key, kind) {
  write_state[AT(self, receiving_key)] = kind;
  blocker_set[AT(self, receiving_key)] = (SKIPS_HOLD(kind) -> 0 : holder_set[receiving_key])
}

#define OWN_STATE write_state[AT(self, key)]
#define OTHER_STATE write_state[AT(self, 1 - key)]
proctype run_writer(byte self; byte key) {
  do
  :: d_step { OWN_STATE == 0 && OTHER_STATE != DECIDED && OTHER_STATE != DIRECT -> receive_write(key, PREPARE) }
  :: d_step { OWN_STATE == 0 && (OTHER_STATE == 0 || OTHER_STATE == INTENT) -> receive_write(key, DIRECT) }
  :: d_step { OWN_STATE == PREPARE && blocker_set[AT(self, key)] == 0 -> OWN_STATE = INTENT; has_waited[AT(self, key)] = false }
  :: d_step { OWN_STATE == DIRECT && blocker_set[AT(self, key)] == 0 ->
       printf("key %d applies a direct write\n", key);
       OWN_STATE = 0;
       OTHER_STATE = (OTHER_STATE == INTENT -> DECIDED : 0);
       has_waited[AT(self, key)] = false;
       has_current_version[key] = false }
  :: d_step { OWN_STATE == INTENT && (OTHER_STATE == 0 || OTHER_STATE == INTENT) ->
       OWN_STATE = DECIDED;
       OTHER_STATE = (OTHER_STATE == INTENT -> DECIDED : 0) }
  :: d_step { OWN_STATE == DECIDED -> OWN_STATE = 0; has_current_version[key] = false; printf("key %d stores a commit\n", key) }
  od
}

inline start_hold(reader, held_key) {
  holder_set[held_key] = holder_set[held_key] | BIT(reader);
  FOR_EACH_WRITER {
    remaining_round_count = remaining_round_count + (reader == 0 && write_state[AT(writer_index, held_key)] != 0);
    if
    :: BUG_HOLD_DELAYS_EARLIER && blocker_set[AT(writer_index, held_key)] != 0 -> blocker_set[AT(writer_index, held_key)] = holder_set[held_key]
    :: else
    fi
  }
  printf("reader %d holds key %d\n", reader, held_key)
}

inline release_holds(reader) {
  for (writer_index : 0 .. 2 * WRITER_COUNT - 1) {
    if
    :: reader == 0 && HAS(blocker_set[writer_index], 0) -> assert(!has_waited[writer_index]); has_waited[writer_index] = true
    :: else
    fi;
    blocker_set[writer_index] = blocker_set[writer_index] & ~BIT(reader)
  }
  holder_set[0] = holder_set[0] & ~BIT(reader);
  holder_set[1] = holder_set[1] & ~BIT(reader);
  printf("reader %d releases its holds\n", reader)
}

inline read_key(key) {
  if :: !HAS(holder_set[key], 0) -> start_hold(0, key) :: else fi;
  FOR_EACH_WRITER {
    if
    :: has_current_version[key] && write_state[AT(writer_index, key)] == DECIDED ->
         write_state[AT(writer_index, key)] = 0;
         has_current_version[key] = false
    :: else
    fi
  }
  printf("READ of key %d: is_unchanged=%d\n", key, has_current_version[key]);
  must_repeat = must_repeat || !has_current_version[key];
  has_current_version[key] = true;
  answered_key_set = answered_key_set | BIT(key)
}

active proctype run_readers() {
  byte answered_key_set;
  bool must_repeat;
  byte round_count;                          /* only in CHECK_REACHABILITY */
  do
  :: d_step { !HAS(answered_key_set, 0) -> read_key(0) }
  :: d_step { !HAS(answered_key_set, 1) -> read_key(1) }
  :: d_step { answered_key_set == BOTH_KEYS && must_repeat ->
       remaining_round_count--;
       assert(remaining_round_count > 0);
       round_count = round_count + CHECK_REACHABILITY;
       answered_key_set = 0; must_repeat = false }
  :: d_step { answered_key_set == BOTH_KEYS && !must_repeat ->
       assert(round_count < 3);
       release_holds(0);
       has_current_version[0] = false; has_current_version[1] = false;
       answered_key_set = 0; remaining_round_count = BASE_ROUND_COUNT; round_count = 0 }
  :: d_step { !HAS(holder_set[0], 1) -> start_hold(1, 0) }
  :: d_step { !HAS(holder_set[1], 1) -> start_hold(1, 1) }
  :: d_step { HAS(holder_set[0] | holder_set[1], 1) -> release_holds(1) }
  od
}

init {
  byte writer;
  atomic { for (writer : 0 .. WRITER_COUNT - 1) { run run_writer(writer, 0); run run_writer(writer, 1) } }
}
