/*
 * One snapshot attempt of the barrier: 2 shards, 3 nodes, and a
 * client that writes shard B only after its write to shard A is acknowledged.
 * Asserts P2: a COMPLETE snapshot is causally closed and contains every write
 * acknowledged before the request. The full design includes two checks at CUT: the hold
 * is unbroken after the pin returns, and the leader has applied an entry of its own term.
 *
 * Run (FLAGS is empty for the full design, which must report "errors: 0"):
 *   in an empty directory that holds a copy of this file:
 *   spin $FLAGS -a barrier.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -E -w24
 * Print a counterexample with: spin $FLAGS -t barrier.pml
 *
 * FLAGS that must produce a counterexample:
 *   -DNO_HOLD_CHECK          CUT is accepted after the hold timer fired
 *   -DHOLD_CHECK_BEFORE_PIN  the hold is checked before the pin, but not after it
 *   -DNO_VALIDATE            no quorum check after CUT
 *   -DNO_OWN_TERM            CUT does not require an applied entry of the leader's term
 *   -DCHECK_REACHABILITY     asserts that no attempt completes with both writes after
 *                            an election; the failure shows that the model is not vacuous
 * Other FLAGS: -DNO_ELECTION_ABORT (winning an election does not end a hold),
 *   -DONLY_CAUSALITY or -DONLY_ACKNOWLEDGED (one assertion), -DMAX_ELECTIONS=n.
 *
 * Abstractions: Raft is assumed correct. An election commits its empty entry atomically,
 * and a quorum check is one comparison with the highest term. Followers have no state:
 * the winner of an election may or may not have applied a committed write, which also
 * covers a Raft snapshot installed during a hold. A deposed leader steps down at any
 * time or never, and may then acknowledge its committed proposal at any time.
 * A message is a coordinator phase that a node observes at any later time or never.
 * An abort is an attempt that stops, hence pan -E. A restart is a timer expiry plus a
 * step-down. Not modelled: retries, coordinator failover, relays, configuration changes,
 * reads, TXN, expiry, export, the repository, real time and liveness.
 */
#define NODE_COUNT 3
#define SHARD_COUNT 2
#define SHARD_A 0
#define SHARD_B 1
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 2
#endif
#define REPLICA(node, shard) ((node) * SHARD_COUNT + (shard))
#define IS_MEMBER(node) (is_reported[REPLICA(node, SHARD_A)] || is_reported[REPLICA(node, SHARD_B)])
#define HAS_REACHED(node, step) (!IS_MEMBER(node) || member_step[node] == step)
#define ALL_REACHED(step) (HAS_REACHED(0, step) && HAS_REACHED(1, step) && HAS_REACHED(2, step))
#define REPORT_COUNT(shard) (is_reported[REPLICA(0, shard)] + is_reported[REPLICA(1, shard)] + is_reported[REPLICA(2, shard)])

mtype = { IDLE, PREPARE, ACQUIRE, CUT, PINNING, PINNED, VALIDATED };
/* The client's write at a leader: committed in an earlier term or in its own, or applied. */
mtype = { ABSENT, EARLIER_TERM, OWN_TERM, APPLIED };

byte highest_term[SHARD_COUNT] = 1;
bool is_committed[SHARD_COUNT];                 /* the client's write to that shard */
bool is_acknowledged[SHARD_COUNT];
byte election_count;

byte leader_term[NODE_COUNT * SHARD_COUNT];     /* 0 on a follower; stale on a deposed leader */
bool has_applied_own_term[NODE_COUNT * SHARD_COUNT];
mtype write_state[NODE_COUNT * SHARD_COUNT] = ABSENT;
bool is_reported[NODE_COUNT * SHARD_COUNT];     /* reported as led in PREPARE */

mtype phase = IDLE;
mtype member_step[NODE_COUNT] = IDLE;
bool is_holding[NODE_COUNT];                    /* the apply gate is closed */

bool is_required[SHARD_COUNT];                  /* acknowledged before the request */
bool is_in_piece[SHARD_COUNT];
byte piece_term[SHARD_COUNT];

#ifdef NO_HOLD_CHECK
#define CAN_START_PIN(node) true
#define CAN_FINISH_PIN(node) true
#else
#define CAN_START_PIN(node) is_holding[node]
#ifdef HOLD_CHECK_BEFORE_PIN
#define CAN_FINISH_PIN(node) true
#else
#define CAN_FINISH_PIN(node) is_holding[node]
#endif
#endif

#ifdef NO_OWN_TERM
#define HAS_APPLIED_OWN_TERM(replica) true
#else
#define HAS_APPLIED_OWN_TERM(replica) has_applied_own_term[replica]
#endif
#define CAN_CUT(node, shard) (!is_reported[REPLICA(node, shard)] || (leader_term[REPLICA(node, shard)] != 0 && HAS_APPLIED_OWN_TERM(REPLICA(node, shard))))

#ifdef NO_VALIDATE
#define IS_VALID(node, shard) true
#else
#define IS_VALID(node, shard) (!is_reported[REPLICA(node, shard)] || piece_term[shard] == highest_term[shard])
#endif

inline win_election(node, shard, initial_write_state) {
  election_count++;
  highest_term[shard]++;
  leader_term[REPLICA(node, shard)] = highest_term[shard];
  write_state[REPLICA(node, shard)] = (is_committed[shard] -> initial_write_state : ABSENT);
#ifndef NO_ELECTION_ABORT
  is_holding[node] = false;
#endif
  printf("node %d wins shard %d in term %d\n", node, shard, highest_term[shard])
}

