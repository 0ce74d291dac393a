/*
 * The commit of one transaction id: a home shard (the id's record and its own keys), 2
 * participants, and 2 requests with equal or different operations, each with either schedule.
 * Covers votes, fences, recovery, resends, watermarks, cuts and restore.
 * check_invariants treats EVERY state as a cut, because ../barrier shows that a cut is the
 * applied state of all shards at one instant. "Acknowledged implies in the cut" in every
 * state gives both halves of P2. A terminal state must hold no intent, vote or STAGED record.
 *
 * An attempt is committed if and only if STAGED and every grant are applied. The parallel schedule
 * sends STAGE and the prepares at once. The linear schedule (home, middle, last) adds these rules:
 * 1. STAGE and the middle's prepare are sent at once. The home forwards when STAGED is APPLIED, and until
 *    then it may abort alone. The middle forwards when it has that message and its own grant is APPLIED.
 * 2. The last shard's grant is a direct write: one entry applies the writes and stores the vote.
 * 3. A forward is checked against the vote and the watermark when it is evaluated, in the apply.
 *    Below the watermark it changes nothing, and the answer "reclaimed" is not an outcome.
 * 4. The last shard's applied vote is the outcome. A shard that has granted never aborts alone.
 * The contended schedule differs only in that the coordinator sends the direct write, under the same
 * condition. Withholding STAGE instead is the same as a STAGE that is slow or dropped.
 *
 * A WATERMARK entry is the release of a vote. The release of a later attempt of the same coordinator
 * also bars an attempt that has no vote yet, even a staged one. The answer "reclaimed" does not tell
 * the two apart, so it counts as a refusal only if the attempt is still staged afterwards.
 *
 * Run (FLAGS is empty for the full design, which must report "errors: 0"):
 *   spin $FLAGS -a commit.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -w26
 * Print a counterexample with: spin $FLAGS -t commit.pml
 *
 * FLAGS that must produce a counterexample:
 *   -DBUG_VOTE_BEFORE_APPLY      a grant is reported when committed, behind a closed gate
 *   -DBUG_NO_HOME_VOTE           the participants' grants commit without the STAGED record
 *   -DBUG_ABORT_ALONE            the home aborts on a timeout, without a refusal
 *   -DBUG_REFUSAL_NOT_STORED     a conflict or false guard leaves no vote
 *   -DBUG_FENCE_NOT_STORED       a fence leaves no vote
 *   -DBUG_OVERWRITE_STAGED       a new attempt replaces a STAGED record
 *   -DBUG_EARLY_GUARDFAILED      GUARDFAILED is sent before FAILED is applied
 *   -DBUG_UNCONDITIONAL_FAILED   FAILED replaces the STAGED record of another attempt
 *   -DBUG_EARLY_IDCONFLICT       IDCONFLICT is sent for a STAGED record
 *   -DBUG_NO_DIGEST              a resend is answered without comparing digests
 *   -DBUG_OLD_TERM_ABORTS        a home leader older than the attempt reports "no record"
 *   -DBUG_IN_FLIGHT_ABORTS       the home reports "no record" while its STAGE is in flight
 *   -DBUG_NO_EVIDENCE            a committed intent leaves no vote
 *   -DBUG_EARLY_WATERMARK        the watermark passes an outcome that is only in memory
 *   -DBUG_PREPARE_BELOW_WATERMARK  a prepare below the watermark is evaluated
 *   -DBUG_RECLAIMED_IS_REFUSAL   "reclaimed" is a refusal without that check
 *   -DBUG_DROP_RECORD_EARLY      a record is dropped while a participant has its intent
 *   -DBUG_CUT_BY_RECORD          a cut commits only intents with a COMMITTED record (0.1)
 *   -DBUG_CUT_WITHOUT_EVIDENCE   a cut omits the votes of resolved intents
 *   -DBUG_RESTORE_KEEPS_STAGED   a restore copies a STAGED record unchanged (0.1)
 *   -DBUG_NO_FENCE               recovery never fences, so a lost prepare leaves intents
 *   -DCHECK_REACHABILITY         asserts that no resend commits after a restore
 *   -DBUG_FORWARD_BEFORE_STAGED  the home forwards when STAGE is committed, behind a closed gate
 *   -DBUG_FORWARD_BEFORE_GRANT   the middle forwards when its grant is committed, behind a closed gate
 *   -DBUG_FORWARD_REJECTED_STAGE the home forwards a resend although the id has a record
 *   -DBUG_FORWARD_AFTER_REFUSAL  the middle passes on a duplicate forward whatever its vote is
 *   -DBUG_DIRECT_NO_EVIDENCE     a direct write leaves no vote
 *   -DBUG_DIRECT_AFTER_RECLAIM   a duplicate forward is evaluated after the grant was reclaimed
 *   -DBUG_CHECK_ON_ARRIVAL       a forward is checked on arrival, and not again when evaluated
 *   -DBUG_RECLAIMED_IS_COMMIT    a forward below the watermark is answered with COMMIT
 *   -DBUG_MIDDLE_ABORTS_ALONE    the middle returns ABORT on a timeout or on losing its leadership
 *   -DBUG_WITHDRAW_AFTER_WRITE   the coordinator aborts alone after it has sent the direct write
 *   -DCHECK_MIXED_SCHEDULES      asserts that no parallel resend commits after a linear attempt's grant
 *   -DONLY_LINEAR -DBUG_ABORT_ALONE
 *   -DONLY_LINEAR -DBUG_REFUSAL_NOT_STORED
 *   -DONLY_LINEAR -DBUG_EARLY_GUARDFAILED
 *   -DONLY_LINEAR -DBUG_RECLAIMED_IS_REFUSAL
 *   -DONLY_LINEAR -DTWO_SHARDS -DBUG_REFUSAL_NOT_STORED
 *   -DONLY_LINEAR -DTWO_SHARDS -DBUG_EARLY_GUARDFAILED
 *   -DONLY_LINEAR -DTWO_SHARDS -DBUG_FENCE_NOT_STORED
 *   -DONLY_LINEAR -DTWO_SHARDS -DBUG_EARLY_WATERMARK
 *   -DONLY_LINEAR -DTWO_SHARDS -DBUG_CUT_WITHOUT_EVIDENCE
 *   -DONLY_LINEAR -DTWO_SHARDS -DBUG_NO_FENCE
 * FLAGS that must report "errors: 0":
 *   -DTWO_SHARDS                 there is no middle shard
 *   -DTWO_SHARDS -DATTEMPT_COUNT=3
 *
 * Abstractions: Raft is assumed correct. A log is its applied state plus at most one
 * committed entry, whose apply a gate delays for any time. A message is a flag that is read
 * any number of times or never. Once STAGE is applied, some home leader, current or deposed,
 * may act on it forever, which covers any number of elections. An outcome in a leader's memory
 * is an outcome message that is logged late or never. OK does not wait for acknowledgements
 * here; visibility.pml adds them. Each evaluation of a prepare has an arbitrary result.
 * Every shard can read the last shard's outcome, which covers any leader on the return path.
 * Not modelled: deadlock of queued prepares, single-shard TXN, 0.1's records, shard recover, real time.
 */
