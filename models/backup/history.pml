/*
 * The identity of a chain's end: one shard, whose replicas are rolled back together at any time.
 * Each entry has a unique value. A chain is the list of the values that cuts have uploaded, and a cut
 * appends those after the chain's last index, or starts anew. chain.pml covers the pieces themselves.
 *
 * Assertion is_exact: after a cut, the chain equals the log.
 *
 * Mutants that violate it (../check.sh runs all of them):
 *   -DINDEX_ONLY    a cut continues a chain whose last index the log has reached
 *   -DREUSED_TERMS  the first leader after a restart takes the stored term plus one
 *   -DTERM_BOUND    a cut continues a chain whose last entry is compacted, if the log has a later term
 * -DCHECK_REACHABILITY asserts that no cut continues a chain of an earlier term.
 */
#define MAX_INDEX 4
#define MAX_TERM 5
#define MAX_VALUE 8

byte log_term[MAX_INDEX + 1], log_value[MAX_INDEX + 1], last_index, compacted_index;
byte chain_value[MAX_INDEX + 1], chain_index, chain_term;
byte term = 1, highest_term = 1, last_value;

hidden byte raft_index, is_continued, is_exact, is_unreached;

inline append_entry() {
  last_index++; last_value++;
  log_term[last_index] = term; log_value[last_index] = last_value
}

inline roll_back(kept_index) {
  for (raft_index : kept_index + 1 .. MAX_INDEX) { log_term[raft_index] = 0; log_value[raft_index] = 0 }
  last_index = kept_index; compacted_index = 0;
  highest_term++;
#ifdef REUSED_TERMS
  term = log_term[last_index] + 1;
#else
  term = highest_term;                  /* the time of the restart */
#endif
  append_entry()
}

#define CAN_ELECT (highest_term < MAX_TERM && last_value < MAX_VALUE)

active proctype run_shard() {
  d_step { append_entry() }
  do
  :: d_step { last_index < MAX_INDEX && last_value < MAX_VALUE -> append_entry() }
  :: d_step { last_index < MAX_INDEX && CAN_ELECT -> term++; highest_term++; append_entry() }
  :: d_step { compacted_index < last_index -> compacted_index++ }
  :: d_step { CAN_ELECT -> roll_back(1) }
  :: d_step { last_index >= 2 && CAN_ELECT -> roll_back(2) }
  :: d_step { last_index >= 3 && CAN_ELECT -> roll_back(3) }
  :: d_step {
       raft_index = (chain_index > compacted_index -> chain_index : compacted_index);
#if defined(INDEX_ONLY)
       is_continued = chain_index <= last_index;
#elif defined(TERM_BOUND)
       is_continued = log_term[raft_index] == chain_term || raft_index > chain_index;
#else
       is_continued = log_term[raft_index] == chain_term;
#endif
#ifdef CHECK_REACHABILITY
       is_unreached = !(is_continued && chain_index > 0 && chain_term < term);
       assert(is_unreached);
#endif
       for (raft_index : 1 .. MAX_INDEX) {
         chain_value[raft_index] = (is_continued && raft_index <= chain_index -> chain_value[raft_index] : log_value[raft_index]);
         is_exact = chain_value[raft_index] == log_value[raft_index];
         assert(is_exact)
       }
       chain_index = last_index; chain_term = log_term[last_index] }
  od
}
