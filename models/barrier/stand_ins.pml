/*
 * One shard in one attempt of the barrier: its leader and followers, their logs, acknowledgements in flight,
 * elections, restarts, a replica move and a read. transaction_reads.pml adds transactions, and window.pml time.
 *
 * 1. On ACQUIRE, or before Raft sees a tagged batch, a node closes its gate and pins the shard if it leads it and
 *    has applied an entry of its term. Then it tags its own batches, and confirms.
 * 2. The gate opens on CUT, which the coordinator sends at the instant T. Any other opening discards the pin.
 *    A node that first hears of the attempt after the hold window (-DWINDOW) does the same, with a shorter timer.
 *    A node that serves no shard only tags and confirms.
 * 3. The leader then confirms its term with a quorum. Its pin counts if it has confirmed before T. Otherwise a quorum
 *    of the voters of PREPARE must have, and the leader must have heard no later incarnation of them before its pin.
 *    A restart raises the log sequence in a node's batches above that in its confirmation, and the leader keeps the highest.
 * 4. A read whose view is older than the mark, and whose quorum check ends after the pin, takes its view again. It keeps the
 *    old one if the new one could show a later write of its connection, or cannot be taken. No follower stands in then.
 *
 * Other shards can delay T for any time, so the coordinator checks the coverage afterwards. A COMPLETE cut must satisfy:
 *   ACKNOWLEDGED  It has every write that was acknowledged before the request.
 *   CAUSAL        It has every write that was visible before T, and none that was sent after T. All shards
 *                 share T, so with a write W it has every write that was acknowledged before W was sent.
 *   INSTANT       A read that starts after T shows every write of the cut. With CAUSAL, the cut is then a
 *                 linearizable read of the shard at T. No read shows a write that was sent after it on its connection.
 * -DONLY_ACKNOWLEDGED, -DONLY_CAUSAL and -DONLY_INSTANT select one property. -DNO_READ omits the read.
 *
 * check.sh runs each of the following lines. These must be verified:
 *   -DWRITES=3
 *   -DWRITES=2 -DELECTIONS=1
 *   -DWRITES=2 -DRESTARTS=1
 *   -DWRITES=2 -DMOVE
 *   -DWRITES=2 -DWINDOW
 *   -DWRITES=1 -DNODES=5
 *   -DNO_READ -DWRITES=3 -DELECTIONS=1
 *   -DNO_READ -DWRITES=2 -DELECTIONS=2
 *   -DNO_READ -DWRITES=2 -DELECTIONS=1 -DRESTARTS=1
 *   -DONLY_ACKNOWLEDGED -DWRITES=2 -DELECTIONS=1
 * Each of these removes one rule, and must be refuted:
 *   -DBUG_NO_TAG -DONLY_CAUSAL                        followers do not tag their messages
 *   -DBUG_PIN_AFTER_BATCH -DONLY_CAUSAL               the leader pins after it has handled a tagged message
 *   -DBUG_CONFIRM_BEFORE_TAG -DONLY_CAUSAL            a node confirms before its messages have the tag
 *   -DBUG_NO_HOLD_CHECK -DONLY_CAUSAL                 a pin counts although the gate opened without CUT
 *   -DBUG_HOLD_CHECK_BEFORE_PIN -DONLY_CAUSAL         the gate can open between the check of the hold and the pin
 *   -DBUG_LATE_NODE_IGNORES_TAG -DONLY_CAUSAL -DWINDOW    after the window, a node waits for a "cut" tag with an open gate
 *   -DBUG_LATE_NODE_CUTS_ON_ANY_TAG -DONLY_CAUSAL -DWINDOW
 *   -DBUG_SMALL_SET -DONLY_CAUSAL                     one follower less than a quorum stands in
 *   -DBUG_SMALL_SET -DONLY_CAUSAL -DNODES=5 -DWRITES=1
 *   -DBUG_LATE_CONFIRMATION -DONLY_CAUSAL             a confirmation after T counts
 *   -DBUG_NO_VALIDATE -DONLY_ACKNOWLEDGED -DELECTIONS=1
 *   -DBUG_NO_OWN_TERM -DONLY_ACKNOWLEDGED -DELECTIONS=1
 *   -DBUG_NO_INCARNATION_CHECK -DONLY_CAUSAL -DRESTARTS=1
 *   -DBUG_LAST_INCARNATION -DONLY_CAUSAL -DRESTARTS=1     a delayed batch replaces the incarnation that the leader has heard
 *   -DBUG_LATE_PREPARE -DONLY_CAUSAL -DRESTARTS=1         the leader forgets it on PREPARE, which can arrive after T
 *   -DBUG_NO_MEMBERSHIP_CHECK -DONLY_CAUSAL -DMOVE
 *   -DBUG_LEARNER_COUNTS -DONLY_CAUSAL -DMOVE
 *   -DBUG_NO_REPEATED_VIEW -DONLY_INSTANT             a read ignores the pin
 *   -DBUG_UNTAGGED_TERM_REPLY -DONLY_INSTANT          the reply to a quorum check has no tag
 *   -DBUG_VIEW_AFTER_LATER_WRITE -DONLY_INSTANT       a read takes its view again behind a write of its connection
 *   -DBUG_KEPT_VIEW_COUNTS -DONLY_INSTANT             followers stand in although a read has kept its view
 *   -DBUG_VALIDATE_BEFORE_READS -DONLY_INSTANT        the leader reports its pin while such a read is running
 * The model is not vacuous. Each line asserts that no cut completes with a write and an unconfirmed leader:
 *   -DCHECK_REACHABILITY
 *   -DCHECK_REACHABILITY -DELECTIONS=1
 *   -DCHECK_REACHABILITY -DNODES=5 -DWRITES=1
 *
 * Abstractions: an election and a quorum check are atomic. An append copies a prefix of the leader's log.
 * Each follower has one acknowledgement in flight, which its next one replaces. A write serves as the first
 * entry of a term. A move is one entry that needs both quorums. Moves and 5 nodes have no elections. A node
 * sees ACQUIRE and CUT at any later time or never, which covers relays and the tags that forward them. The timer
 * fires at any time, which covers an election that ends a hold. Every write after the read may be of its connection.
 * Not modelled: several attempts, expiry, state transfers, the export and liveness.
 */