#include "mutants.h"
#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2
#endif
#define MIDDLE 0
#define LAST 1
#define HOME 2
#define AT(shard, attempt) ((shard) * ATTEMPT_COUNT + (attempt))
#define FOR_EACH(loop_index, count) for (loop_index : 0 .. (count) - 1)

/* Votes (0: none). EVIDENCE is a grant whose writes are applied. */
mtype = { INTENT, EVIDENCE, REFUSED, GUARD_FALSE };
/* States of the record (0: none). An abort deletes the record. */
mtype = { STAGED, COMMITTED, FAILED };
/* Log entries. */
mtype = { STAGE, PREPARE, FENCE, COMMIT, ABORT, FAIL, WATERMARK };

/* Replicated state. */
mtype entry_kind[3];                         /* committed and not applied */
byte entry_attempt[3];
mtype record_state;
byte record_attempt;
mtype vote[2 * ATTEMPT_COUNT];
byte watermark[2];                           /* attempts below it have no stored vote */
byte effect_count[3 * ATTEMPT_COUNT];

/* Memory of home leaders, and messages. */
byte started_count;
bit digest[ATTEMPT_COUNT];
bool is_stage_proposed[ATTEMPT_COUNT];       /* not committed yet; an election can drop it */
bool was_staged[ATTEMPT_COUNT];
bool is_linear[ATTEMPT_COUNT];               /* the last shard writes directly */
bool has_home_forwarded[ATTEMPT_COUNT];      /* to the middle shard */
bool is_barred[2 * ATTEMPT_COUNT];
bool is_prepare_sent[2 * ATTEMPT_COUNT];     /* a prepare or a forward */
#if BUG_CHECK_ON_ARRIVAL
bool is_forward_queued[ATTEMPT_COUNT];
#endif
bool is_grant_sent[2 * ATTEMPT_COUNT];
bool is_refusal_sent[ATTEMPT_COUNT], is_guard_false_sent[ATTEMPT_COUNT];
bool is_commit_sent[ATTEMPT_COUNT], is_abort_sent[ATTEMPT_COUNT];
byte sent_watermark;

