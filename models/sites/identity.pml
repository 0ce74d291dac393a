/*
 * Declared identity. Index 0 is production, and index 1 is a clone of its disks and its configuration, made at
 * any step. Each rule is followed by the mutants that break it.
 *
 * 1. Name. A disk is used only under its stored deployment name, which defaults to the advertised address.
 *    `fork` gives it another cluster id and no repository.
 *      NO_NAME_CHECK, FORK_KEEPS_ID
 * 2. Address. A process takes part only if it answers at its advertised address itself.
 *      NO_ADDRESS_CHECK
 * 3. Move delay. A quorum of witnesses is all peers, or the repository and one peer. At another address than the
 *    stored one, a process waits until a quorum has answered for 30 s. It stores the address only after rule 5.
 *    A running node appends to its log every 5 s, even when idle, so the delay makes its clones outdated.
 *      NO_MOVE_DELAY, DELAY_WITHOUT_QUORUM, EARLY_ADDRESS, NO_IDLE_APPEND
 * 4. Claims. A claim is the next number and a random token, stored before it is sent. A witness accepts one token
 *    for each number. The number advances only after the acceptance. A claim that was found on the disk is
 *    completed but authorizes nothing, so a new one follows. Once a claim is complete, another token of its
 *    number has lost, and is no objection.
 *      INHERITED_START_COUNTS, INHERITED_INCARNATION_COUNTS, DISCARD_INHERITED_CLAIM, SKIP_NUMBERS
 * 5. Start. Before a process votes, a quorum confirms that it has seen no later state of the node, and then a
 *    quorum accepts a claim of the node's next start.
 *      NO_START_CLAIM, CLAIM_BEFORE_CHECK, SINGLE_WITNESS
 * 6. Rebuild. An outdated disk is rebuilt unaided only at the address at which its node ran last.
 *      REBUILD_AT_ANY_ADDRESS
 * 7. First lease. A process may take leases once any peer that may do so has accepted its start, or once it has
 *    read that the repository has no later state of its system group. If the repository does not answer, it may
 *    once all peers have accepted its start, and rule 8 applies when the repository returns. Failed renewals stop
 *    only backups. The incarnation stands for that state here. The code compares the coordinator's record, which
 *    is written as often.
 *      FIRST_LEASE_FROM_COORDINATOR, NO_INCARNATION_CHECK, OUTAGE_BLOCKS_START, OUTAGE_SKIPS_CHECK, OUTAGE_SKIPS_OBSERVATION
 * 8. Incarnation. The coordinator claims an incarnation in the repository every 5 s. After a restart of all nodes,
 *    an `adopt` or a re-formed system group, a cluster writes nothing there, not even a start, until it has
 *    read the same newest incarnation for 12.5 s. Fences, cuts and deletions also need an accepted claim.
 *      NO_OBSERVATION, OBSERVATION_DURING_OUTAGE, ADOPT_SKIPS_OBSERVATION
 *
 * is_ambiguous is set if production stays silent for a whole delay of rule 3 or 8 although the witnesses answer.
 * A clone with production's name is then indistinguishable from a restart of production. That includes a
 * simultaneous restart of production and of a clone with the same addresses in another network.
 *
 * Assertions:
 *   is_isolated   unless is_ambiguous, a clone never votes, joins or writes; one with another name or id never does
 *   is_available  unless is_ambiguous, production is never refused; an outage of the repository never stops it
 *   is_exclusive  even if is_ambiguous, no incarnation authorizes both clusters, and two processes vote as one
 *                 node only if one of them was alive and cut off for a whole delay
 *   is_current    a cluster that reaches the repository starts from the newest incarnation, and each incarnation follows the newest one
 * CHECK_NODE_TAKEOVER, CHECK_DOUBLE_VOTER, CHECK_SERIES_TAKEOVER and CHECK_OUTDATED_SERVICE show that the exceptions
 * are not empty.
 *
 * Abstractions: there are two separate scenarios. In run_node, the clone of one disk reaches production's
 * witnesses, which keep their state. In run_cluster, a clone of all disks reaches only the repository, and a
 * system group is one durable state. A delay is one step. A clone never gets an address that production has
 * left. Claims are never deleted. Rules 1 and 2 and the peer clause of rule 7 are only restated.
 */
