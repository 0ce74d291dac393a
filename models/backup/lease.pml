/*
 * The lease of a node whose shard a restore replaces (internal/cluster/lease). The node reaches the
 * coordinator, the repository and other nodes at arbitrary times, and each reply takes arbitrarily long.
 *
 * is_fenced: the node does not serve the old shard after the switch.
 *
 * Mutants that violate it: NO_FENCE_RECORD, NO_WAIT, LEASE_FROM_REPLY, GRANT_WITHOUT_TOPOLOGY.
 */
#define DURATION 2
#define END_TIME 8

byte now, expiry_time, request_time;
bool is_committed, is_published, is_switched, knows_fence, is_fenced, is_unreached;

active proctype clock() { do :: atomic { now < END_TIME -> now++ } od }

active proctype coordinator() {
  byte switch_time;
  is_committed = true;
#if !defined(NO_FENCE_RECORD)
  is_published = true;
#endif
#if !defined(NO_WAIT)
  switch_time = now + DURATION;
#endif
  now >= switch_time -> is_switched = true
}

active proctype renew_lease() {
  do
  :: request_time = now;
    if
    :: !is_published || knows_fence /* The repository answers. */
#if defined(GRANT_WITHOUT_TOPOLOGY)
    :: skip
#else
    :: knows_fence = is_committed /* The coordinator answers. */
#endif
    fi;
#if defined(LEASE_FROM_REPLY)
    request_time = now;
#endif
    expiry_time = request_time + DURATION
  od
}

active proctype serve() {
  do
  :: is_committed -> knows_fence = true
  :: atomic { now < expiry_time && !knows_fence -> is_fenced = !is_switched; assert(is_fenced) }
#if defined(CHECK_REACHABILITY)
  :: is_switched -> assert(is_unreached)
#endif
  od
}