/* History for the assertions. A reply is recorded at the earliest time that it can be sent. */
bool was_in_cut[ATTEMPT_COUNT], has_replied_tryagain[ATTEMPT_COUNT];
bool has_replied_ok[2], has_replied_idconflict[2];   /* by digest */
bool has_replied_guardfailed, is_retention_over, is_restored, skips_restore;
hidden byte loop_index, total_count;

#if BUG_CUT_WITHOUT_EVIDENCE
#define HAS_GRANT(shard, attempt) (vote[AT(shard, attempt)] == INTENT)
#else
#define HAS_GRANT(shard, attempt) (vote[AT(shard, attempt)] == INTENT || vote[AT(shard, attempt)] == EVIDENCE)
#endif
#define HAS_RECORD(state, attempt) (record_state == state && record_attempt == attempt)
/* The offline decision rule. */
#if BUG_CUT_BY_RECORD
#define IS_COMMITTED(attempt) HAS_RECORD(COMMITTED, attempt)
#else
#define IS_COMMITTED(attempt) (HAS_RECORD(COMMITTED, attempt) || (HAS_RECORD(STAGED, attempt) && (TWO_SHARDS || HAS_GRANT(MIDDLE, attempt)) && HAS_GRANT(LAST, attempt)))
#endif
#define CUT_COUNT(shard, attempt) (effect_count[AT(shard, attempt)] + (vote[AT(shard, attempt)] == INTENT && IS_COMMITTED(attempt)))
#define HOME_CUT_COUNT(attempt) (effect_count[AT(HOME, attempt)] + (HAS_RECORD(STAGED, attempt) && IS_COMMITTED(attempt)))
#define IS_IN_FLIGHT(attempt) (is_stage_proposed[attempt] || (entry_kind[HOME] == STAGE && entry_attempt[HOME] == attempt))
#define IS_FINAL (record_state == COMMITTED || record_state == FAILED)

inline check_invariants() {
  total_count = 0;
  FOR_EACH(loop_index, ATTEMPT_COUNT) {
    /* Whole or absent. */
    assert(TWO_SHARDS || CUT_COUNT(MIDDLE, loop_index) == HOME_CUT_COUNT(loop_index));
    assert(CUT_COUNT(LAST, loop_index) == HOME_CUT_COUNT(loop_index));
    /* What one cut contains, the live cluster never aborts. */
    assert(!was_in_cut[loop_index] || HOME_CUT_COUNT(loop_index) > 0);
    was_in_cut[loop_index] = HOME_CUT_COUNT(loop_index) > 0;
    total_count = total_count + HOME_CUT_COUNT(loop_index);
    /* Outcomes and replies agree with every later cut. */
    assert(!is_commit_sent[loop_index] || was_in_cut[loop_index]);
    assert(!was_in_cut[loop_index] || !(has_replied_tryagain[loop_index] || has_replied_guardfailed));
    assert(!was_in_cut[loop_index] || !(has_replied_idconflict[digest[loop_index]] || has_replied_ok[1 - digest[loop_index]]))
  }
  assert(total_count <= 1);
  assert(total_count == 1 || !(has_replied_ok[0] || has_replied_ok[1]))
}

inline commit_entry(shard, kind) {
  entry_kind[shard] = kind;
  entry_attempt[shard] = attempt
}

