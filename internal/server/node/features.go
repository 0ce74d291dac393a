package node

// feature wires one subsystem into the node. It registers its clean-up with Node.OnStop.
type feature func(*Node) error

// beforeJoin runs once the admin and peer ports serve. Engine and Host are nil, and the node may
// have no id and no topology yet.
var beforeJoin = []feature{
	listenForClients,
}

// beforeHostOpen runs once the node has an id, a topology and an Engine. Host is nil.
var beforeHostOpen = []feature{
	openStore,
}

// beforeHostStart runs once Host is open, before it sends or applies anything. Coordinator tasks
// and status sections must be registered by the end of this stage.
var beforeHostStart = []feature{
	startStore,
	createRepositoryDirectory,
	startSnapshots,
	startRestores,
	reserveCoordinatorMemory,
}

// afterHostStart runs once replication and membership work.
var afterHostStart = []feature{
	serveClients,
	serveConsole,
	exportDiskMetrics,
	releaseIdleMemory,
}
