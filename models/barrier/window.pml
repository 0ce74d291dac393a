/*
 * The delay that one attempt adds to a transfer, in ticks of 10 ms. The transfer applies an entry on each of
 * three nodes in turn. Each node first hears of the attempt at any time, and hears CUT at any later time or never.
 *
 * ACQUIRE and every tag carry the end of one window for all nodes. A node that still holds then reads its sockets
 * for one more tick, in which a stalled node finds its queued CUT, and aborts. A node that first hears of the attempt
 * after the window holds for that one tick too, because its peers' "holding" tags are queued before their "cut" tags.
 * Asserts that the gates delay the transfer by at most 80 ms, plus 10 ms for each such node.
 *
 * check.sh runs each of the following lines. This must be verified:
 *   -DFULL_DESIGN
 * These must be refuted:
 *   -DBUG_OWN_WINDOW          each node's window starts when it hears of the attempt
 *   -DCHECK_LATE_NODES        asserts that late nodes add no delay
 *   -DCHECK_REACHABILITY      asserts that no transfer waits for the whole window
 *
 * Abstractions: nodes keep running, and their clocks have one rate. A node's estimate of the window's end is never
 * late, because the error of its clock offset is a transit time.
 */
#define NODES 3
#define WINDOW_TICKS 7
#define GRACE_TICKS 1
#define HOLD_TICKS (WINDOW_TICKS + GRACE_TICKS)
#define LAST_TICK (NODES * HOLD_TICKS)

byte tick, delay_ticks, late_count;
byte transfer_node;                         /* the node at which the transfer needs to apply an entry */
byte release_tick[NODES];
#define IS_CLOSED(node) (tick < release_tick[node])

#ifdef BUG_OWN_WINDOW
#define RELEASE_TICK (tick + HOLD_TICKS)
#else
#define RELEASE_TICK ((tick < WINDOW_TICKS -> WINDOW_TICKS : tick) + GRACE_TICKS)
#endif

active [NODES] proctype run_node() {
  d_step { release_tick[_pid] = RELEASE_TICK; late_count = late_count + (tick > WINDOW_TICKS) }
  release_tick[_pid] = 0                    /* CUT arrives */
}

active proctype run_transfer() {
  do
  :: d_step { transfer_node < NODES && !IS_CLOSED(transfer_node) -> transfer_node++ }
  :: d_step { transfer_node < NODES && tick < LAST_TICK ->
       delay_ticks = delay_ticks + IS_CLOSED(transfer_node);
       tick++;
#ifdef CHECK_REACHABILITY
       assert(delay_ticks < HOLD_TICKS);
#endif
#ifdef CHECK_LATE_NODES
       assert(delay_ticks <= HOLD_TICKS);
#endif
       assert(delay_ticks <= HOLD_TICKS + late_count * GRACE_TICKS) }
  od
}