inline finish_apply(shard) {
  printf("shard %d applied %e of attempt %d\n", shard, entry_kind[shard], attempt);
  entry_kind[shard] = 0;
  entry_attempt[shard] = 0;
  check_invariants()
}

inline send_abort() {
  printf("home announces ABORT of attempt %d\n", attempt);
  is_abort_sent[attempt] = true;
  has_replied_tryagain[attempt] = true;
  check_invariants()
}

inline send_commit(sender) {
  printf("shard %d announces COMMIT of attempt %d\n", sender, attempt);
  is_commit_sent[attempt] = true;
  has_replied_ok[digest[attempt]] = true;
  check_invariants()
}

#define IS_NEXT(shard, kind) (entry_kind[shard] == kind && entry_attempt[shard] == attempt)
#define CAN_STAGE (record_state == 0 || (BUG_OVERWRITE_STAGED && record_state == STAGED))
#define CAN_FINISH (entry_kind[HOME] == 0 && HAS_RECORD(STAGED, attempt))

inline apply_failure() {
  record_state = FAILED;
  record_attempt = attempt;
  has_replied_guardfailed = true;
  has_replied_idconflict[1 - digest[attempt]] = true;
  finish_apply(HOME)
}

inline forward_from_home() {
  if
  :: TWO_SHARDS -> is_prepare_sent[AT(LAST, attempt)] = true
  :: else -> has_home_forwarded[attempt] = has_home_forwarded[attempt] || !is_abort_sent[attempt]
  fi
}

/* is_delivered: a forward or outcome of the linear schedule is sent and not lost. */
inline apply_stage(is_delivered) {
  if
  :: CAN_STAGE -> record_state = STAGED; record_attempt = attempt; was_staged[attempt] = true
  :: else
  fi;
  if
  :: is_delivered && (was_staged[attempt] || BUG_FORWARD_REJECTED_STAGE) -> forward_from_home()
  :: else
  fi;
  has_replied_idconflict[1 - digest[attempt]] = has_replied_idconflict[1 - digest[attempt]] || (BUG_EARLY_IDCONFLICT && was_staged[attempt]);
  finish_apply(HOME)
}

