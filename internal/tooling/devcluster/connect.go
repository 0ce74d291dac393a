package devcluster

import (
	"context"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// Clients are connections to a cluster's client ports, admin ports and repository.
type Clients struct {
	Data       *clusterclient.Client
	Admin      *admin.Client
	Repository *repository.Repository
}

// Connect opens all clients. It fills in the addresses and credentials of options.
func (c *Cluster) Connect(ctx context.Context, options clusterclient.Options) (clients Clients, err error) {
	repositoryOptions, err := repository.KeyFiles{IdentityFiles: c.Credentials.IdentityFiles}.Load()
	if err != nil {
		return clients, err
	}
	clients.Repository, err = repository.Open(ctx, c.Repository, repositoryOptions)
	if err != nil {
		return clients, err
	}
	clients.Admin, err = c.NewAdminClient()
	if err == nil {
		options.Addresses, options.TLS, options.User, options.Password = c.ListClientAddresses(), c.Credentials.TLS, c.Credentials.User, c.Credentials.Password
		clients.Data, err = clusterclient.Connect(ctx, options)
	}
	if err != nil {
		_ = clients.Repository.Close()
	}
	return clients, err
}

// Close closes all clients.
func (c Clients) Close() {
	c.Data.Close()
	c.Admin.Close()
	_ = c.Repository.Close() // it was only read
}

// NewAdminClient returns a client of the given nodes, or of the whole cluster if none is given.
func (c *Cluster) NewAdminClient(nodes ...*Node) (*admin.Client, error) {
	options := admin.ClientOptions{AcceptsUnknownAddresses: true, TLS: c.Credentials.TLS, User: c.Credentials.User, Password: c.Credentials.Password}
	if len(nodes) == 0 {
		nodes = c.Nodes()
	}
	for _, node := range nodes[:min(len(nodes), maxAdminAddressCount)] {
		options.Addresses = append(options.Addresses, node.AdminAddress)
	}
	return admin.NewClient(options)
}