#ifdef MOVE
#define NODES 4
#endif
#ifndef NODES
#define NODES 3
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#if defined(ONLY_ACKNOWLEDGED) || defined(ONLY_CAUSAL)
#define NO_READ
#endif

#define BIT(number) (1 << (number))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#ifdef MOVE
#define OLD_VOTERS 7    /* nodes 0, 1 and 2; node 3 is a learner */
#define NEW_VOTERS 11   /* nodes 0, 1 and 3 */
#define MOVE_ENTRY 1    /* the first proposal is the membership change */
#else
#define OLD_VOTERS (BIT(NODES) - 1)
#define NEW_VOTERS OLD_VOTERS
#define MOVE_ENTRY 0
#endif
#define IS_QUORUM(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define VOTERS(node) (MOVE_ENTRY && commit_index[node] > 0 -> NEW_VOTERS : OLD_VOTERS)
#if defined(BUG_SMALL_SET)
#define CAN_STAND_IN(set, voters) (2 * (COUNT((set) & (voters)) + 1) > COUNT(voters))
#elif defined(BUG_LEARNER_COUNTS)
#define CAN_STAND_IN(set, voters) (2 * COUNT(set) > COUNT(voters))
#else
#define CAN_STAND_IN(set, voters) IS_QUORUM(set, voters)
#endif

/* A log holds write numbers. Index 0 holds write 0, which has term 1. */
#define LOG(node, index) log_writes[(node) * (WRITES + 1) + (index)]
#define TERM_AT(node, index) write_term[LOG(node, index)]
#define LAST_TERM(node) TERM_AT(node, last_index[node])
#define MATCH(leader, node) match_index[(leader) * NODES + (node)]
#define IS_SERVING(node) (is_leader[node] && TERM_AT(node, applied_index[node]) == term[node])

