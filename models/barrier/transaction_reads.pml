/*
 * One transaction and one read beside a barrier in which followers can stand in for the leader of each shard.
 * The transaction has a staged record on HOME, an intent on LOCAL, and an intent or a direct write on THIRD.
 * It is in the cut if all three entries are within the marks. The read is a GET on LOCAL, the last round of a
 * read-only TXN there (-DREAD_ONLY), or TXNSTATUS on HOME (-DSTATUS). T is the instant at which CUT is sent.
 *
 * Asserts that a read which starts after T shows a transaction that is in the cut, and that the cut has a transaction
 * whose commit any node knew before T. No step of a read waits for a gate, and each is enabled while all are closed.
 *
 * A late leader applies entries after T that are within its mark. So each statement that something is absent is
 * checked again if the node has pinned during its quorum check:
 * 1. A read takes its view again, unless it is the mark and has no intent. An intent that was granted before the pin then needs a probe.
 * 2. A participant that has not voted looks for its vote again.
 * 3. A coordinator whose staged record was not applied looks for it again.
 * 4. Followers show that their shard has not voted only if all of them answer. A majority is not enough, because
 *    a late leader of 5 replicas can complete a commit after T, through a follower that has not confirmed.
 *
 * check.sh runs each of the following lines. These must be verified:
 *   -DREPLICAS=3
 *   -DREPLICAS=3 -DREAD_ONLY
 *   -DREPLICAS=3 -DSTATUS
 *   -DREPLICAS=5
 *   -DREPLICAS=3 -DFOLLOWER_MAJORITY
 * These must be refuted:
 *   -DBUG_NO_REPEATED_VIEW
 *   -DBUG_NO_REPEATED_VIEW -DREAD_ONLY
 *   -DBUG_NO_REPEATED_VIEW -DSTATUS
 *   -DBUG_VIEW_WITHOUT_INTENTS     a GET keeps its view because its shard has applied no entry since
 *   -DBUG_NO_VOTE_RECHECK
 *   -DBUG_NO_STAGED_RECHECK
 *   -DBUG_FOLLOWER_MAJORITY -DREPLICAS=5
 *   -DBUG_HOME_DECIDES_AFTER_PIN   the coordinator alone answers for an intent that was granted before the pin
 *   -DCHECK_REACHABILITY           asserts that no read after T shows the transaction of a cut without any confirmed leader
 *
 * Abstractions: stand_ins.pml and ../transactions/visibility.pml cover elections, restarts, aborts and the order of a
 * connection. Only THIRD has REPLICAS replicas, and the others 3. A follower appends and acknowledges in one step.
 * The replies to a quorum check are sent as it starts, which leaves the most of them untagged.
 */
#ifndef REPLICAS
#define REPLICAS 3
#endif
#define HOME 0
#define LOCAL 1
#define THIRD 2
#define BIT(number) (1 << (number))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FOLLOWER_COUNT(shard) ((shard) == THIRD -> REPLICAS - 1 : 2)
/* With the leader, this many followers are a quorum. One more is a quorum without it. */
#define PARTNER_COUNT(shard) (FOLLOWER_COUNT(shard) / 2)
#define ALL(flags) (flags[HOME] && flags[LOCAL] && flags[THIRD])

bool is_cut_sent, is_direct;
/* Sets of followers of each shard. */
byte tagged[3], appended[3], untagged_acknowledgements[3];
bool is_pinned[3], is_applied[3], is_in_mark[3];
bool is_grant_known[3];                     /* to the coordinator */
bool has_outcome;                           /* in the memory of the leader of LOCAL */
bool was_known_before_cut, has_confirmed_leader;

