/*
 * The rules of internal/cluster/timeline. Each rule is followed by the mutants that break it.
 *
 * 1. Prepare. A member stores the new timeline id, stops serving, and reports its last log entry.
 *      SERVE_AFTER_PREPARE, IGNORE_MEMBER_LOGS
 * 2. Append. The entry is created only at the index after the one that the command has read.
 *      NO_COMPARE
 * 3. Adopt. Only a disk that has stored the id enters the timeline, and it drops its lease.
 *      ADOPT_WITHOUT_PREPARE, MEMBERSHIP_BY_NODE_ID, LEASE_WITHOUT_TIMELINE
 * 4. Wait. The new timeline gets no lease until the leases from before the append have expired.
 *      NO_WAIT, WAIT_BEFORE_APPEND, LEASE_FROM_REPLY
 * 5. Head. Every timeline other than the head is superseded, and a node stores that result.
 *      ONLY_ANCESTORS_SUPERSEDED, NUMBER_AS_ID, VOLATILE_MARK
 * 6. Outage. A failed read keeps the stored result.
 *      OUTAGE_BLOCKS_LEASE, OUTAGE_CLEARS_MARK
 * 7. Handshake. Replication and erasure need equal timeline ids.
 *      NO_HANDSHAKE_CHECK
 *
 * Assertions:
 *   is_exclusive   a lease from a successful read acknowledges nothing after a later timeline has served
 *   is_remembered  a disk that has read its supersession acknowledges nothing more on that timeline
 *   is_retained    replication and erasure remove no acknowledged write from a disk
 *   is_ordered     a command supersedes no timeline that was appended after the command started
 *   is_available   before the first command, a failed read refuses no lease
 *
 * The code implements rule 1 from the other end. The members that a model node stands for keep serving under Raft, and
 * an accepted disk, which alone could elect a leader without their writes, stays out of its shards until they have reported.
 *
 * LEASE_RULES_ONLY keeps rules 2, 4, 5 and 6 and the end of the lease in rule 3. It checks all assertions except is_retained.
 * CHECK_OUTAGE_OVERLAP shows the remaining limit: a side that reaches no repository serves beside the head.
 * CHECK_LAST_TIMELINE and CHECK_LATE_APPEND show that the last timeline, and one that was appended late, serve.
 *
 * Abstractions: a node stands for a side with its own system-group majority. Raft and the rollback witnesses are
 * correct within one timeline. A log is a bit set of writes. Clocks have equal rates. A lease
 * starts at its request, so a late reply only shortens it and is not modelled. Node 0 has a second disk, which
 * is a copy from any instant. The peers do not pass the mark on. register.pml covers forks, repository moves and the
 * upgrade. Feeds are not modelled.
 */
#ifdef LEASE_RULES_ONLY
#define SERVE_AFTER_PREPARE
#define IGNORE_MEMBER_LOGS
#define ADOPT_WITHOUT_PREPARE
#define NO_HANDSHAKE_CHECK
#endif
#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#ifndef TIMELINE_COUNT
#define TIMELINE_COUNT 3
#endif
#define WRITE_COUNT 1
#define LEASE_TICKS 1
#define BIT(number) (1 << (number))

typedef Disk {
  unsigned timeline : 2;
  unsigned prepared_set : 4;
  unsigned write_set : WRITE_COUNT;
  bit is_superseded;
  bit has_read_supersession /* specification only */
}

typedef Process {
  unsigned lease_ticks : 2;
  bit is_lease_unchecked; /* the lease follows a failed read */
  bit has_delayed_grant /* only for LEASE_FROM_REPLY */
}

typedef Timeline {
  unsigned ancestor_set : 4;
  unsigned index : 3; /* in the register, from 1; 0 until the append */
  unsigned expected_head_index : 3;
  unsigned head_index_at_start : 3; /* specification only */
  unsigned parent : 2;
  unsigned committed_set : WRITE_COUNT;
  unsigned wait_ticks : 2;
  bit is_preparing;
  bit ignores_repository;
  bit has_served /* specification only */
}

Disk disks[NODE_COUNT];
Disk second_disk;
Process processes[NODE_COUNT];
Timeline timelines[TIMELINE_COUNT];
byte head, timeline_count = 1, write_count;
bit has_second_disk, is_exclusive = 1, is_remembered = 1, is_retained = 1, is_ordered = 1, is_available = 1, is_unreached = 1;
hidden byte loop_index;
hidden Disk swapped_disk;

#define OWN(node) timelines[disks[node].timeline]
#define IS_PENDING(id) (timelines[id].index == 0 && timelines[id].ignores_repository)

#if defined(ONLY_ANCESTORS_SUPERSEDED)
#define IS_SUPERSEDED(id) ((timelines[head].ancestor_set & BIT(id)) != 0)
#elif defined(NUMBER_AS_ID)
#define IS_SUPERSEDED(id) (timelines[head].index > timelines[id].expected_head_index + 1)
#else
#define IS_SUPERSEDED(id) (head != id)
#endif