#define MAX_START 3
#define MAX_SEQUENCE 2
#define MAX_INCARNATION 4
#define REPOSITORY 2
#define other (1 - self)

mtype = { ABSENT, STOPPED, DELAYED, CHECKING, CLAIMING, RUNNING, WITHOUT_REPOSITORY, SUPERSEDED, IDENTICAL, RENAMED, FORKED };

/* token is 1 + the index of the side that drew it. A side draws once for each number. */
typedef Disk { byte number, token, previous_token, sequence, address; bool is_pending };
Disk disk[2];
mtype state[2] = ABSENT, clone_kind;
byte address[2], accepted_set[2], observed_number[2], last_address;
bool is_inherited[2], is_ambiguous, was_cut_off;

/* Witnesses 0 and 1 are peers. In run_cluster, the repository's claim is the newest incarnation. */
typedef Witness { byte number, token, sequence };
Witness witness[3];
byte authorized_number[2];
hidden byte witness_index, is_isolated, is_available, is_exclusive, is_current, is_unreached;

#define this disk[self]
#define has_same_claim(w) (witness[w].number == this.number && witness[w].token == this.token)
#define is_acceptable(w) (witness[w].number < this.number || has_same_claim(w))
#define has_losing_claim(w) (witness[w].number == this.number && !this.is_pending)
#define is_confirmed(w) ((is_acceptable(w) || has_losing_claim(w)) && witness[w].sequence <= this.sequence)
#define contains(set, w) ((set >> (w)) & 1)

#if defined(SINGLE_WITNESS)
#define is_quorum(set) (set != 0)
#else
#define is_quorum(set) (contains(set, 0) + contains(set, 1) + contains(set, REPOSITORY) >= 2)
#endif

#if defined(NO_NAME_CHECK)
#define has_identity (self == 0 || clone_kind != FORKED)
#elif defined(FORK_KEEPS_ID)
#define has_identity (self == 0 || clone_kind != RENAMED)
#else
#define has_identity (self == 0 || clone_kind == IDENTICAL)
#endif

inline check_isolation() { is_isolated = self == 0 || is_ambiguous && clone_kind == IDENTICAL; assert(is_isolated) }
inline check_refusal() { is_available = self == 1 || is_ambiguous && state[1] != ABSENT; assert(is_available) }

inline stop_process() { state[self] = STOPPED; accepted_set[self] = 0; observed_number[self] = 0; is_inherited[self] = this.is_pending }

inline store_claim() {
  this.number++; this.previous_token = this.token; this.token = 1 + self; this.is_pending = true; is_inherited[self] = false
}

inline accept_claim(w) { witness[w].number = this.number; witness[w].token = this.token }

inline refuse_node() {
  check_refusal();
#if !defined(REBUILD_AT_ANY_ADDRESS)
  if :: address[self] == last_address -> check_isolation() :: else fi;
#else
  check_isolation();
#endif
  stop_process()
}

inline start_node(new_address) {
  address[self] = new_address;
#if defined(NO_MOVE_DELAY)
  state[self] = CHECKING;
#else
  state[self] = (address[self] == this.address -> CHECKING : DELAYED);
#endif
#if defined(EARLY_ADDRESS)
  this.address = address[self];
#endif
}

inline ask_witness(w) {
  if
  :: state[self] == CHECKING && is_confirmed(w) -> accepted_set[self] = accepted_set[self] | 1 << w;
#if defined(CLAIM_BEFORE_CHECK) /* The clone's claim reaches a witness before a quorum has confirmed its disk. */
       if :: self == 1 -> witness[w].number = this.number + 1; witness[w].token = 1 + self :: else fi
#endif
  :: state[self] == CLAIMING && is_acceptable(w) -> accept_claim(w); accepted_set[self] = accepted_set[self] | 1 << w
  :: else -> refuse_node()
  fi
}

inline admit_node() {
  check_isolation();
  is_exclusive = state[other] != RUNNING || was_cut_off; assert(is_exclusive);
#if defined(CHECK_NODE_TAKEOVER)
  is_unreached = self == 0; assert(is_unreached);
#elif defined(CHECK_DOUBLE_VOTER)
  is_unreached = state[other] != RUNNING; assert(is_unreached);
#endif
  state[self] = RUNNING; this.address = address[self]; last_address = address[self]
}