mtype = { IDLE, ACQUIRE, CUT, DONE, UNHELD, HOLDING, RELEASED, BROKEN };

byte write_count, election_count, restart_count;
byte write_term[WRITES + 1], write_proposer[WRITES + 1];
byte log_writes[NODES * (WRITES + 1)], last_index[NODES], term[NODES] = 1;
byte commit_index[NODES], applied_index[NODES], match_index[NODES * NODES];
bool is_leader[NODES], has_restarted[NODES];
byte committed_writes[WRITES + 1], committed_count;

/* The acknowledgement that each node has in flight. acknowledged_term is 0 without one. */
byte acknowledged_term[NODES], acknowledged_index[NODES];
mtype acknowledgement_tag[NODES];
bool is_acknowledgement_after_restart[NODES];

mtype phase = IDLE;
mtype hold[NODES] = UNHELD;
/* Sets of nodes. heard_restarts has the nodes whose second incarnation a leader has heard before its pin. */
byte confirmed_nodes, confirmed_after_restart, heard_restarts[NODES];
byte prepared_voters;
byte pin_term[NODES], pin_writes[NODES], pin_voters[NODES];
bool is_validated[NODES];
bool has_window_ended, has_cut_tag[NODES];

/* Sets of writes. required_writes were visible before T, which includes all that ONLY_ACKNOWLEDGED requires. */
byte required_writes, sent_after_instant, read_writes;
mtype = { UNSENT, CONFIRMING, REPEATING, ANSWERED };
mtype read_step = UNSENT;
byte read_node, read_repliers;
bool is_view_before_pin, has_later_write, has_kept_view[NODES];
#define IS_READING(node) ((read_step == CONFIRMING || read_step == REPEATING) && read_node == (node))

hidden byte cursor, entry_index, cut_writes;

inline list_writes(owner, end_index, result) {
  result = 0;
  for (cursor : 1 .. end_index) { result = result | BIT(LOG(owner, cursor)) }
}

inline confirm_hold(confirmer) {
#ifndef BUG_LATE_CONFIRMATION
  if
  :: phase == ACQUIRE ->
#endif
     confirmed_nodes = confirmed_nodes | BIT(confirmer);
     confirmed_after_restart = confirmed_after_restart | has_restarted[confirmer] << confirmer
#ifndef BUG_LATE_CONFIRMATION
  :: else
  fi
#endif
}

inline begin_hold(holder) {
  hold[holder] = HOLDING;
  confirm_hold(holder);
  if
#ifdef BUG_NO_OWN_TERM
  :: is_leader[holder] ->
#else
  :: IS_SERVING(holder) ->
#endif
     pin_term[holder] = term[holder];
     pin_voters[holder] = VOTERS(holder);
     list_writes(holder, applied_index[holder], pin_writes[holder])
  :: else -> hold[holder] = BROKEN; heard_restarts[holder] = 0   /* only its tag matters, and an open gate allows more */
  fi;
  printf("node %d holds: last index %d, applied index %d\n", holder, last_index[holder], applied_index[holder])
}

/* Without -DWINDOW, no tag says "cut", and the step that receives CUT covers those. */
#if defined(BUG_NO_TAG)
#define TAG(node) 0
#else
#define TAG(node) (hold[node] == UNHELD -> 0 : (has_cut_tag[node] -> CUT : HOLDING))
#endif
#ifdef BUG_LATE_NODE_CUTS_ON_ANY_TAG
#define IS_CUT_TAG(tag) ((tag) == CUT || has_window_ended)
#else
#define IS_CUT_TAG(tag) ((tag) == CUT)
#endif
#ifdef BUG_LATE_NODE_IGNORES_TAG
#define STARTS_HOLD(tag) ((tag) == CUT || (tag) != 0 && !has_window_ended)
#else
#define STARTS_HOLD(tag) ((tag) != 0)
#endif