#define IS_COVERED(shard) (is_pinned[shard] || COUNT(tagged[shard]) > PARTNER_COUNT(shard))
#define IS_REQUESTED(shard) ((shard) != THIRD || !is_direct || (is_applied[HOME] && is_grant_known[LOCAL]))
#define HAS_ALL_GRANTS (is_grant_known[LOCAL] && is_grant_known[THIRD])
#define KNOWS_COMMIT (HAS_ALL_GRANTS && is_applied[HOME])
/* A tagged acknowledgement makes the leader pin, so an entry within the mark has committed without one. */
#define CAN_APPLY(shard) (is_pinned[shard] -> is_cut_sent && COUNT(appended[shard]) >= PARTNER_COUNT(shard) : \
  COUNT(untagged_acknowledgements[shard]) >= PARTNER_COUNT(shard))

/* An append after the apply would only keep a follower from answering. */
proctype run_follower(byte shard; byte follower) {
  d_step { IS_REQUESTED(shard) && !is_applied[shard] ->
    appended[shard] = appended[shard] | BIT(follower);
    untagged_acknowledgements[shard] = untagged_acknowledgements[shard] | (BIT(follower) & ~tagged[shard] & (is_pinned[shard] - 1)) }
}

/* Followers are symmetric, so they confirm in the order of their numbers. */
proctype run_shard(byte shard) {
  do
  :: d_step { COUNT(tagged[shard]) < FOLLOWER_COUNT(shard) && !is_pinned[shard] -> tagged[shard] = tagged[shard] << 1 | 1 }
  :: d_step { !is_pinned[shard] ->
       is_pinned[shard] = true; is_in_mark[shard] = is_applied[shard];
       tagged[shard] = 0; untagged_acknowledgements[shard] = 0;
#ifdef CHECK_REACHABILITY
       has_confirmed_leader = has_confirmed_leader || !is_cut_sent;
#endif
       printf("shard %d pins, with the entry: %d\n", shard, is_in_mark[shard]) }
  :: d_step { !is_applied[shard] && CAN_APPLY(shard) ->
       is_applied[shard] = true; untagged_acknowledgements[shard] = 0;
       printf("shard %d applies its entry\n", shard) }
  :: d_step { shard != HOME && is_applied[shard] && !is_grant_known[shard] -> is_grant_known[shard] = true }
  :: d_step { shard == LOCAL && !has_outcome && (KNOWS_COMMIT || (is_direct && is_applied[THIRD])) -> has_outcome = true }
  od
}

bool is_answered_new, is_answered_old;
bool was_pinned_at_check, is_check_untagged;
#define HAS_PINNED_SINCE(shard, was_pinned) (is_pinned[shard] && !(was_pinned))

inline start_check(shard) {
  was_pinned_at_check = is_pinned[shard];
  is_check_untagged = FOLLOWER_COUNT(shard) - COUNT(tagged[shard]) >= PARTNER_COUNT(shard)
}
#define CAN_FINISH_CHECK(shard) (is_pinned[shard] || is_check_untagged)

#ifdef STATUS
#define READ_SHARD HOME
#else
#define READ_SHARD LOCAL
#endif
#if defined(READ_ONLY) || defined(STATUS)
#define ALWAYS_PROBES true
#else
#define ALWAYS_PROBES false
#endif
#ifdef BUG_HOME_DECIDES_AFTER_PIN
#define IS_OUTSIDE_CUTS true
#else
#define IS_OUTSIDE_CUTS (!ALWAYS_PROBES && !is_in_mark[LOCAL])
#endif
#if defined(FOLLOWER_MAJORITY) || defined(BUG_FOLLOWER_MAJORITY)
#define ANSWER_COUNT(shard) (PARTNER_COUNT(shard) + 1)
#else
#define ANSWER_COUNT(shard) FOLLOWER_COUNT(shard)
#endif
#define MAY_QUERY(shard) (!is_grant_known[shard] && IS_REQUESTED(shard) && (shard == THIRD || !is_direct))