#ifdef NO_COMPARE
#define CAN_APPEND(id) true
#else
#define CAN_APPEND(id) (timelines[id].expected_head_index == timelines[head].index)
#endif

#ifdef SERVE_AFTER_PREPARE
#define IS_ACTIVE(node) (!disks[node].is_superseded)
#else
#define IS_ACTIVE(node) (!disks[node].is_superseded && disks[node].prepared_set == 0)
#endif

#ifdef ADOPT_WITHOUT_PREPARE
#define IS_MEMBER(node, id) (disks[node].timeline == timelines[id].parent)
#else
#define IS_MEMBER(node, id) ((disks[node].prepared_set & BIT(id)) != 0)
#endif

#ifdef NO_HANDSHAKE_CHECK
#define ACCEPTS_PEER(node, peer) true
#else
#define ACCEPTS_PEER(node, peer) (disks[node].timeline == disks[peer].timeline && IS_ACTIVE(node))
#endif

#define CAN_LEAD(node) (IS_ACTIVE(node) && disks[node].write_set == OWN(node).committed_set)

inline copy_disk(target, source) {
  target.timeline = source.timeline; target.prepared_set = source.prepared_set; target.write_set = source.write_set;
  target.is_superseded = source.is_superseded; target.has_read_supersession = source.has_read_supersession
}

inline drop_lease(node) {
  processes[node].lease_ticks = 0; processes[node].is_lease_unchecked = 0; processes[node].has_delayed_grant = 0
}

inline prepare_member(node, id) {
  disks[node].prepared_set = disks[node].prepared_set | BIT(id);
#ifndef IGNORE_MEMBER_LOGS
  timelines[id].committed_set = timelines[id].committed_set | disks[node].write_set
#endif
}

/* start_command is an acceptance, a recovery of the system group or a promotion. known_index is the head index that it has read. */
inline start_command(node, known_index, ignores) {
  timelines[timeline_count].parent = disks[node].timeline;
  timelines[timeline_count].ancestor_set = OWN(node).ancestor_set | BIT(disks[node].timeline);
  timelines[timeline_count].expected_head_index = known_index;
  timelines[timeline_count].head_index_at_start = timelines[head].index;
  timelines[timeline_count].committed_set = disks[node].write_set;
  timelines[timeline_count].is_preparing = 1;
  timelines[timeline_count].ignores_repository = ignores;
#ifdef WAIT_BEFORE_APPEND
  timelines[timeline_count].wait_ticks = LEASE_TICKS;
#endif
  prepare_member(node, timeline_count);
  timeline_count++
}

inline append_entry(id) {
  is_ordered = timelines[id].head_index_at_start == timelines[head].index;
  assert(is_ordered);
  timelines[id].index = timelines[head].index + 1;
  head = id;
#if !defined(NO_WAIT) && !defined(WAIT_BEFORE_APPEND)
  timelines[id].wait_ticks = LEASE_TICKS
#endif
}

inline request_lease(node, is_unchecked) {
  if
  :: IS_ACTIVE(node) && (OWN(node).wait_ticks == 0 || OWN(node).ignores_repository) ->
#ifdef LEASE_FROM_REPLY
    processes[node].has_delayed_grant = !is_unchecked;
#endif
    processes[node].lease_ticks = LEASE_TICKS; processes[node].is_lease_unchecked = is_unchecked
  :: else
  fi
}

inline read_head(node) {
  if
  :: IS_PENDING(disks[node].timeline) && !disks[node].is_superseded && CAN_APPEND(disks[node].timeline) -> append_entry(disks[node].timeline)
  :: else
  fi;
  if
  :: IS_SUPERSEDED(disks[node].timeline) -> disks[node].is_superseded = 1; disks[node].has_read_supersession = 1; drop_lease(node)
  :: else -> request_lease(node, 0)
  fi
}

inline fail_read(node) {
#ifdef OUTAGE_CLEARS_MARK
  disks[node].is_superseded = 0;
#endif
#ifndef OUTAGE_BLOCKS_LEASE
  request_lease(node, 1);
#endif
  is_available = timeline_count > 1 || processes[node].lease_ticks > 0;
  assert(is_available)
}

inline receive_delayed_grant(node) {
  processes[node].lease_ticks = LEASE_TICKS; processes[node].is_lease_unchecked = 0; processes[node].has_delayed_grant = 0
}

