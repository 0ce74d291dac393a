/*
 * Take-overs, forks and returns among three clusters, and a feed that follows their register.
 *
 * Cluster 0 serves first. Any cluster outside the chain can restore a cut as a fork, as in a drill, or take over. A superseded
 * cluster can return by an acceptance of its disks. The linked registers of all clusters are one chain here.
 *
 * The observation of the incarnation is left out, because a frozen source passes it: safety rests on the wait for the leases.
 * A cluster publishes cuts only while it has a lease. Each cluster has one series, and no cut expires.
 *
 * is_exclusive  Only one cluster serves the history at a time.
 * is_listed     The feed lists the cuts of the history in order, each once, and no cut of a fork.
 * is_complete   When the clusters have stopped, the feed ends at the last cut of the history.
 */
#define CLUSTER_COUNT 3
#ifndef CUT_COUNT
#define CUT_COUNT 4
#endif
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 4
#endif
#define MAX_GENERATION 2
#define NONE 255

mtype = { IDLE, PLANNED, APPENDED, ACCEPTED };

/* The first timeline of a cluster has its index. The one of entry i, if it is an acceptance, is CLUSTER_COUNT + i. */
byte entry_cluster[ENTRY_COUNT], entry_timeline[ENTRY_COUNT], entry_generation[ENTRY_COUNT], entry_count = 1;

byte timeline[CLUSTER_COUNT], generation[CLUSTER_COUNT], planned_count[CLUSTER_COUNT];
mtype step[CLUSTER_COUNT] = IDLE;
bool has_lease[CLUSTER_COUNT], has_history[CLUSTER_COUNT], is_in_chain[CLUSTER_COUNT], ignores_chain[CLUSTER_COUNT];

/* Only the assertions read cut_is_of_history, and the order of the cuts of different clusters. */
byte cut_cluster[CUT_COUNT], cut_timeline[CUT_COUNT], cut_generation[CUT_COUNT], cut_count = 1;
bool cut_is_of_history[CUT_COUNT];
bool has_stopped;
hidden byte is_unreached;

#define IS_HEAD(c) (entry_timeline[entry_count - 1] == timeline[c])
#define SERVES(c) (has_lease[c] && has_history[c])
#define BLOCKS(other, c) (other != c && is_in_chain[other] && has_lease[other] && !ignores_chain[c])
#ifdef NO_WAIT
#define HAS_WAITED(c) true
#else
#define HAS_WAITED(c) (!BLOCKS(0, c) && !BLOCKS(1, c) && !BLOCKS(2, c))
#endif

inline append_entry(c, first_generation) {
  entry_cluster[entry_count] = c;
  entry_timeline[entry_count] = timeline[c];
  entry_generation[entry_count] = first_generation;
  entry_count++;
  is_in_chain[c] = true
}

proctype cluster(byte c) {
  bool is_exclusive;
  do
  :: d_step {
       !has_stopped && !has_lease[c] && step[c] == IDLE && (!is_in_chain[c] || IS_HEAD(c) || ignores_chain[c]);
       has_lease[c] = true;
       is_exclusive = SERVES(0) + SERVES(1) + SERVES(2) <= 1;
       assert(is_exclusive);
       is_exclusive = false
     }
  :: d_step { !has_stopped && has_lease[c]; has_lease[c] = false }
  :: d_step {
       !has_stopped && has_lease[c] && cut_count < CUT_COUNT;
       cut_cluster[cut_count] = c;
       cut_timeline[cut_count] = timeline[c];
       cut_generation[cut_count] = generation[c];
       cut_is_of_history[cut_count] = has_history[c];
       cut_count++
     }
  /* A restore without --take-over. After a failed take-over, the cluster is the head, so its next restore continues the history. */
  :: d_step {
       !has_stopped && c > 0 && step[c] == IDLE && generation[c] < MAX_GENERATION && !has_history[c] && (!is_in_chain[c] || IS_HEAD(c) && HAS_WAITED(c));
       generation[c]++;
       has_lease[c] = false;
       has_history[c] = is_in_chain[c]
     }
  :: d_step {
       !has_stopped && step[c] == IDLE && !is_in_chain[c] && generation[c] < MAX_GENERATION;
       planned_count[c] = entry_count;
       step[c] = PLANNED
     }
  :: d_step {
       !has_stopped && step[c] == PLANNED && entry_count < ENTRY_COUNT;
       if
       :: planned_count[c] == entry_count -> append_entry(c, generation[c] + 1); step[c] = APPENDED
#ifdef OVERWRITE_HEAD
       :: else -> entry_count--; append_entry(c, generation[c] + 1); step[c] = APPENDED
#else
       :: else -> step[c] = IDLE
#endif
       fi;
       planned_count[c] = 0
     }
  /* The switch, or a failure before it. */
  :: d_step { !has_stopped && step[c] == APPENDED && HAS_WAITED(c); generation[c]++; has_history[c] = true; has_lease[c] = false; step[c] = IDLE }
  :: d_step { !has_stopped && step[c] == APPENDED; step[c] = IDLE }
  :: d_step {
       !has_stopped && step[c] == IDLE && has_history[c] && entry_count < ENTRY_COUNT;
       has_lease[c] = false;
       timeline[c] = CLUSTER_COUNT + entry_count;
#ifdef ACCEPT_IN_OWN_REGISTER
       ignores_chain[c] = true;
#else
       append_entry(c, 0);
#endif
       step[c] = ACCEPTED
     }
  :: d_step { !has_stopped && step[c] == ACCEPTED && HAS_WAITED(c); step[c] = IDLE }
  od
}

