/*
 * A plain GET beside a node that freezes for ever. One attempt has a home, an intent on the reader's shard,
 * and a part on a third shard with a leader and two followers. That part is a direct write or an intent.
 * The GET follows a later commit on its key, which may depend on the attempt, or a cut.
 * Asserts that the GET returns the new value only if the attempt is committed, and always if a leader had
 * shown the commit, or a cut had it, before the GET started. Asserts that it is refused only if the frozen
 * node had taken a step of the attempt.
 *
 * 1. A majority of the third shard's replicas whose logs lack the request shows that it has not voted.
 * 2. If no cut can have the attempt and it has no direct write, then its coordinator's "undecided" is enough,
 *    because no other node can show the commit first.
 * 3. A GET that gets no answer is refused.
 *
 * Rule 3 cannot be avoided. IS_AMBIGUOUS fixes every variable that a running node can read. In that state
 * both answers are wrong in some run, whichever node is frozen: these are the four BUG_GUESS searches.
 *
 * Run (FLAGS is empty for the full design, which must report "errors: 0"):
 *   spin $FLAGS -a straggler.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan
 *
 * FLAGS that must produce a counterexample:
 *   -DBUG_ONE_FOLLOWER            one follower's answer is enough
 *   -DBUG_FOLLOWER_IGNORES_LOG    a follower looks only at its applied state
 *   -DBUG_KEEP_FOLLOWER_ANSWERS   the answers to an earlier GET count
 *   -DBUG_PARALLEL_HOME_UNDECIDED rule 2 is used after a cut
 *   -DBUG_LINEAR_HOME_UNDECIDED   rule 2 is used for a direct write
 *   -DBUG_ASK_ONLY_LEADER         without rule 1, a request that is sent after the freeze refuses GETs
 *   -DBUG_GUESS_OLD -DFROZEN=HOME
 *   -DBUG_GUESS_NEW -DFROZEN=HOME
 *   -DBUG_GUESS_OLD -DFROZEN=THIRD
 *   -DBUG_GUESS_NEW -DFROZEN=THIRD
 * FLAGS that must report "errors: 0":
 *   -DFROZEN=HOME
 *
 * Abstractions: visibility.pml covers elections and quorum checks. The reader's intent exists from the
 * start, so the home has taken a step. Any message may still be in flight.
 */
#include "mutants.h"
#define HOME 0
#define THIRD 1
#ifndef FROZEN
#define FROZEN THIRD
#endif
#define IS_RUNNING(node) (!is_frozen || FROZEN != (node))

bool is_direct, is_frozen;
bool is_staged, home_knows_commit;
bool is_appended, is_in_follower_log[2], is_granted, is_applied_by_follower[2];
bool has_cut, is_in_cut;

#define IS_COMMITTED (is_staged && is_granted)
#define IS_SHOWN (home_knows_commit || (is_direct && is_granted))

active proctype run_attempt() {
  if :: is_direct = true :: skip fi;
end:
  do
  :: d_step { !is_frozen -> is_frozen = true }
  :: d_step { IS_RUNNING(HOME) && !is_staged -> is_staged = true }
  :: d_step { IS_RUNNING(THIRD) && !is_appended && (is_staged || !is_direct) -> is_appended = true }
  :: d_step { is_appended && !is_in_follower_log[0] -> is_in_follower_log[0] = true }
  :: d_step { is_appended && !is_in_follower_log[1] -> is_in_follower_log[1] = true }
  :: d_step { IS_RUNNING(THIRD) && !is_granted && (is_in_follower_log[0] || is_in_follower_log[1]) -> is_granted = true }
  :: d_step { is_granted && is_in_follower_log[0] && !is_applied_by_follower[0] -> is_applied_by_follower[0] = true }
  :: d_step { is_granted && is_in_follower_log[1] && !is_applied_by_follower[1] -> is_applied_by_follower[1] = true }
  :: d_step { IS_RUNNING(HOME) && IS_COMMITTED && !home_knows_commit -> home_knows_commit = true }
  :: d_step { !is_frozen && !has_cut -> has_cut = true; is_in_cut = IS_COMMITTED }
  od
}

#define LACKS_REQUEST(follower) (!BUG_ASK_ONLY_LEADER && \
  !(BUG_FOLLOWER_IGNORES_LOG -> is_applied_by_follower[follower] : is_in_follower_log[follower]))
#define HAS_MAJORITY (has_answered[0] + has_answered[1] + BUG_ONE_FOLLOWER >= 2)
#define TRUSTS_COORDINATOR ((!follows_cut || BUG_PARALLEL_HOME_UNDECIDED) && (!is_direct || BUG_LINEAR_HOME_UNDECIDED))
#define FINDS_COMMIT (IS_RUNNING(HOME) && (home_knows_commit || (IS_RUNNING(THIRD) && IS_COMMITTED)))
#define FINDS_UNDECIDED (IS_RUNNING(HOME) && !home_knows_commit && \
  (!is_staged || TRUSTS_COORDINATOR || HAS_MAJORITY || (IS_RUNNING(THIRD) && !is_granted)))
#define IS_AMBIGUOUS (is_frozen && !has_cut && is_direct == (FROZEN == THIRD) && is_in_follower_log[0] && is_in_follower_log[1] && \
  !is_applied_by_follower[0] && !is_applied_by_follower[1] && (FROZEN == HOME -> is_granted : is_staged && !home_knows_commit))

inline finish_get() {
  is_probing = false; must_be_new = false; follows_cut = false;
  has_answered[0] = has_answered[0] && BUG_KEEP_FOLLOWER_ANSWERS;
  has_answered[1] = has_answered[1] && BUG_KEEP_FOLLOWER_ANSWERS
}

active proctype run_reader() {
  bool is_probing, must_be_new, follows_cut, has_answered[2];
  do
  :: d_step { !is_probing -> is_probing = true; must_be_new = IS_SHOWN || is_in_cut; follows_cut = has_cut }
  :: d_step { is_probing && IS_RUNNING(HOME) && !has_answered[0] && LACKS_REQUEST(0) -> has_answered[0] = true }
  :: d_step { is_probing && IS_RUNNING(HOME) && !has_answered[1] && LACKS_REQUEST(1) -> has_answered[1] = true }
  :: d_step { is_probing && (FINDS_COMMIT || (BUG_GUESS_NEW && IS_AMBIGUOUS)) -> assert(IS_COMMITTED); finish_get() }
  :: d_step { is_probing && (FINDS_UNDECIDED || (BUG_GUESS_OLD && IS_AMBIGUOUS)) -> assert(!must_be_new); finish_get() }
  :: atomic { else -> assert(is_frozen && (FROZEN == HOME || is_appended)); finish_get() }
  od
}
