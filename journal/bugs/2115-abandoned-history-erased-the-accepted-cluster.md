# A node of an abandoned history erased the accepted cluster

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** A cluster moved to other nodes with `node remove`, and later returned to copies of the first ones. When one of the later nodes started again, it told the accepted nodes that they were removed, and they erased every replica.

**Cause.** A removal proved the cluster, but not the history.

**Fix.** A removal states its topology version, and counts only if that is not below the node's own. A start from copies takes its version from the clock, and so exceeds the abandoned ones. For release 0.3.0 the version is fetched. An accepted node announces itself to its `--join` addresses at each start, and repeats that while one reports such a removal. That server then polls it, if its own `--join` names it, and so leaves the abandoned history with its data.

**Tests.** identity `TestRemovalFromAnEarlierTopologyIsIgnored`, `TestRefusedHandshakeFromAnEarlierTopologyRemovesNoNode`.

Later nodes that are silent during the acceptance, and removals without a version, are [bug 2223](2223-silent-later-nodes-served-given-up-data.md) and [bug 2224](2224-removal-without-a-version-erased-data.md).