proctype run_home(byte attempt) {
end:
  do
  /* A request: propose STAGE once, in this term only. The parallel schedule also sends the prepares. */
  :: atomic { started_count == attempt && !is_retention_over ->
       if :: digest[attempt] = 0 :: attempt > 0 -> digest[attempt] = 1 fi;
       started_count++;
       is_stage_proposed[attempt] = true;
       if
       :: is_linear[attempt] = true; is_prepare_sent[AT(MIDDLE, attempt)] = !TWO_SHARDS
       :: !ONLY_LINEAR -> is_prepare_sent[AT(MIDDLE, attempt)] = !TWO_SHARDS; is_prepare_sent[AT(LAST, attempt)] = true
       :: !ONLY_LINEAR -> is_prepare_sent[AT(LAST, attempt)] = !TWO_SHARDS    /* One prepare is lost. */
       fi }
  :: d_step { is_stage_proposed[attempt] ->
       is_stage_proposed[attempt] = false;
       printf("an election drops STAGE of attempt %d\n", attempt) }
  :: d_step { is_stage_proposed[attempt] && entry_kind[HOME] == 0 && !is_retention_over ->
       is_stage_proposed[attempt] = false;
       if :: BUG_FORWARD_BEFORE_STAGED && is_linear[attempt] -> forward_from_home() :: else fi;
       commit_entry(HOME, STAGE) }
  :: d_step { IS_NEXT(HOME, STAGE) -> apply_stage(false) }
  :: d_step { IS_NEXT(HOME, STAGE) && is_linear[attempt] -> apply_stage(true) }
  /* A false guard on a key of the home stores FAILED. A conflict there equals a dropped STAGE. */
  :: d_step { IS_NEXT(HOME, STAGE) && record_state == 0 -> is_refusal_sent[attempt] = true; apply_failure() }

  :: d_step { has_home_forwarded[attempt] && is_grant_sent[AT(MIDDLE, attempt)] && !is_prepare_sent[AT(LAST, attempt)] ->
       is_prepare_sent[AT(LAST, attempt)] = true }
  :: d_step { is_linear[attempt] && !TWO_SHARDS && !is_abort_sent[attempt] && (!has_home_forwarded[attempt] || BUG_WITHDRAW_AFTER_WRITE) -> send_abort() }

  /* The coordinator and recovery decide by the same two rules. */
  :: d_step { !is_commit_sent[attempt] && (was_staged[attempt] || BUG_NO_HOME_VOTE) &&
              (TWO_SHARDS || is_grant_sent[AT(MIDDLE, attempt)]) && is_grant_sent[AT(LAST, attempt)] ->
       send_commit(HOME) }
  :: d_step { !is_abort_sent[attempt] && (is_refusal_sent[attempt] || (BUG_ABORT_ALONE && was_staged[attempt] && !is_commit_sent[attempt])) ->
       has_replied_guardfailed = has_replied_guardfailed || (BUG_EARLY_GUARDFAILED && was_staged[attempt] && is_guard_false_sent[attempt]);
       send_abort() }
  /* An attempt without a record is aborted. Nothing is logged: its STAGE cannot reappear. */
  :: d_step { !is_abort_sent[attempt] && (vote[AT(0, attempt)] == INTENT || vote[AT(1, attempt)] == INTENT) &&
              (BUG_OLD_TERM_ABORTS || ((record_state == 0 || record_attempt != attempt) && (!IS_IN_FLIGHT(attempt) || BUG_IN_FLIGHT_ABORTS))) ->
       send_abort() }

  /* An outcome changes only the STAGED record of its own attempt. */
  :: d_step { CAN_FINISH && is_commit_sent[attempt] -> commit_entry(HOME, COMMIT) }
  :: d_step { CAN_FINISH && is_abort_sent[attempt] -> commit_entry(HOME, ABORT) }
  :: d_step { (CAN_FINISH || (BUG_UNCONDITIONAL_FAILED && entry_kind[HOME] == 0 && record_state == STAGED)) && is_guard_false_sent[attempt] ->
       commit_entry(HOME, FAIL) }
  :: d_step { IS_NEXT(HOME, ABORT) -> record_state = 0; record_attempt = 0; finish_apply(HOME) }
  /* A final record answers all requests, with either digest. */
  :: d_step { IS_NEXT(HOME, COMMIT) ->
       record_state = COMMITTED;
       effect_count[AT(HOME, attempt)]++;
       has_replied_ok[1 - digest[attempt]] = has_replied_ok[1 - digest[attempt]] || BUG_NO_DIGEST;
       has_replied_idconflict[1 - digest[attempt]] = true;
       finish_apply(HOME) }
  :: d_step { IS_NEXT(HOME, FAIL) -> apply_failure() }

  /* The watermark passes an attempt that is neither in flight nor STAGED in the applied state. */
  :: d_step { sent_watermark == attempt && attempt < started_count && !IS_IN_FLIGHT(attempt) &&
              (!HAS_RECORD(STAGED, attempt) || (BUG_EARLY_WATERMARK && is_commit_sent[attempt])) ->
       sent_watermark++ }
  /* After the retention, a record is dropped if no participant's applied state has its intent. */
  :: d_step { IS_FINAL && record_attempt == attempt && entry_kind[HOME] == 0 &&
              (BUG_DROP_RECORD_EARLY || (vote[AT(0, attempt)] != INTENT && vote[AT(1, attempt)] != INTENT)) ->
       printf("home drops the record\n");
       is_retention_over = true;
       record_state = 0;
       record_attempt = 0;
       check_invariants() }
  od
}

#define SELF AT(shard, attempt)
#define IS_RECLAIMED (attempt < watermark[shard] || is_barred[SELF])

inline refuse_attempt(reason, is_stored) {
  printf("shard %d votes %e\n", shard, reason);
  vote[SELF] = (is_stored -> REFUSED : 0);
  is_refusal_sent[attempt] = true;
  is_guard_false_sent[attempt] = is_guard_false_sent[attempt] || reason == GUARD_FALSE;
  finish_apply(shard)
}

#define IS_DIRECT (is_linear[attempt] && shard == LAST)
#define IS_RELAY (has_home_forwarded[attempt] && shard == MIDDLE)
#define CAN_REFUSE (!BUG_VOTE_BEFORE_APPLY && !BUG_FORWARD_BEFORE_GRANT)