inline handle_header(receiver, sender, tag, is_after_restart) {
#ifndef BUG_PIN_AFTER_BATCH
  if
  :: STARTS_HOLD(tag) && hold[receiver] == UNHELD ->
       begin_hold(receiver);
       hold[receiver] = (hold[receiver] == HOLDING && IS_CUT_TAG(tag) -> RELEASED : hold[receiver])
  :: else
  fi;
#endif
  if
  :: hold[receiver] == UNHELD -> heard_restarts[receiver] = heard_restarts[receiver] | is_after_restart << sender
  :: else
  fi
}

inline step_down(former, new_term) {
  term[former] = new_term;
  is_leader[former] = false;
  for (cursor : 0 .. NODES - 1) { MATCH(former, cursor) = 0 }
}

#define HAS_INDEX(leader, node, index) ((node < NODES && ((node) == (leader) -> last_index[leader] : MATCH(leader, (node) % NODES)) >= (index)) << (node))
#define NODES_WITH(leader, index) (HAS_INDEX(leader, 0, index) | HAS_INDEX(leader, 1, index) | HAS_INDEX(leader, 2, index) | HAS_INDEX(leader, 3, index) | HAS_INDEX(leader, 4, index))
#define HAS_TERM_UP_TO(node, limit) ((node < NODES && term[(node) % NODES] <= (limit)) << (node))
#define NODES_UP_TO(limit) (HAS_TERM_UP_TO(0, limit) | HAS_TERM_UP_TO(1, limit) | HAS_TERM_UP_TO(2, limit) | HAS_TERM_UP_TO(3, limit) | HAS_TERM_UP_TO(4, limit))

inline advance_commit(committer) {
  for (entry_index : 1 .. last_index[committer]) {
    if
    :: entry_index > commit_index[committer] && TERM_AT(committer, entry_index) == term[committer] && IS_QUORUM(NODES_WITH(committer, entry_index), VOTERS(committer)) &&
       IS_QUORUM(NODES_WITH(committer, entry_index), NEW_VOTERS) -> commit_index[committer] = entry_index
    :: else
    fi
  }
  for (entry_index : 1 .. commit_index[committer]) {
    assert(entry_index > committed_count || committed_writes[entry_index] == LOG(committer, entry_index));  /* the abstraction of Raft is safe */
    committed_writes[entry_index] = LOG(committer, entry_index)
  }
  committed_count = (commit_index[committer] > committed_count -> commit_index[committer] : committed_count)
}

inline show_write(number) {
#ifdef ONLY_ACKNOWLEDGED
  required_writes = required_writes | (phase == IDLE) << number
#else
  required_writes = required_writes | (phase != CUT) << number
#endif
}

inline check_cut(has_confirmed_leader) {
  printf("COMPLETE with the writes %d\n", cut_writes);
  phase = DONE;
#ifdef CHECK_REACHABILITY
  assert(has_confirmed_leader || cut_writes == 0 || election_count < ELECTIONS);
#endif
#ifndef ONLY_INSTANT
  assert((required_writes & ~cut_writes) == 0);
#endif
#if !defined(ONLY_ACKNOWLEDGED) && !defined(ONLY_INSTANT)
  assert((sent_after_instant & cut_writes) == 0);
#endif
#ifndef NO_READ
  assert(read_step != ANSWERED || (cut_writes & ~read_writes) == 0);
#endif
}

