/*
 * The check of a restarted disk (internal/replication/rollback). Node A commits writes with a peer B that
 * never answers the check. Its other peer C can be absent at any time, but answers every check. A and B each keep
 * a record in the repository. A's volume can be saved at any time, and restored while A is stopped. C's volume
 * can be saved and restored with it, which is a joint rollback.
 *
 * is_current: A starts without an acknowledged write only if, after the volume was saved, neither the repository
 * nor a C with its current disk received anything from or about A. That run is indistinguishable from a power loss.
 * A start during an outage of the repository needs every peer, so it is not part of the model.
 *
 * Mutants that violate it: NO_START_RECORD, NO_RECORD_CHECK, NO_PEER_RECORD_CHECK, STOP_OF_ANY_START.
 * CHECK_REACHABILITY shows that the remaining window is not empty.
 */
#define LIMIT 4

byte start_count, sequence, saved_start_count, saved_sequence;
bool has_contact = true, saved_has_contact, is_saved;
/* seen_sequence is on the disk of C, and peer_recorded_sequence in the record of B. */
byte seen_sequence, saved_seen_sequence, peer_recorded_sequence, recorded_start_count, recorded_sequence;
bool is_recorded_stopped, is_running = true, is_rolled_back;
/* is_recorded is set once A has started after the volume was saved, or a record has a later sequence than the volume. */
bool is_recorded, is_current, is_unreached;

inline write_record(is_stopped) {
  recorded_start_count = start_count; recorded_sequence = sequence; is_recorded_stopped = is_stopped;
  is_recorded = is_recorded || is_saved && sequence > saved_sequence
}

#if defined(NO_RECORD_CHECK)
#define is_behind_own_record false
#else
#define is_behind_own_record (recorded_start_count > start_count || recorded_sequence > sequence)
#endif
#if defined(NO_PEER_RECORD_CHECK)
#define is_behind_record is_behind_own_record
#else
#define is_behind_record (is_behind_own_record || peer_recorded_sequence > sequence)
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
      :: seen_sequence = sequence; has_contact = true
      :: skip                /* C is absent, and A has not noticed. */
      :: has_contact = false /* The repository is down. */
      :: has_contact = false; write_record(false)
      fi }
  :: atomic { is_running -> write_record(false) } /* The periodic record. */
  :: atomic { !is_rolled_back -> peer_recorded_sequence = sequence; is_recorded = is_recorded || is_saved && sequence > saved_sequence }
  :: atomic { !is_saved -> is_saved = true;
      saved_start_count = start_count; saved_sequence = sequence; saved_has_contact = has_contact; saved_seen_sequence = seen_sequence }
  :: is_running -> is_running = false
  :: atomic { is_running -> is_running = false; write_record(true) }
  :: atomic { !is_running && is_saved && sequence > saved_sequence ->
      start_count = saved_start_count; sequence = saved_sequence; has_contact = saved_has_contact; is_rolled_back = true;
      if :: seen_sequence = saved_seen_sequence :: skip fi }
  :: atomic { !is_running && start_count < LIMIT && seen_sequence <= sequence && is_confirmed ->
      is_current = !is_rolled_back || !is_recorded && seen_sequence <= saved_sequence && has_contact;
      assert(is_current);
#if defined(CHECK_REACHABILITY)
      is_unreached = !is_rolled_back; assert(is_unreached);
#endif
      if :: is_rolled_back -> break :: else fi;
      start_count++; is_running = true;
#if !defined(NO_START_RECORD)
      write_record(false);
#endif
      is_recorded = is_saved }
  od
}
