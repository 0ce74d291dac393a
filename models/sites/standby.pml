/*
 * A primary and a standby site, each with its own repository. The sites can exchange their roles twice.
 * Each rule is followed by the mutants that break it.
 *
 * 1. Lease. There is one kind of lease. It counts from the request, and is checked after the commit of a write.
 *    A node renews it with the coordinator, or by reading that the repository has no fence, which it reads
 *    even if it knows of no standby. While a standby is registered, the coordinator renews its own lease only
 *    with the repository or with the standby, and grants only the remainder. The coordinator of either site
 *    confirms its leadership with a quorum before each grant.
 *      LEASE_FROM_REPLY, CHECK_BEFORE_COMMIT, NODE_IGNORES_FENCE, FULL_NODE_LEASE, DEPOSED_PRIMARY_GRANTS,
 *      DEPOSED_STANDBY_GRANTS, REPOSITORY_ONLY, STANDBY_ONLY
 * 2. First lease. After a restart of all nodes of a primary with a standby, only the standby grants it.
 *    Otherwise a process that has had a lease passes that fact to each later coordinator.
 *      FIRST_LEASE_FROM_REPOSITORY
 * 3. Registration. The primary commits a new registration number before the standby accepts it. Every message
 *    has that number, and a lease request also delivers the registration.
 *      EARLY_REGISTRATION, STALE_CONSENT, STALE_SWITCHOVER
 * 4. Outcome. Each registration has one create-if-absent object in the primary's repository, which is never
 *    deleted: PROMOTED, which is the fence, or DETACHED.
 *      SEPARATE_OUTCOMES
 * 5. Promote. The standby commits that it never again grants, consents or rejects. It creates PROMOTED, waits
 *    out the lease, applies the newest cut, commits that cut as its base, and serves without a standby.
 *    A new coordinator repeats the wait. --source-stopped skips only the object and the newest cut.
 *      VOLATILE_PROMOTION, NO_FENCE, WAIT_BEFORE_FENCE, SUCCESSOR_SKIPS_WAIT, SOURCE_STOPPED_SKIPS_WAIT
 * 6. Detach. The registration ends once DETACHED exists, or the standby has committed its consent.
 *      UNILATERAL_DETACH
 * 7. Switchover. The primary numbers the attempt, fences its shards in their logs, and then publishes the final
 *    cut. The standby promotes to that cut, without the wait. The primary unfences only after the standby has
 *    committed the rejection of that attempt, or after a detach.
 *      CUT_BEFORE_SHARD_FENCE, VOLATILE_SHARD_FENCE, SKIP_FINAL_CUT, SWITCHOVER_WITHOUT_OUTCOME,
 *      UNILATERAL_CANCEL, STALE_REJECTION
 * 8. Cuts. The standby stores a whole cut before it applies any part, and finishes it before it serves.
 *      SERVE_PARTIAL_CUT
 * 9. Rewind. A former primary returns to the new primary's base, and is then registered by rule 3.
 *      REWIND_TO_OWN_CUT
 *
 * Assertions:
 *   is_exclusive  only the site that started to serve last can acknowledge a write
 *   is_lossless   after a switchover the new primary has every write of the former one
 *   is_exact      a site that finishes a cut or starts to serve holds exactly one published cut
 *   is_available  until a promotion starts, the repository and the standby each suffice for a running primary
 *
 * --source-stopped assumes that the primary is stopped at that moment or that its repository never returns,
 * and that DETACHED is not created for that registration. FALSE_SOURCE_STOPPED and DETACH_WITH_SOURCE_STOPPED
 * drop these assumptions, and fail. CHECK_REACHABILITY shows a promotion, a rewind and a switchover back.
 *
 * Abstractions: a system group is one durable state, and a site has one node besides its coordinator. A message
 * is a variable that the receiver reads at any later time, or never. Clocks have equal rates. A write changes
 * both shards atomically, a state is a bit set of writes, and applying a cut adds its writes.
 */
#define DURATION 2
#define MAX_REGISTRATION 2
#define MAX_ATTEMPT 2
#define MAX_WRITE_COUNT 2
#define NO_CUT 255
#define other (1 - self)

mtype = { PRIMARY, UNREGISTERED, STANDBY, PROMOTING, PROMOTED, DETACHED, FAILOVER, SOURCE_STOPPED, SWITCHOVER };

