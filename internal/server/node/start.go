package node

import "context"

// start constructs the subsystems in the order of their dependencies. Each registers its clean-up
// with OnStop, so they stop in the reverse order.
func (n *Node) start(ctx context.Context) error {
	endpoint, err := n.bindListeners()
	if err != nil {
		return err
	}
	if err := n.openMember(endpoint); err != nil {
		return err
	}
	n.servePeers()
	n.serveAdmin()
	n.listenForClients()

	// The node has an id and a topology only after Join.
	if err := n.Member.Join(ctx); err != nil {
		return err
	}
	if err := n.loadCopyMarker(); err != nil {
		return err
	}
	if err := n.openEngine(); err != nil {
		return err
	}
	n.openStore()
	if err := n.openHost(); err != nil {
		return err
	}
	if err := n.Member.Attach(ctx, n.Host, n.Engine); err != nil {
		return err
	}

	// The host sends and applies nothing yet. Coordinator tasks and status sections are registered
	// before it starts.
	n.startStore()
	n.createRepositoryDirectory()
	n.startSnapshots()
	recoveries := n.startRestores()
	if err := recoveries.SaveReplacedTails(ctx); err != nil {
		return err
	}
	recoveries.RegisterStartCheck()
	n.startHost()
	n.Go(recoveries.ResolveCopyMarker)
	n.Go(recoveries.RunStartCheck)

	n.serveClients()
	n.serveConsole()
	n.exportDiskMetrics()
	if n.Environment.OwnsProcess {
		n.releaseIdleMemory()
	}
	n.Admin.SetStarting(false)
	n.Logger.Info("serving", "node", n.Member.GetID(), "client_address", n.ClientListener.Addr().String())
	return nil
}
