package cluster

// GetJoiningClusterID returns the id of the cluster that this server waits to join, or "" if it knows none.
func (m *Member) GetJoiningClusterID() string { return m.joiner.GetJoiningClusterID() }