typedef Site {
  mtype role, mode;
  byte registration, shard[2], stored_cut, decided_cut = NO_CUT;
  bool has_standby, has_fenced_shards;
  /* Volatile state. The times count down. */
  byte coordinator_lease, node_lease, wait_time;
  bool is_waiting, is_stopped, has_had_lease;
  /* The site's repository. */
  byte published_cut;
  bool is_repository_lost
};
Site site[2];
#define this site[self]
#define peer site[other]

mtype outcome[MAX_REGISTRATION + 1];
/* Messages. standby_of holds 1 + the index of a site. */
byte standby_of[MAX_REGISTRATION + 2], consented_registration, promoted_registration, base_cut;
byte attempt, rejected_attempt, final_cut[MAX_ATTEMPT + 1], attempt_registration[MAX_ATTEMPT + 1], target_cut;
/* History, for the assertions and the assumptions. */
byte write_count, serving_site;
bool has_skipped_outcome[MAX_REGISTRATION + 1], has_discarded_write;
hidden byte is_exclusive, is_lossless, is_exact, is_available, is_unreached;

#define is_running_primary (this.role == PRIMARY && !this.is_stopped)
#define has_fence (outcome[this.registration] == PROMOTED && standby_of[this.registration] == 1 + other)
#define has_applied_cut (this.shard[0] == this.stored_cut && this.shard[1] == this.stored_cut)
#define is_applying_cut ((this.stored_cut & ~this.shard[1]) != 0)

#if defined(STANDBY_ONLY)
#define is_granted_by_repository false
#elif defined(FIRST_LEASE_FROM_REPOSITORY)
#define is_granted_by_repository (!this.is_repository_lost && !has_fence)
#else
#define is_granted_by_repository (!this.is_repository_lost && !has_fence && this.has_had_lease)
#endif

#if defined(REPOSITORY_ONLY)
#define is_granted_by_standby false
#elif defined(DEPOSED_STANDBY_GRANTS)
#define is_granted_by_standby (peer.registration == this.registration)
#else
#define is_granted_by_standby (peer.registration == this.registration && peer.role == STANDBY)
#endif

#if defined(UNILATERAL_DETACH)
#define may_detach true
#elif defined(SEPARATE_OUTCOMES)
#define may_detach (outcome[this.registration] != PROMOTED && !has_skipped_outcome[this.registration])
#elif defined(STALE_CONSENT)
#define may_detach (outcome[this.registration] == DETACHED || consented_registration > 0)
#else
#define may_detach (outcome[this.registration] == DETACHED || consented_registration == this.registration)
#endif

#if defined(UNILATERAL_CANCEL)
#define may_unfence (!has_fence)
#elif defined(STALE_REJECTION)
#define may_unfence (rejected_attempt > 0)
#elif defined(VOLATILE_SHARD_FENCE)
#define may_unfence true
#else
#define may_unfence (rejected_attempt == attempt)
#endif

#if defined(CUT_BEFORE_SHARD_FENCE)
#define is_cut_final true
#else
#define is_cut_final (this.published_cut == this.shard[0])
#endif

#if defined(NO_FENCE)
#define needs_outcome (this.mode == SWITCHOVER)
#elif defined(SWITCHOVER_WITHOUT_OUTCOME)
#define needs_outcome (this.mode == FAILOVER)
#else
#define needs_outcome (this.mode != SOURCE_STOPPED)
#endif
#define is_promotion_decided (!needs_outcome || outcome[this.registration] == PROMOTED)

#if defined(WAIT_BEFORE_FENCE)
#define may_start_wait true
#else
#define may_start_wait is_promotion_decided
#endif

#if defined(SOURCE_STOPPED_SKIPS_WAIT)
#define needs_wait (this.mode == FAILOVER)
#else
#define needs_wait (this.mode != SWITCHOVER)
#endif

#if defined(SERVE_PARTIAL_CUT)
#define has_required_cut (this.mode != SWITCHOVER || this.stored_cut == target_cut)
#elif defined(SKIP_FINAL_CUT)
#define has_required_cut (!is_applying_cut)
#else
#define has_required_cut (!is_applying_cut && (this.mode != SWITCHOVER || this.stored_cut == target_cut))
#endif

#if defined(FALSE_SOURCE_STOPPED)
#define is_source_stopped true
#else
#define is_source_stopped (peer.is_stopped || peer.is_repository_lost)
#endif
#if defined(DETACH_WITH_SOURCE_STOPPED)
#define ASSUME(condition) true
#else
#define ASSUME(condition) (condition)
#endif