#ifdef BUG_NO_HOLD_CHECK
#define CAN_CUT(node) (hold[node] == HOLDING || hold[node] == BROKEN)
#else
#define CAN_CUT(node) (hold[node] == HOLDING)
#endif
#ifdef BUG_NO_VALIDATE
#define IS_VALID(node) true
#else
#define IS_VALID(node) (is_leader[node] && term[node] == pin_term[node] && IS_QUORUM(NODES_UP_TO(term[node]), VOTERS(node)))
#endif
#ifdef BUG_NO_INCARNATION_CHECK
#define STAND_INS(node) (confirmed_nodes & ~BIT(node))
#else
#define STAND_INS(node) (confirmed_nodes & ~BIT(node) & ~(heard_restarts[node] & ~confirmed_after_restart))
#endif
#ifdef BUG_NO_MEMBERSHIP_CHECK
#define HAS_PREPARED_VOTERS(voters) true
#else
#define HAS_PREPARED_VOTERS(voters) ((voters) == prepared_voters)
#endif
#define HAS_CONFIRMED(node) ((confirmed_nodes & BIT(node)) && (confirmed_after_restart >> node & 1) == has_restarted[node])
#if defined(BUG_KEPT_VIEW_COUNTS) || defined(BUG_NO_REPEATED_VIEW)
#define DO_READS_AGREE(node) true
#elif defined(BUG_VALIDATE_BEFORE_READS)
#define DO_READS_AGREE(node) (!has_kept_view[node])
#else
#define DO_READS_AGREE(node) (!has_kept_view[node] && !(IS_READING(node) && is_view_before_pin))
#endif
#define IS_COVERED(node) (HAS_CONFIRMED(node) || \
  DO_READS_AGREE(node) && HAS_PREPARED_VOTERS(pin_voters[node]) && CAN_STAND_IN(STAND_INS(node), prepared_voters))

/* The hold of a node that is no prepared voter only delays its messages. */
#ifdef BUG_LEARNER_COUNTS
#define IS_HOLD_EXPLORED(node) true
#else
#define IS_HOLD_EXPLORED(node) (prepared_voters & BIT(node))
#endif

inline answer_read() {
  read_step = ANSWERED; read_node = 0; read_repliers = 0; is_view_before_pin = false; has_later_write = false;
  printf("node %d answers the read with the writes %d\n", node, read_writes)
}

