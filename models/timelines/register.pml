/*
 * The register of timelines across repository moves, copies of the cluster and the upgrade. timeline.pml covers
 * disks, logs and lease times. Each rule is followed by the mutants that break it.
 *
 * 1. A move writes the chain to both repositories, and is refused if the new one has superseded the cluster.
 *      NO_POINTER
 * 2. A branch follows the head to its repository, and appends there. Its coordinator completes its own register later.
 *      NO_FOLLOW
 * 3. A register whose head is an earlier timeline of the node's chain is outdated, and supersedes nothing.
 *      OUTDATED_SUPERSEDES
 * 4. A fork, and a copy that is accepted beside its running original, have a register of their own.
 *      FORK_KEEPS_REGISTER, NO_OBSERVATION
 * 5. Before the upgrade is finalized, a branch also writes the fence that release 0.3.1 reads.
 *      NO_LEGACY_FENCE
 *
 * Assertions:
 *   is_exclusive  once a branch has ended, no earlier timeline passes a read of its repository
 *   is_available  a side is refused only if a later timeline has been appended
 *   is_isolated   no branch supersedes a side that was running at its observation, and none of a fork supersedes any
 *
 * CHECK_UNRECORDED_MOVE shows the remaining limit: a cluster that could not write to its former repository is not found.
 *
 * Abstractions: a side is a cluster on one set of disks, and its number is its timeline. A chain is a set of timelines,
 * a head and a length. One branch runs at a time, in steps between which the other sides act. A side of release 0.3.1
 * does not move, because that release leaves no entry in the register.
 */
#define SIDE_COUNT 3
#define MAX_MOVE_COUNT 2
#define BIT(number) (1 << (number))

typedef Chain {
  unsigned head : 2;
  unsigned timeline_set : SIDE_COUNT;
  unsigned length : 3; /* 0 for an empty register */
  bit repository /* that of the head */
}

typedef Side {
  Chain chain;
  bit exists;
  bit is_running;
  bit is_copy; /* it has a register of its own */
  bit is_legacy /* it runs release 0.3.1 */
}

Side sides[SIDE_COUNT], saved_disks;
Chain registers[2], found;
bit legacy_fences[2], is_finalized, was_finalized, found_repository;
byte side_count = 1, move_count, last_appended, last_ended;
bit is_exclusive = 1, is_available = 1, is_isolated = 1;
hidden byte step_count;

#define SUPERSEDES(register, stored) (register.length > 0 && (stored.timeline_set & BIT(register.head)) == 0)
#define IS_LATER(register, stored) (SUPERSEDES(register, stored) || register.head == stored.head && register.length > stored.length)
#define OWN(side) registers[sides[side].chain.repository]

#ifdef OUTDATED_SUPERSEDES
#define IS_REFUSED(side) (OWN(side).length > 0 && OWN(side).head != side)
#else
#define IS_REFUSED(side) (sides[side].is_legacy -> legacy_fences[sides[side].chain.repository] : SUPERSEDES(OWN(side), sides[side].chain))
#endif

#define CAN_MOVE(side) (!SUPERSEDES(registers[!sides[side].chain.repository], sides[side].chain))

inline copy_chain(target, source) {
  target.head = source.head; target.timeline_set = source.timeline_set; target.length = source.length; target.repository = source.repository
}

inline publish_chain(register, published) {
  if
  :: !IS_LATER(register, published) -> copy_chain(register, published)
  :: else
  fi
}

inline read_head(side) {
  if
  :: IS_REFUSED(side) -> is_available = last_appended > side; assert(is_available)
  :: else -> is_exclusive = last_ended <= side; assert(is_exclusive)
  fi
}

inline move_repository(side) {
  move_count++;
  sides[side].chain.length++; sides[side].chain.repository = !sides[side].chain.repository;
#if !defined(NO_POINTER) && !defined(CHECK_UNRECORDED_MOVE)
  publish_chain(registers[!sides[side].chain.repository], sides[side].chain);
#endif
  copy_chain(OWN(side), sides[side].chain)
}

proctype run_side(byte side) {
  do
  :: d_step { sides[side].exists -> sides[side].is_running = !sides[side].is_running }
  :: d_step { sides[side].is_running && !sides[side].is_copy -> read_head(side) }
  :: d_step {
      sides[side].is_running && !sides[side].is_copy && !sides[side].is_legacy && !IS_REFUSED(side) && CAN_MOVE(side) && move_count < MAX_MOVE_COUNT ->
      move_repository(side)
    }
  :: d_step { sides[side].exists && !sides[side].is_copy -> copy_chain(saved_disks.chain, sides[side].chain); saved_disks.exists = 1; was_finalized = is_finalized }
  :: d_step { sides[side].is_running && !sides[side].is_copy && !sides[side].is_legacy -> publish_chain(OWN(side), sides[side].chain) }
  :: d_step { sides[side].is_legacy -> sides[side].is_legacy = 0 }
  :: d_step { sides[side].is_running && !sides[side].is_copy && !sides[0].is_legacy -> is_finalized = 1 }
  od
}

inline find_head() {
  copy_chain(found, sides[side_count].chain); found_repository = found.repository;
  for (step_count : 1 .. 3) {
    if
    :: IS_LATER(registers[found_repository], found) ->
      copy_chain(found, registers[found_repository]);
#ifndef NO_FOLLOW
      found_repository = found.repository
#endif
    :: else
    fi
  }
  skip
}

/* run_branches accepts or forks saved_disks. */
proctype run_branches() {
  bit is_fork, needs_legacy_fence;
  do
  :: d_step {
      saved_disks.exists && side_count < SIDE_COUNT ->
      copy_chain(sides[side_count].chain, saved_disks.chain); needs_legacy_fence = !was_finalized
    }
    if :: is_fork = 1 :: is_fork = 0 fi;
    d_step { /* The observation ends with another read, so that a move during it starts another. */
      find_head();
#ifndef FORK_KEEPS_REGISTER
      sides[side_count].is_copy = is_fork;
#endif
#ifndef NO_OBSERVATION
      sides[side_count].is_copy = sides[side_count].is_copy || sides[found.head].is_running;
#endif
      if
      :: !sides[side_count].is_copy ->
        is_isolated = !is_fork && !sides[found.head].is_running; assert(is_isolated);
        found.timeline_set = found.timeline_set | BIT(side_count); found.length++; found.head = side_count;
        found.repository = sides[side_count].chain.repository;
        copy_chain(sides[side_count].chain, found); copy_chain(registers[found_repository], found); last_appended = side_count
      :: else
      fi
    }
    if
    :: !sides[side_count].is_copy ->
#ifndef NO_LEGACY_FENCE
      legacy_fences[found.repository] = legacy_fences[found.repository] || needs_legacy_fence;
#endif
      last_ended = side_count
    :: else
    fi;
    d_step { sides[side_count].exists = 1; side_count++ }
  od
}

init {
  byte side;
  atomic {
    sides[0].exists = 1; sides[0].is_legacy = 1; sides[0].chain.timeline_set = BIT(0); sides[0].chain.length = 1;
    for (side : 0 .. SIDE_COUNT - 1) { run run_side(side) }
    run run_branches()
  }
}