#ifdef NO_GENERATION
#define HAS_GENERATION(cut, entry) true
#else
#define HAS_GENERATION(cut, entry) (cut_generation[cut] >= entry_generation[entry])
#endif
#ifdef NO_CUT_TIMELINE
#define IS_OF_ENTRY(cut, entry) (cut_cluster[cut] == entry_cluster[entry] && HAS_GENERATION(cut, entry))
#else
#define IS_OF_ENTRY(cut, entry) (cut_timeline[cut] == entry_timeline[entry] && HAS_GENERATION(cut, entry))
#endif

/* Sets found to the first cut of entry from the index start on. */
inline find_cut(entry, start) {
  found = start;
  do
  :: found < cut_count && !IS_OF_ENTRY(found, entry) -> found++
  :: else -> break
  od;
  found = (found < cut_count -> found : NONE)
}

inline list_cut() {
  position++;
  do
  :: position < found && !cut_is_of_history[position] -> position++
  :: else -> break
  od;
  is_listed = position == found && cut_is_of_history[found];
  assert(is_listed);
  is_listed = false;
  position = found;
  start = found + 1
}

proctype feed() {
  /* start is the index from which the feed reads the series of the entry current. */
  byte position, start = 1, current, next = NONE, found;
  bool is_at_end, is_listed, is_complete, is_last_search;
  do
  :: d_step {
       !is_at_end;
       is_last_search = has_stopped;
       find_cut(current, start);
       if
       :: found != NONE -> list_cut()
       :: else -> is_at_end = true
       fi;
       found = 0
     }
  /* The first later entry that has a cut. */
  :: d_step {
       is_at_end && next == NONE;
       next = current + 1;
#ifdef SKIP_TO_HEAD
       next = (next < entry_count -> entry_count - 1 : next);
#endif
#ifndef ENTER_BEFORE_FIRST_CUT
       do
       :: next < entry_count -> find_cut(next, 0); if :: found == NONE -> next++ :: else -> break fi
       :: else -> break
       od;
#endif
       if
       :: next >= entry_count ->
          found = position + 1;
          do
          :: found < cut_count && !cut_is_of_history[found] -> found++
          :: else -> break
          od;
          is_complete = !is_last_search || found == cut_count;
          assert(is_complete);
          is_complete = false;
          is_at_end = false;
          next = NONE
       :: else
       fi;
       found = 0
     }
  /* The current timeline may have published its last cut since it was read. */
  :: d_step {
       next != NONE;
#ifdef NO_SECOND_READ
       found = NONE;
#else
       find_cut(current, start);
#endif
       if
       :: found != NONE -> list_cut()
       :: else -> current = next; start = 0
       fi;
       is_at_end = false;
       next = NONE;
       found = 0
     }
  /* A consumer resumes with nothing but its position. */
  :: d_step {
       current = 0;
       do
       :: current + 1 < entry_count && !IS_OF_ENTRY(position, current) -> current++
       :: else -> break
       od;
       start = position + 1;
       is_at_end = false;
       next = NONE
     }
#ifdef CHECK_RETURN
  :: d_step { current == 2 && position == 2 && cut_cluster[1] == 1 && cut_cluster[2] == 0; assert(is_unreached) }
#endif
  od
}

init {
  atomic {
    timeline[1] = 1;
    timeline[2] = 2;
    has_history[0] = true;
    is_in_chain[0] = true;
    cut_is_of_history[0] = true;
    run cluster(0);
    run cluster(1);
    run cluster(2);
    run feed()
  };
  has_stopped = true
}