proctype run_node(byte node) provided (phase != DONE) {
  do
  :: d_step { is_leader[node] && write_count < WRITES ->
       write_count++;
       write_term[write_count] = term[node];
       write_proposer[write_count] = node;
       last_index[node]++;
       LOG(node, last_index[node]) = write_count;
       sent_after_instant = sent_after_instant | (phase == CUT && write_count != MOVE_ENTRY) << write_count;
       has_later_write = has_later_write || IS_READING(node);
       printf("node %d proposes write %d at index %d\n", node, write_count, last_index[node]) }
  :: d_step { hold[node] != HOLDING && applied_index[node] < commit_index[node] ->
       applied_index[node]++;
       show_write(LOG(node, applied_index[node]));
       printf("node %d applies write %d\n", node, LOG(node, applied_index[node])) }
  /* A deposed leader learns that its proposal has committed, and acknowledges it. */
  :: d_step { !is_leader[node] && commit_index[node] < committed_count && commit_index[node] < last_index[node] &&
         LOG(node, commit_index[node] + 1) == committed_writes[commit_index[node] + 1] && write_proposer[LOG(node, commit_index[node] + 1)] == node ->
       commit_index[node]++ }
  :: d_step { restart_count < RESTARTS ->
       restart_count++;
       has_restarted[node] = true;
       step_down(node, term[node]);
       hold[node] = UNHELD; pin_term[node] = 0; pin_writes[node] = 0; pin_voters[node] = 0; is_validated[node] = false;
       heard_restarts[node] = 0;
       read_step = (IS_READING(node) -> UNSENT : read_step);
       printf("node %d restarts\n", node) }

#ifdef BUG_LATE_PREPARE
  :: d_step { hold[node] == UNHELD && heard_restarts[node] != 0 -> heard_restarts[node] = 0 }
#endif
  :: d_step { phase != IDLE && hold[node] == UNHELD && IS_HOLD_EXPLORED(node) -> begin_hold(node) }
#ifdef WINDOW
  :: d_step { phase != IDLE && !has_window_ended -> has_window_ended = true }
  :: d_step { phase == CUT && hold[node] != UNHELD && !has_cut_tag[node] -> has_cut_tag[node] = true }
#endif
#ifdef BUG_HOLD_CHECK_BEFORE_PIN
  :: d_step { hold[node] == RELEASED && pin_term[node] != 0 && !is_validated[node] -> list_writes(node, applied_index[node], pin_writes[node]); skip }
#endif
#ifdef BUG_CONFIRM_BEFORE_TAG
  :: d_step { phase == ACQUIRE && !is_leader[node] -> confirm_hold(node) }
#endif
  :: d_step { hold[node] == HOLDING ->
       hold[node] = BROKEN;
#ifndef BUG_NO_HOLD_CHECK
       pin_term[node] = 0; pin_writes[node] = 0; pin_voters[node] = 0; heard_restarts[node] = 0;
#endif
       printf("node %d: the hold timer fires\n", node) }
  :: d_step { phase == CUT && CAN_CUT(node) -> hold[node] = RELEASED; printf("node %d receives CUT\n", node) }
  :: d_step { hold[node] == RELEASED && pin_term[node] != 0 && !is_validated[node] && IS_VALID(node) && IS_COVERED(node) ->
       is_validated[node] = true;
#ifdef NO_READ
       cut_writes = pin_writes[node];
       check_cut(HAS_CONFIRMED(node))
#endif
     }
  :: d_step { is_validated[node] -> cut_writes = pin_writes[node]; check_cut(HAS_CONFIRMED(node)) }

#ifndef NO_READ
  :: d_step { phase == CUT && read_step == UNSENT && IS_SERVING(node) ->
       read_step = CONFIRMING; read_node = node; read_repliers = BIT(node); has_later_write = false;
       is_view_before_pin = hold[node] == UNHELD;
       list_writes(node, applied_index[node], read_writes);
       printf("node %d starts a read at index %d\n", node, applied_index[node]) }
  :: d_step { read_step == CONFIRMING && read_node == node && is_leader[node] && IS_QUORUM(read_repliers, VOTERS(node)) ->
       if
#ifndef BUG_NO_REPEATED_VIEW
       :: is_view_before_pin && hold[node] != UNHELD && read_writes != pin_writes[node] -> read_step = REPEATING; read_repliers = 0
#endif
       :: else -> answer_read()
       fi }
  /* The gate can be open again by now. */
#ifdef BUG_VIEW_AFTER_LATER_WRITE
  :: d_step { read_step == REPEATING && read_node == node ->
#else
  :: d_step { read_step == REPEATING && read_node == node && !has_later_write ->
#endif
       list_writes(node, applied_index[node], read_writes);
       assert(!has_later_write || !(read_writes & BIT(write_count)));
       answer_read() }
  :: d_step { read_step == REPEATING && read_node == node -> has_kept_view[node] = true; answer_read() }
#endif
  od
}

inline append_entries(leader, follower, end_index) {
  handle_header(follower, leader, TAG(leader), has_restarted[leader]);
  step_down(follower, term[leader]);
  for (entry_index : 1 .. end_index) {
    if
    :: entry_index > last_index[follower] || LOG(follower, entry_index) != LOG(leader, entry_index) ->
         for (cursor : entry_index .. WRITES) { LOG(follower, cursor) = 0 }
         LOG(follower, entry_index) = LOG(leader, entry_index);
         last_index[follower] = entry_index
    :: else
    fi
  }
  acknowledged_term[follower] = term[leader];
  acknowledged_index[follower] = end_index;
  acknowledgement_tag[follower] = TAG(follower);
  is_acknowledgement_after_restart[follower] = has_restarted[follower];
  printf("node %d has index %d of node %d, and acknowledges index %d\n", follower, end_index, leader, acknowledged_index[follower])
}

#define CAN_APPEND(end_index) (is_leader[node] && term[peer] <= term[node] && end_index <= last_index[node] && MATCH(node, peer) < end_index)

proctype run_link(byte node; byte peer) provided (phase != DONE) {
  do
  :: d_step { CAN_APPEND(1) -> append_entries(node, peer, 1) }
#if WRITES > 1
  :: d_step { CAN_APPEND(2) -> append_entries(node, peer, 2) }
#endif
#if WRITES > 2
  :: d_step { CAN_APPEND(3) -> append_entries(node, peer, 3) }
#endif
  :: d_step { is_leader[node] && acknowledged_term[peer] == term[node] ->
       handle_header(node, peer, acknowledgement_tag[peer], is_acknowledgement_after_restart[peer]);
       MATCH(node, peer) = (acknowledged_index[peer] > MATCH(node, peer) -> acknowledged_index[peer] : MATCH(node, peer));
       advance_commit(node);
       acknowledged_term[peer] = 0; acknowledged_index[peer] = 0;
       acknowledgement_tag[peer] = 0; is_acknowledgement_after_restart[peer] = false;
       printf("node %d handles the acknowledgement of node %d: commit index %d\n", node, peer, commit_index[node]) }
#ifdef BUG_LAST_INCARNATION
  :: d_step { hold[node] == UNHELD && (heard_restarts[node] & BIT(peer)) ->
       heard_restarts[node] = heard_restarts[node] & ~BIT(peer);
       printf("node %d receives a delayed batch of the first incarnation of node %d\n", node, peer) }
#endif
#if ELECTIONS > 0
  /* With 3 nodes, the vote of peer elects node. Nodes 1 and 2 are symmetric until the first election. */
  :: d_step { election_count < ELECTIONS && !is_leader[node] && (election_count > 0 || node != 2) &&
         (LAST_TERM(node) > LAST_TERM(peer) || LAST_TERM(node) == LAST_TERM(peer) && last_index[node] >= last_index[peer]) ->
       election_count++;
       handle_header(node, peer, TAG(peer), has_restarted[peer]);
       step_down(peer, election_count + 1);
       term[node] = election_count + 1;
       is_leader[node] = true;
       read_step = (IS_READING(node) -> UNSENT : read_step);
       printf("node %d wins term %d with the vote of node %d\n", node, term[node], peer) }
#endif
#ifndef NO_READ
  :: d_step { read_step == CONFIRMING && read_node == node && is_leader[node] && term[peer] <= term[node] && !(read_repliers & BIT(peer)) ->
#ifndef BUG_UNTAGGED_TERM_REPLY
       handle_header(node, peer, TAG(peer), has_restarted[peer]);
#endif
       read_repliers = read_repliers | BIT(peer) }
#endif
  od
}

/* An attempt without this cannot complete, so the search omits it. */
#define HAS_CONFIRMED_PIN(node) (node < NODES && pin_term[(node) % NODES] != 0 && (confirmed_nodes & BIT(node)))
#ifdef BUG_LATE_CONFIRMATION
#define MAY_BE_COVERED true
#else
#define MAY_BE_COVERED (CAN_STAND_IN(confirmed_nodes, prepared_voters) || HAS_CONFIRMED_PIN(0) || HAS_CONFIRMED_PIN(1) || HAS_CONFIRMED_PIN(2))
#endif

proctype run_coordinator() {
#if defined(ONLY_ACKNOWLEDGED) || defined(MOVE)
  d_step { phase = ACQUIRE; prepared_voters = VOTERS(0); printf("the snapshot is requested\n") }
#endif
  d_step { MAY_BE_COVERED -> phase = CUT; printf("T: the coordinator sends CUT\n") }
}

init {
  byte node, peer;
  atomic {
    write_term[0] = 1;
    is_leader[0] = true;
#if !defined(ONLY_ACKNOWLEDGED) && !defined(MOVE)
    phase = ACQUIRE;
    prepared_voters = OLD_VOTERS;
#endif
    run run_coordinator();
    for (node : 0 .. NODES - 1) {
      run run_node(node);
      for (peer : 0 .. NODES - 1) {
        if
        :: node != peer && (node == 0 || ELECTIONS > 0) -> run run_link(node, peer)
        :: else
        fi
      }
    }
  }
}