#define may_ask(w) ((state[self] == CHECKING || state[self] == CLAIMING && this.is_pending) && !contains(accepted_set[self], w))

/* During the delay of self, the running process appends to its log, and all witnesses but absent_witness see that. */
inline observe_running_node(absent_witness) {
#if !defined(NO_IDLE_APPEND)
  disk[other].sequence++;
#endif
  for (witness_index : 0 .. 2) {
    if
    :: witness_index != absent_witness && witness[witness_index].sequence < disk[other].sequence -> witness[witness_index].sequence = disk[other].sequence
    :: else
    fi
  }
  state[self] = CHECKING
}

proctype run_node(bit self) {
  do
  /* Production has the addresses 0 and 1, and the clone has 2. */
  :: d_step { state[self] == STOPPED && has_identity -> start_node(2 * self) }
  :: d_step { state[self] == STOPPED && self == 0 -> start_node(1) }
#if defined(NO_ADDRESS_CHECK)
  :: d_step { state[self] == STOPPED && has_identity -> start_node(this.address) }
#endif
  :: d_step { state[self] != ABSENT && state[self] != STOPPED -> stop_process() }

  /* The move delay ends. Meanwhile the other process has run with a quorum, or has been silent. */
  :: atomic { state[self] == DELAYED && state[other] == RUNNING && disk[other].sequence < MAX_SEQUENCE ->
       if :: d_step { observe_running_node(0) } :: d_step { observe_running_node(1) } :: d_step { observe_running_node(REPOSITORY) } fi }
  :: d_step { state[self] == DELAYED ->
       is_ambiguous = is_ambiguous || self == 1;
       was_cut_off = was_cut_off || state[other] == CLAIMING || state[other] == RUNNING;
       state[self] = CHECKING }
#if defined(DELAY_WITHOUT_QUORUM)
  :: d_step { state[self] == DELAYED && state[other] == STOPPED -> state[self] = CHECKING }
#endif

  :: d_step { may_ask(0) -> ask_witness(0) }
  :: d_step { may_ask(1) -> ask_witness(1) }
  :: d_step { may_ask(REPOSITORY) -> ask_witness(REPOSITORY) }
  :: d_step { state[self] == CHECKING && is_quorum(accepted_set[self]) -> accepted_set[self] = 0;
#if defined(NO_START_CLAIM)
       admit_node()
#else
       state[self] = CLAIMING
#endif
     }
  :: d_step { state[self] == CLAIMING && !this.is_pending && this.number < MAX_START -> store_claim(); this.previous_token = 0 }
#if defined(DISCARD_INHERITED_CLAIM)
  :: d_step { state[self] == STOPPED && is_inherited[self] -> this.token = 3 + self }
#endif
  :: d_step { state[self] == CLAIMING && is_quorum(accepted_set[self]) -> accepted_set[self] = 0; this.is_pending = false;
#if defined(INHERITED_START_COUNTS)
       is_inherited[self] = false;
#endif
       if :: !is_inherited[self] -> admit_node() :: else fi }
  od
}

#define newest_number witness[REPOSITORY].number
#define is_renewing (state[self] == CLAIMING || state[self] == RUNNING)

inline start_cluster() {
  is_current = is_acceptable(REPOSITORY); assert(is_current);
#if defined(NO_OBSERVATION)
  state[self] = CLAIMING
#else
  state[self] = DELAYED; observed_number[self] = newest_number
#endif
}