inline grant_intent() {
  vote[SELF] = INTENT;
  is_grant_sent[SELF] = true;
  finish_apply(shard)
}

inline apply_direct_write(is_delivered) {
  effect_count[SELF]++;
  vote[SELF] = (BUG_DIRECT_NO_EVIDENCE -> 0 : EVIDENCE);
  is_grant_sent[SELF] = true;
  finish_apply(shard);
  if :: is_delivered -> send_commit(LAST) :: else fi
}

/* Entries that would change nothing, such as a prepare or fence after a vote, are omitted. */
proctype run_participant(byte shard; byte attempt) {
end:
  do
  :: d_step { entry_kind[shard] == 0 && is_prepare_sent[SELF] && vote[SELF] == 0 &&
              (!IS_RECLAIMED || BUG_PREPARE_BELOW_WATERMARK || (BUG_DIRECT_AFTER_RECLAIM && IS_DIRECT && effect_count[SELF] > 0)) ->
       if :: BUG_FORWARD_BEFORE_GRANT && IS_RELAY -> is_prepare_sent[AT(LAST, attempt)] = true :: else fi;
       is_grant_sent[SELF] = is_grant_sent[SELF] || BUG_VOTE_BEFORE_APPLY;
       commit_entry(shard, PREPARE) }
  :: d_step { IS_NEXT(shard, PREPARE) && !IS_DIRECT -> grant_intent() }
  :: d_step { IS_NEXT(shard, PREPARE) && IS_DIRECT -> apply_direct_write(false) }
  :: d_step { IS_NEXT(shard, PREPARE) && IS_DIRECT -> apply_direct_write(true) }
  :: d_step { IS_NEXT(shard, PREPARE) && CAN_REFUSE -> refuse_attempt(REFUSED, !BUG_REFUSAL_NOT_STORED) }
  :: d_step { IS_NEXT(shard, PREPARE) && CAN_REFUSE -> refuse_attempt(GUARD_FALSE, !BUG_REFUSAL_NOT_STORED) }
#if BUG_CHECK_ON_ARRIVAL
  :: d_step { IS_DIRECT && is_prepare_sent[SELF] && vote[SELF] == 0 && !IS_RECLAIMED && !is_forward_queued[attempt] -> is_forward_queued[attempt] = true }
  :: d_step { IS_DIRECT && is_forward_queued[attempt] && entry_kind[shard] == 0 && was_staged[attempt] ->
       is_forward_queued[attempt] = false;
       commit_entry(shard, PREPARE) }
#elif BUG_FORWARD_AFTER_REFUSAL
  :: d_step { IS_RELAY && is_prepare_sent[SELF] && vote[SELF] == REFUSED && !is_prepare_sent[AT(LAST, attempt)] -> is_prepare_sent[AT(LAST, attempt)] = true }
#elif BUG_RECLAIMED_IS_COMMIT
  :: d_step { IS_DIRECT && is_prepare_sent[SELF] && IS_RECLAIMED && !is_commit_sent[attempt] -> send_commit(LAST) }
#elif BUG_MIDDLE_ABORTS_ALONE
  :: d_step { IS_RELAY && vote[SELF] == INTENT && !is_refusal_sent[attempt] -> is_refusal_sent[attempt] = true }
#endif

  /* A home leader may fence at any time after STAGE. A fence is a refusal if there is no vote. */
  :: d_step { entry_kind[shard] == 0 && was_staged[attempt] && vote[SELF] == 0 && !IS_RECLAIMED && !BUG_NO_FENCE -> commit_entry(shard, FENCE) }
  :: d_step { IS_NEXT(shard, FENCE) -> refuse_attempt(REFUSED, !BUG_FENCE_NOT_STORED) }
  :: d_step { entry_kind[shard] == 0 && attempt == 0 && started_count > 0 && vote[SELF] == 0 && !IS_RECLAIMED -> is_barred[SELF] = true }
  :: d_step { (HAS_RECORD(STAGED, attempt) || BUG_RECLAIMED_IS_REFUSAL) && was_staged[attempt] && vote[SELF] == 0 && IS_RECLAIMED && !is_refusal_sent[attempt] ->
       printf("shard %d refuses reclaimed attempt %d\n", shard, attempt);
       is_refusal_sent[attempt] = true }

  :: d_step { entry_kind[shard] == 0 && vote[SELF] == INTENT && is_commit_sent[attempt] -> commit_entry(shard, COMMIT) }
  :: d_step { entry_kind[shard] == 0 && vote[SELF] == INTENT && is_abort_sent[attempt] -> commit_entry(shard, ABORT) }
  :: d_step { IS_NEXT(shard, COMMIT) ->
       effect_count[SELF]++;
       vote[SELF] = (IS_RECLAIMED || BUG_NO_EVIDENCE -> 0 : EVIDENCE);
       finish_apply(shard) }
  :: d_step { IS_NEXT(shard, ABORT) -> vote[SELF] = (IS_RECLAIMED -> 0 : REFUSED); finish_apply(shard) }

  /* A watermark deletes votes, and never an intent. */
  :: d_step { entry_kind[shard] == 0 && watermark[shard] == attempt && attempt < sent_watermark -> commit_entry(shard, WATERMARK) }
  :: d_step { IS_NEXT(shard, WATERMARK) ->
       watermark[shard]++;
       is_barred[SELF] = false;
       vote[SELF] = (vote[SELF] == INTENT -> INTENT : 0);
       finish_apply(shard) }
  od
}

