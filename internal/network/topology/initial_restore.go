package topology

// InitialRestoreKey names the document of Topology.Documents that exists from the first version of a cluster that
// `init --restore-from` has formed until the switch of its first restore. It needs base.FeatureInitialRestore.
const InitialRestoreKey = "shared/initial-restore"

// AwaitsInitialRestore reports whether the shards are empty placeholders, which no client may read or write.
func (t *Topology) AwaitsInitialRestore() bool { return t.Documents[InitialRestoreKey] != nil }