inline check_exclusion() { is_exclusive = serving_site == self; assert(is_exclusive) }
inline reset_wait() { this.is_waiting = false; this.wait_time = 0 }
inline start_promotion(new_mode) { this.role = PROMOTING; this.mode = new_mode; reset_wait() }

proctype run_primary(bit self) {
  bool has_stale_state; /* Only mutants use it. */
  do
  /* Leases. */
  :: d_step { is_running_primary && (!this.has_standby || is_granted_by_repository || is_granted_by_standby) ->
       this.coordinator_lease = DURATION; this.has_had_lease = true }
  :: d_step { is_running_primary && this.coordinator_lease > this.node_lease -> this.node_lease = this.coordinator_lease }
  :: d_step { is_running_primary && is_granted_by_repository -> this.node_lease = DURATION }
#if defined(FULL_NODE_LEASE)
  :: d_step { is_running_primary && this.coordinator_lease > 0 -> this.node_lease = DURATION }
#elif defined(LEASE_FROM_REPLY)
  :: d_step { is_running_primary && is_granted_by_standby -> has_stale_state = true }
  :: d_step { is_running_primary && has_stale_state -> has_stale_state = false; this.coordinator_lease = DURATION }
#elif defined(NODE_IGNORES_FENCE) || defined(DEPOSED_PRIMARY_GRANTS) /* Each has missed the registration. */
  :: d_step { is_running_primary && !this.has_standby -> has_stale_state = true }
  :: d_step { is_running_primary && has_stale_state -> this.node_lease = DURATION }
#elif defined(CHECK_BEFORE_COMMIT)
  :: d_step { is_running_primary && this.node_lease > 0 -> has_stale_state = true }
  :: d_step { is_running_primary && has_stale_state && !this.has_fenced_shards -> check_exclusion() }
#endif
  :: d_step { is_running_primary && this.has_had_lease && this.has_standby && peer.role == STANDBY ->
       is_available = (is_granted_by_repository || this.is_repository_lost) &&
         (is_granted_by_standby || peer.registration < this.registration);
       assert(is_available) }

  /* Writes and cuts. A decided cut can reach the repository after the fence. */
  :: d_step { is_running_primary && this.node_lease > 0 && !this.has_fenced_shards ->
       check_exclusion();
       if
       :: write_count < MAX_WRITE_COUNT ->
            this.shard[0] = this.shard[0] | 1 << write_count; this.shard[1] = this.shard[0]; write_count++
       :: else
       fi }
  :: d_step { is_running_primary && this.decided_cut == NO_CUT && this.published_cut != this.shard[0] ->
       this.decided_cut = this.shard[0] }
  :: d_step { this.decided_cut != NO_CUT && !this.is_repository_lost ->
       this.published_cut = this.decided_cut; this.decided_cut = NO_CUT }

  /* Registration and detach. */
  :: d_step { is_running_primary && !this.has_standby && this.registration < MAX_REGISTRATION ->
       this.registration++; this.has_standby = true; standby_of[this.registration] = 1 + other }
  :: d_step { this.has_standby && !this.is_repository_lost && !outcome[this.registration] &&
       ASSUME(!has_skipped_outcome[this.registration]) -> outcome[this.registration] = DETACHED }
  :: d_step { is_running_primary && this.has_standby && may_detach -> this.has_standby = false; this.has_fenced_shards = false }

  /* Switchover and its cancellation. */
  :: d_step { is_running_primary && this.has_standby && !this.has_fenced_shards && attempt < MAX_ATTEMPT ->
       attempt++; this.has_fenced_shards = true }
  :: d_step { is_running_primary && this.has_fenced_shards && !attempt_registration[attempt] && is_cut_final ->
       final_cut[attempt] = this.published_cut; attempt_registration[attempt] = this.registration }
  :: d_step { is_running_primary && this.has_fenced_shards && may_unfence -> this.has_fenced_shards = false }

  /* Rewind. */
  :: d_step { is_running_primary && this.has_standby && promoted_registration == this.registration ->
#if defined(REWIND_TO_OWN_CUT)
       this.shard[0] = this.published_cut;
#else
       this.shard[0] = base_cut;
#endif
#if defined(CHECK_REACHABILITY)
       has_discarded_write = this.shard[1] != base_cut;
#endif
       this.shard[1] = this.shard[0]; this.stored_cut = base_cut; this.decided_cut = NO_CUT; this.published_cut = 0;
       this.role = UNREGISTERED; this.has_standby = false; this.has_fenced_shards = false; this.is_repository_lost = false;
       this.coordinator_lease = 0; this.node_lease = 0; this.has_had_lease = false }

  /* Failures. A change of the coordinator alone only shortens a lease. */
  :: d_step { is_running_primary ->
       this.is_stopped = true; this.coordinator_lease = 0; this.node_lease = 0; this.has_had_lease = false; has_stale_state = false }
  :: d_step { this.is_stopped -> this.is_stopped = false }
  :: d_step { this.role == PRIMARY -> this.is_repository_lost = true }
  od
}