/* acknowledge_request checks a read or a write at the time of its reply. */
inline acknowledge_request(node) {
  for (loop_index : 0 .. TIMELINE_COUNT - 1) {
    if
    :: timelines[loop_index].has_served && loop_index != disks[node].timeline && (timelines[loop_index].index > OWN(node).index) ->
      is_exclusive = processes[node].is_lease_unchecked;
#ifdef CHECK_OUTAGE_OVERLAP
      is_unreached = 0;
#endif
      assert(is_exclusive)
    :: else
    fi
  }
  is_remembered = !disks[node].has_read_supersession;
  assert(is_remembered);
#ifdef CHECK_LAST_TIMELINE
  is_unreached = OWN(node).index < TIMELINE_COUNT;
#endif
#ifdef CHECK_LATE_APPEND
  is_unreached = !OWN(node).ignores_repository || processes[node].is_lease_unchecked;
#endif
  assert(is_unreached);
  /* A timeline that ignores the repository overlaps with the former head until its wait has ended. */
  OWN(node).has_served = OWN(node).has_served || OWN(node).index != 0 && (!OWN(node).ignores_repository || OWN(node).wait_ticks == 0)
}

inline adopt_timeline(node, id) {
  disks[node].timeline = id; disks[node].prepared_set = 0; disks[node].is_superseded = 0; disks[node].has_read_supersession = 0;
#ifndef LEASE_WITHOUT_TIMELINE
  drop_lease(node)
#endif
}

inline swap_disks() {
  copy_disk(swapped_disk, disks[0]); copy_disk(disks[0], second_disk); copy_disk(second_disk, swapped_disk);
#ifdef MEMBERSHIP_BY_NODE_ID
  disks[0].prepared_set = second_disk.prepared_set;
#endif
  drop_lease(0)
}

inline advance_clock() {
  for (loop_index : 0 .. NODE_COUNT - 1) {
    processes[loop_index].lease_ticks = (processes[loop_index].lease_ticks > 0 -> processes[loop_index].lease_ticks - 1 : 0);
    processes[loop_index].is_lease_unchecked = processes[loop_index].is_lease_unchecked && processes[loop_index].lease_ticks > 0
  }
  for (loop_index : 0 .. TIMELINE_COUNT - 1) {
    timelines[loop_index].wait_ticks = (timelines[loop_index].wait_ticks > 0 -> timelines[loop_index].wait_ticks - 1 : 0)
  }
  skip
}

proctype run_node(byte node) {
  do
  :: d_step { disks[node].prepared_set == 0 -> read_head(node) }
  :: d_step { fail_read(node) }
  :: d_step { processes[node].has_delayed_grant -> receive_delayed_grant(node) }
  :: d_step { processes[node].lease_ticks > 0 && CAN_LEAD(node) -> acknowledge_request(node) }
  :: d_step { processes[node].lease_ticks > 0 && CAN_LEAD(node) && write_count < WRITE_COUNT ->
      acknowledge_request(node);
      disks[node].write_set = disks[node].write_set | BIT(write_count); OWN(node).committed_set = disks[node].write_set; write_count++
    }
  :: d_step { /* restart */
      drop_lease(node);
#ifdef VOLATILE_MARK
      disks[node].is_superseded = 0
#endif
    }
  :: d_step { timeline_count < TIMELINE_COUNT -> start_command(node, timelines[head].index, 0) }
  :: d_step { timeline_count < TIMELINE_COUNT && OWN(node).index != 0 -> start_command(node, OWN(node).index, 1) }
  od
}

/* run_link replaces the log of node by that of a leader. That covers both the truncation of a tail and an erasure after a move. */
proctype run_link(byte node; byte leader) {
  do
  :: d_step { CAN_LEAD(leader) && ACCEPTS_PEER(node, leader) ->
#ifndef LEASE_RULES_ONLY
      is_retained = (disks[node].write_set & ~disks[leader].write_set) == 0;
      assert(is_retained);
#endif
      disks[node].write_set = disks[leader].write_set
    }
  od
}

proctype run_member(byte node; byte id) {
  do
  :: d_step { timelines[id].is_preparing && disks[node].timeline == timelines[id].parent -> prepare_member(node, id) }
  :: d_step { id < timeline_count && !timelines[id].is_preparing && (head == id || IS_PENDING(id)) && IS_MEMBER(node, id) -> adopt_timeline(node, id) }
  od
}

proctype run_command(byte id) {
  d_step {
    timelines[id].is_preparing -> timelines[id].is_preparing = 0;
    if
    :: !timelines[id].ignores_repository && CAN_APPEND(id) -> append_entry(id)
    :: else
    fi
  }
}

init {
  byte first, second;
  atomic {
    timelines[0].index = 1;
    for (first : 0 .. NODE_COUNT - 1) {
      run run_node(first);
      for (second : 0 .. NODE_COUNT - 1) { if :: first != second -> run run_link(first, second) :: else fi }
      for (second : 1 .. TIMELINE_COUNT - 1) { run run_member(first, second) }
    }
    for (second : 1 .. TIMELINE_COUNT - 1) { run run_command(second) }
  }
  do
  :: d_step { advance_clock() }
#ifndef ONE_DISK
  :: d_step { !has_second_disk -> has_second_disk = 1; copy_disk(second_disk, disks[0]) }
  :: d_step { has_second_disk -> swap_disks() }
#endif
  od
}
