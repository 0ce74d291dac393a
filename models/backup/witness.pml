/*
 * The check of a restarted disk (internal/replication/rollback). Node A commits writes with a peer that
 * never answers the check. Its other peer C can be absent at any time, but answers every check.
 * A's volume can be saved at any time, and restored while A is stopped.
 *
 * is_current: A starts without an acknowledged write only if, after the volume was saved, neither C
 * nor the repository received anything from A. That run is indistinguishable from a power loss.
 *
 * Mutants that violate it: NO_START_RECORD, NO_RECORD_CHECK, STOP_OF_ANY_START.
 * CHECK_REACHABILITY shows that the remaining window is not empty.
 */
#define LIMIT 4

byte start_count, sequence, saved_start_count, saved_sequence;
bool has_contact = true, saved_has_contact, is_saved;
byte seen_sequence, recorded_start_count, recorded_sequence;
bool is_recorded_stopped, is_running = true, is_rolled_back;
/* is_witnessed is set once A has started, or sent a later sequence, after the volume was saved. */
bool is_witnessed, is_current, is_unreached;

inline write_record(is_stopped) {
  recorded_start_count = start_count; recorded_sequence = sequence; is_recorded_stopped = is_stopped;
  is_witnessed = is_witnessed || is_saved && sequence > saved_sequence
}

#if defined(NO_RECORD_CHECK)
#define is_behind_record false
#else
#define is_behind_record (recorded_start_count > start_count || recorded_sequence > sequence)
#endif
#if defined(STOP_OF_ANY_START)
#define is_confirmed (has_contact && !is_behind_record || is_recorded_stopped)
#else
#define is_confirmed (!is_behind_record && (has_contact || is_recorded_stopped && recorded_start_count == start_count))
#endif

active proctype node() {
  do
  :: atomic { is_running && sequence < LIMIT -> sequence++;
      if
      :: seen_sequence = sequence; has_contact = true; is_witnessed = is_saved
      :: skip                /* C is absent, and A has not noticed. */
      :: has_contact = false /* The repository is down. */
      :: has_contact = false; write_record(false)
      fi }
  :: atomic { !is_saved -> is_saved = true; saved_start_count = start_count; saved_sequence = sequence; saved_has_contact = has_contact }
  :: is_running -> is_running = false
  :: atomic { is_running -> is_running = false; write_record(true) }
  :: atomic { !is_running && is_saved && sequence > saved_sequence ->
      start_count = saved_start_count; sequence = saved_sequence; has_contact = saved_has_contact; is_rolled_back = true }
  :: atomic { !is_running && start_count < LIMIT && seen_sequence <= sequence && is_confirmed ->
      is_current = !is_rolled_back || !is_witnessed && has_contact;
      assert(is_current);
#if defined(CHECK_REACHABILITY)
      is_unreached = !is_rolled_back; assert(is_unreached);
#endif
      if :: is_rolled_back -> break :: else fi;
      start_count++; is_running = true;
#if !defined(NO_START_RECORD)
      write_record(false);
#endif
      is_witnessed = is_saved }
  od
}
