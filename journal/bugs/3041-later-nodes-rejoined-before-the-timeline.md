# Nodes that joined after the accepted copies rejoined in place of exiting

**Found by** `TestNodesThatJoinedAfterTheCopiesStopBeforeThoseServe`, in one of three runs of the first version of timelines. No release had it.

**Symptom.** The later nodes moved their state to `quarantine/`, and joined again as new nodes. No data was lost.

**Cause.** The first coordinator on copies raises the topology version, 12.5 s before it starts the timeline. The later nodes polled that
topology, which still had their timeline, and found themselves unlisted.

**Fix.** Until its shards resume, an accepted disk answers no poll of an unassigned node id, and refuses its connections beside a coordinator.
A first fix refused them always, and so also the invitation that keeps `shard recover` from running on an outdated node (`TestRecoveryIsRefusedOnANodeThatLacksRunningMembers`).

**Test.** `TestTimelineSupersedesRunningNodesThatJoinedAfterTheCopies`.