/* A cluster serves in every state after STOPPED. It fences, cuts and deletes only in RUNNING. */
proctype run_cluster(bit self) {
  bool may_coordinator_take_lease;
  do
  :: d_step { state[self] == STOPPED && has_identity ->
#if defined(NO_INCARNATION_CHECK)
       start_cluster()
#else
       if :: is_acceptable(REPOSITORY) -> start_cluster() :: else -> check_refusal() fi
#endif
     }
  :: d_step { state[self] == STOPPED && self == 1 && has_identity -> /* `accept-disk` or `shard recover` in the clone. */
       this.number = newest_number; this.token = witness[REPOSITORY].token; this.is_pending = false; start_cluster();
#if defined(ADOPT_SKIPS_OBSERVATION)
       state[self] = CLAIMING
#endif
     }
  :: d_step { state[self] != ABSENT && state[self] != STOPPED -> stop_process() }

  /* All nodes restart and confirm each other during an outage of the repository. */
  :: d_step { state[self] == STOPPED && has_identity ->
#if defined(OUTAGE_BLOCKS_START)
       check_refusal();
#elif defined(CHECK_OUTDATED_SERVICE)
       is_unreached = is_acceptable(REPOSITORY); assert(is_unreached);
#endif
       state[self] = WITHOUT_REPOSITORY }
  :: d_step { state[self] == WITHOUT_REPOSITORY ->
#if defined(OUTAGE_SKIPS_CHECK)
       start_cluster()
#elif defined(OUTAGE_SKIPS_OBSERVATION)
       state[self] = (is_acceptable(REPOSITORY) -> CLAIMING : SUPERSEDED)
#else
       if :: is_acceptable(REPOSITORY) -> start_cluster() :: else -> check_refusal(); state[self] = SUPERSEDED fi
#endif
     }

  /* The observation ends. A running cluster that reaches the repository has renewed meanwhile. */
  :: d_step { state[self] == DELAYED ->
       if
       :: newest_number == observed_number[self] -> is_ambiguous = is_ambiguous || self == 1; state[self] = CLAIMING
       :: else -> check_refusal(); state[self] = SUPERSEDED
       fi }
#if defined(OBSERVATION_DURING_OUTAGE)
  :: d_step { state[self] == DELAYED && newest_number == observed_number[self] -> state[self] = CLAIMING }
#endif

  :: d_step { is_renewing && !this.is_pending && this.number < MAX_INCARNATION -> store_claim() }
#if defined(SKIP_NUMBERS)
  :: d_step { is_renewing && this.is_pending && this.number < MAX_INCARNATION && self == 0 && witness[REPOSITORY].token == 2 ->
       this.number++ }
#endif
  :: d_step { is_renewing && this.is_pending && newest_number < this.number ->
       check_isolation();
       is_current = this.previous_token == witness[REPOSITORY].token; assert(is_current);
       accept_claim(REPOSITORY) }
  :: d_step { is_renewing && this.is_pending && has_same_claim(REPOSITORY) -> this.is_pending = false;
#if defined(INHERITED_INCARNATION_COUNTS)
       is_inherited[self] = false;
#endif
       if
       :: !is_inherited[self] ->
            check_isolation();
            is_exclusive = authorized_number[other] < this.number; assert(is_exclusive);
#if defined(CHECK_SERIES_TAKEOVER)
            is_unreached = self == 0; assert(is_unreached);
#endif
            state[self] = RUNNING; authorized_number[self] = this.number
       :: else
       fi }
  :: d_step { is_renewing && this.is_pending && !is_acceptable(REPOSITORY) -> check_refusal(); state[self] = SUPERSEDED }

  /* One node restarts while its peers serve, and is elected coordinator before it has a lease. */
  :: atomic { state[self] == RUNNING ->
       if
       :: may_coordinator_take_lease = true /* A serving peer has accepted its start. */
#if defined(FIRST_LEASE_FROM_COORDINATOR)
       :: skip /* Only a renewal counts, and the repository is down. */
#endif
       fi;
       d_step { is_available = may_coordinator_take_lease; assert(is_available); may_coordinator_take_lease = false } }
  od
}

init {
  atomic {
    state[0] = RUNNING;
    if :: run run_cluster(0); run run_cluster(1) :: run run_node(0); run run_node(1) fi
  }
  atomic {
    if :: clone_kind = IDENTICAL :: clone_kind = RENAMED :: clone_kind = FORKED fi;
    disk[1].number = disk[0].number; disk[1].token = disk[0].token; disk[1].previous_token = disk[0].previous_token;
    disk[1].sequence = disk[0].sequence; disk[1].address = disk[0].address; disk[1].is_pending = disk[0].is_pending;
    is_inherited[1] = disk[0].is_pending; state[1] = STOPPED
  }
}