proctype run_reader() {
  bool was_pinned_at_view, has_entry, is_outside_cuts;
  byte queried;
  is_cut_sent;
take_view:
  atomic {
    was_pinned_at_view = is_pinned[READ_SHARD]; has_entry = is_applied[READ_SHARD]; is_outside_cuts = IS_OUTSIDE_CUTS;
    printf("the view has the entry: %d\n", has_entry);
    if
    :: has_outcome && has_entry -> goto answer_new
    /* A read of several keys probes an intent that no cut can have, too. */
    :: !has_outcome && has_entry -> goto probe
    :: !has_entry || (!has_outcome && !ALWAYS_PROBES && !is_in_mark[LOCAL]) -> goto confirm_view
    fi }

probe:
  atomic {
    if
    :: KNOWS_COMMIT -> has_outcome = true; goto take_view
    :: HAS_ALL_GRANTS && !is_applied[HOME] -> start_check(HOME); goto confirm_not_staged
    :: !HAS_ALL_GRANTS && (!IS_REQUESTED(THIRD) || (is_outside_cuts && !is_direct)) -> goto confirm_view
    :: MAY_QUERY(LOCAL) -> queried = LOCAL
    :: MAY_QUERY(THIRD) -> queried = THIRD
    fi }
query:
  atomic {
    if
    :: is_applied[queried] -> is_grant_known[queried] = true; queried = 0; goto probe
    :: !is_applied[queried] -> start_check(queried)
    /* A log only grows, so answers at one instant are the most permissive case. */
    :: FOLLOWER_COUNT(queried) - COUNT(appended[queried]) >= ANSWER_COUNT(queried) ->
         printf("the followers of shard %d report no vote\n", queried);
         queried = 0; goto confirm_view
    fi }
  atomic { CAN_FINISH_CHECK(queried) ->
    if
#ifndef BUG_NO_VOTE_RECHECK
    :: HAS_PINNED_SINCE(queried, was_pinned_at_check) && is_applied[queried] -> is_grant_known[queried] = true; queried = 0; goto probe
#endif
    :: else -> printf("the leader of shard %d reports no vote\n", queried); queried = 0; goto confirm_view
    fi }
confirm_not_staged:
  atomic { CAN_FINISH_CHECK(HOME) ->
    if
#ifndef BUG_NO_STAGED_RECHECK
    :: HAS_PINNED_SINCE(HOME, was_pinned_at_check) && is_applied[HOME] -> goto probe
#endif
    :: else -> printf("the coordinator reports that the attempt is not staged\n")
    fi }

confirm_view:
  atomic { start_check(READ_SHARD) }
  atomic { CAN_FINISH_CHECK(READ_SHARD) ->
    if
#if defined(BUG_VIEW_WITHOUT_INTENTS)
    :: HAS_PINNED_SINCE(READ_SHARD, was_pinned_at_view) && has_entry != is_applied[READ_SHARD] -> goto take_view
#elif !defined(BUG_NO_REPEATED_VIEW)
    :: HAS_PINNED_SINCE(READ_SHARD, was_pinned_at_view) && (has_entry || is_in_mark[READ_SHARD]) -> goto take_view
#endif
    :: else -> is_answered_old = true; goto done
    fi }
answer_new:
  atomic { assert(ALL(is_applied)); is_answered_new = true }
done:
  skip
}

proctype run_coordinator() {
  d_step { IS_COVERED(HOME) && IS_COVERED(LOCAL) && IS_COVERED(THIRD) ->
    is_cut_sent = true;
    was_known_before_cut = has_outcome || KNOWS_COMMIT || (is_direct && is_applied[THIRD]);
    printf("T: the coordinator sends CUT\n") }
  d_step { ALL(is_pinned) ->
#ifdef CHECK_REACHABILITY
    assert(has_confirmed_leader || !is_answered_new || !ALL(is_in_mark));
#endif
    assert(!was_known_before_cut || ALL(is_in_mark));
    assert(!is_answered_old || !ALL(is_in_mark)) }
}

init {
  byte shard, follower;
  atomic {
    if :: is_direct = true :: skip fi;
    for (shard : HOME .. THIRD) {
      run run_shard(shard);
      for (follower : 0 .. FOLLOWER_COUNT(shard) - 1) { run run_follower(shard, follower) }
    }
    run run_coordinator();
    run run_reader()
  }
}