#define SELF REPLICA(node, shard)
proctype run_replica(byte node; byte shard) {
  do
  :: d_step { !is_holding[node] && leader_term[SELF] != 0 && !has_applied_own_term[SELF] && write_state[SELF] != EARLIER_TERM ->
       has_applied_own_term[SELF] = true }
  :: d_step { !is_holding[node] && (write_state[SELF] == EARLIER_TERM || (write_state[SELF] == OWN_TERM && has_applied_own_term[SELF])) ->
       write_state[SELF] = APPLIED }
  :: d_step { election_count < MAX_ELECTIONS && leader_term[SELF] == 0 -> win_election(node, shard, EARLIER_TERM) }
  :: d_step { election_count < MAX_ELECTIONS && leader_term[SELF] == 0 -> win_election(node, shard, APPLIED) }
  :: d_step { leader_term[SELF] != 0 && leader_term[SELF] < highest_term[shard] ->
       leader_term[SELF] = 0;
       has_applied_own_term[SELF] = false;
       write_state[SELF] = ABSENT }
  od
}

inline record_piece(node, shard) {
  if
  :: is_reported[REPLICA(node, shard)] ->
       piece_term[shard] = leader_term[REPLICA(node, shard)];
       is_in_piece[shard] = write_state[REPLICA(node, shard)] == APPLIED;
       printf("node %d pins shard %d: term %d, contains write %d\n", node, shard, piece_term[shard], is_in_piece[shard])
  :: else
  fi
}

proctype run_member(byte node) {
  do
  /* A leader omits a shard that it does not serve yet, or is handing over. */
  :: atomic { phase == PREPARE && member_step[node] == IDLE ->
       if :: is_reported[REPLICA(node, SHARD_A)] = leader_term[REPLICA(node, SHARD_A)] != 0 :: skip fi;
       if :: is_reported[REPLICA(node, SHARD_B)] = leader_term[REPLICA(node, SHARD_B)] != 0 :: skip fi;
       member_step[node] = PREPARE }
  :: d_step { phase == ACQUIRE && member_step[node] == PREPARE && IS_MEMBER(node) ->
       is_holding[node] = true;
       member_step[node] = ACQUIRE;
       printf("node %d closes its gate\n", node) }
  :: d_step { is_holding[node] ->
       is_holding[node] = false;
       printf("node %d: hold timer fires\n", node) }
  :: d_step { phase == CUT && member_step[node] == ACQUIRE && CAN_START_PIN(node) ->
       member_step[node] = PINNING;
       printf("node %d accepts CUT\n", node) }
  :: d_step { member_step[node] == PINNING && CAN_FINISH_PIN(node) && CAN_CUT(node, SHARD_A) && CAN_CUT(node, SHARD_B) ->
       record_piece(node, SHARD_A);
       record_piece(node, SHARD_B);
       is_holding[node] = false;
       member_step[node] = PINNED }
  :: d_step { member_step[node] == PINNED && IS_VALID(node, SHARD_A) && IS_VALID(node, SHARD_B) ->
       member_step[node] = VALIDATED }
  od
}

/* The current leader commits the write. It acknowledges after apply, even if deposed since. */
inline write_shard(shard) {
  d_step {
    proposer = 0;
    do
    :: leader_term[REPLICA(proposer, shard)] == highest_term[shard] -> break
    :: else -> proposer++
    od;
    is_committed[shard] = true;
    write_state[REPLICA(proposer, shard)] = OWN_TERM
  }
  d_step { write_state[REPLICA(proposer, shard)] == APPLIED || leader_term[REPLICA(proposer, shard)] == 0 ->
    is_acknowledged[shard] = true;
    printf("node %d acknowledges the write to shard %d\n", proposer, shard);
    proposer = 0 }
}

proctype run_client() {
  byte proposer;
  write_shard(SHARD_A);
  write_shard(SHARD_B)
}

proctype run_coordinator() {
  d_step {
    is_required[SHARD_A] = is_acknowledged[SHARD_A];
    is_required[SHARD_B] = is_acknowledged[SHARD_B];
    phase = PREPARE;
    printf("snapshot requested\n") }
  /* A node that has not answered PREPARE is treated as down and is not a member. */
  d_step { REPORT_COUNT(SHARD_A) == 1 && REPORT_COUNT(SHARD_B) == 1 -> phase = ACQUIRE }
  d_step { ALL_REACHED(ACQUIRE) -> phase = CUT }
  d_step { ALL_REACHED(VALIDATED) ->
    printf("snapshot COMPLETE\n");
#ifndef ONLY_ACKNOWLEDGED
    assert(!is_in_piece[SHARD_B] || is_in_piece[SHARD_A]);
#endif
#ifndef ONLY_CAUSALITY
    assert(!is_required[SHARD_A] || is_in_piece[SHARD_A]);
    assert(!is_required[SHARD_B] || is_in_piece[SHARD_B]);
#endif
#ifdef CHECK_REACHABILITY
    assert(!(election_count > 0 && is_in_piece[SHARD_A] && is_in_piece[SHARD_B]));
#endif
  }
}

init {
  atomic {
    leader_term[REPLICA(0, SHARD_A)] = 1;
    leader_term[REPLICA(1, SHARD_B)] = 1;
    has_applied_own_term[REPLICA(0, SHARD_A)] = true;
    has_applied_own_term[REPLICA(1, SHARD_B)] = true;
    run run_coordinator();
    run run_member(0); run run_replica(0, SHARD_A); run run_replica(0, SHARD_B);
    run run_member(1); run run_replica(1, SHARD_A); run run_replica(1, SHARD_B);
    run run_member(2); run run_replica(2, SHARD_A); run run_replica(2, SHARD_B);
    run run_client()
  }
}