#if defined(STALE_SWITCHOVER)
#define is_requested(number) (number > rejected_attempt && attempt_registration[number] > 0)
#else
#define is_requested(number) (number > rejected_attempt && attempt_registration[number] == this.registration)
#endif

proctype run_standby(bit self) {
  do
  :: d_step { this.role != PRIMARY && standby_of[this.registration + 1] == 1 + self ->
       this.registration++; this.role = STANDBY; this.mode = 0; reset_wait() }
#if defined(EARLY_REGISTRATION)
  :: d_step { this.role == UNREGISTERED && this.registration == 0 -> this.registration++; this.role = STANDBY }
#endif
  :: d_step { this.role == STANDBY -> this.role = UNREGISTERED; consented_registration = this.registration }
  :: d_step { this.role == STANDBY && this.registration == peer.registration -> rejected_attempt = attempt }

  /* Cuts. */
  :: d_step { this.role != PRIMARY && !is_applying_cut && !peer.is_repository_lost ->
       is_exact = has_applied_cut; assert(is_exact);
       this.stored_cut = peer.published_cut }
  :: d_step { this.role != PRIMARY && is_applying_cut ->
       if
       :: this.stored_cut & ~this.shard[0] -> this.shard[0] = this.shard[0] | this.stored_cut
       :: else -> this.shard[1] = this.shard[1] | this.stored_cut
       fi }

  /* Promotion. */
  :: d_step { this.role == STANDBY -> start_promotion(FAILOVER) }
  :: d_step { this.role == STANDBY && is_requested(1) -> start_promotion(SWITCHOVER); target_cut = final_cut[1] }
  :: d_step { this.role == STANDBY && is_requested(2) -> start_promotion(SWITCHOVER); target_cut = final_cut[2] }
  :: d_step { (this.role == STANDBY || this.role == PROMOTING) && is_source_stopped &&
       ASSUME(outcome[this.registration] != DETACHED) ->
       start_promotion(SOURCE_STOPPED); has_skipped_outcome[this.registration] = true; target_cut = 0 }
  :: d_step { this.role == PROMOTING && needs_outcome && !peer.is_repository_lost && !outcome[this.registration] ->
       outcome[this.registration] = PROMOTED }
  :: d_step { this.role == PROMOTING && needs_wait && may_start_wait -> /* A new coordinator repeats this step. */
       this.is_waiting = true; this.wait_time = DURATION }
#if defined(SUCCESSOR_SKIPS_WAIT)
  :: d_step { this.is_waiting -> this.wait_time = 0 }
#elif defined(VOLATILE_PROMOTION) /* A new coordinator grants until it resumes the command. */
  :: d_step { this.role == PROMOTING && peer.role == PRIMARY && !peer.is_stopped -> peer.coordinator_lease = DURATION }
#endif
  :: d_step { this.role == PROMOTING && is_promotion_decided && has_required_cut &&
       (!needs_wait || this.is_waiting && this.wait_time == 0) ->
       is_exact = has_applied_cut; assert(is_exact);
       is_lossless = this.mode != SWITCHOVER || this.shard[0] == peer.shard[0]; assert(is_lossless);
       is_unreached = !(has_discarded_write && this.mode == SWITCHOVER); assert(is_unreached);
       base_cut = this.stored_cut; promoted_registration = this.registration; serving_site = self;
       this.role = PRIMARY; this.published_cut = base_cut; this.has_had_lease = true;
       this.mode = 0; this.stored_cut = 0; target_cut = 0; reset_wait() }
  od
}

#define DECREMENT(time) time = (time > 0 -> time - 1 : 0)
inline advance_clock(index) {
  DECREMENT(site[index].coordinator_lease); DECREMENT(site[index].node_lease); DECREMENT(site[index].wait_time)
}

init {
  atomic {
    site[0].role = PRIMARY; site[1].role = UNREGISTERED;
    run run_primary(0); run run_standby(1); run run_primary(1); run run_standby(0)
  }
  do :: d_step { advance_clock(0); advance_clock(1) } od
}
