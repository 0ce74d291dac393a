# 2004: `shard recover` took a firewall's refusal for a stopped node

**Found by** the project's own review, and reproduced with nftables by an independent model that tested node identity.

**Symptom.** Behind a firewall that rejected connections to the survivor and to the repository, two excluded nodes acknowledged 30 writes that the cluster never got.
The command had not asked for `--stopped-nodes`.

**Cause.** It took `ECONNREFUSED` on a node's three ports as proof that the process had ended.

**Fix.** The operator must name every lost node. The one exception is a node with loopback addresses that the survivor can bind itself: that is the kernel's word, and no firewall can forge it.

**Cost.** On separate machines, re-forming the system group always needs `--stopped-nodes`. A false list still loses writes.

**Test.** `TestRefusedConnectionDoesNotProveThatANodeIsStopped`.