/* Replaces the cluster by the cut of this instant. The new generation ignores old messages. */
inline restore_cut() {
  printf("cut and restore\n");
  is_restored = true;
  FOR_EACH(loop_index, ATTEMPT_COUNT) {
    effect_count[AT(0, loop_index)] = CUT_COUNT(0, loop_index);
    effect_count[AT(1, loop_index)] = CUT_COUNT(1, loop_index);
    effect_count[AT(HOME, loop_index)] = HOME_CUT_COUNT(loop_index)
  }
  if
  :: record_state == STAGED && !BUG_RESTORE_KEEPS_STAGED ->
       record_state = (IS_COMMITTED(record_attempt) -> COMMITTED : 0);
       record_attempt = (record_state == 0 -> 0 : record_attempt)
  :: else
  fi;
  FOR_EACH(loop_index, 2 * ATTEMPT_COUNT) { vote[loop_index] = 0; is_prepare_sent[loop_index] = false; is_grant_sent[loop_index] = false }
  FOR_EACH(loop_index, 3) { entry_kind[loop_index] = 0; entry_attempt[loop_index] = 0 }
  FOR_EACH(loop_index, ATTEMPT_COUNT) {
    was_staged[loop_index] = HAS_RECORD(STAGED, loop_index);
    has_replied_ok[digest[loop_index]] = has_replied_ok[digest[loop_index]] || HAS_RECORD(COMMITTED, loop_index);
    is_stage_proposed[loop_index] = false; is_linear[loop_index] = false; has_home_forwarded[loop_index] = false;
    is_refusal_sent[loop_index] = false; is_guard_false_sent[loop_index] = false;
    is_commit_sent[loop_index] = false; is_abort_sent[loop_index] = false
  }
  check_invariants()
}

init {
  byte attempt;
  atomic {
    FOR_EACH(attempt, ATTEMPT_COUNT) {
      run run_home(attempt);
      run run_participant(LAST, attempt);
      if :: !TWO_SHARDS -> run run_participant(MIDDLE, attempt) :: else fi
    }
    /* An enabled restore disables timeout, so without skips_restore every terminal state follows one. */
    if :: skips_restore = true :: skip fi
  }
  do
  :: d_step { !is_restored && !skips_restore && started_count > 0 -> restore_cut() }
  :: timeout -> break
  od;
  atomic {
    FOR_EACH(attempt, 2 * ATTEMPT_COUNT) { assert(vote[attempt] == 0) }
    assert(record_state != STAGED);
    assert(!(CHECK_REACHABILITY && is_restored && is_commit_sent[1]));
    assert(!(CHECK_MIXED_SCHEDULES && is_linear[0] && is_grant_sent[AT(MIDDLE, 0)] && !is_linear[1] && is_commit_sent[1]))
  }
}
