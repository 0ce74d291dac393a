package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// witnessTimeout bounds one access to a value in the repository.
const witnessTimeout = 5 * time.Second

// witnessClient reads and writes the values that nodes share through the repository, which they can
// reach without each other. Each call uses the repository of the given topology.
type witnessClient struct {
	// stores holds a *repository.Repository for each location that this process has used.
	stores sync.Map
}

func (w *witnessClient) accessKey(ctx context.Context, current *topology.Topology, name string,
	access func(context.Context, *repository.Repository, repository.WitnessKey) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	store, isOpen := w.stores.Load(current.RepositoryURL)
	if !isOpen {
		opened, err := repository.Open(ctx, current.RepositoryURL, repository.Options{})
		if err != nil {
			return err
		}
		store, _ = w.stores.LoadOrStore(current.RepositoryURL, opened) // An unused client holds no connection.
	}
	return access(ctx, store.(*repository.Repository), repository.WitnessKey{ClusterID: current.ClusterID, Name: name})
}

func (w *witnessClient) readValue(ctx context.Context, current *topology.Topology, name string) (value string, err error) {
	err = w.accessKey(ctx, current, name, func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		value, err = store.ReadWitnessValue(ctx, key)
		return err
	})
	return value, err
}

func (w *witnessClient) readBody(ctx context.Context, current *topology.Topology, name, value string) (body []byte, err error) {
	err = w.accessKey(ctx, current, name, func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		body, err = store.ReadWitnessBody(ctx, key, value)
		return err
	})
	return body, err
}

// writeValue also reports whether it could delete the former values, which needs a further permission.
func (w *witnessClient) writeValue(ctx context.Context, current *topology.Topology, name, value string) (isPruned bool, err error) {
	return w.writeValueWithBody(ctx, current, name, value, nil)
}

func (w *witnessClient) writeValueWithBody(ctx context.Context, current *topology.Topology, name, value string, body []byte) (isPruned bool, err error) {
	err = w.accessKey(ctx, current, name, func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		err := store.WriteWitnessValue(ctx, key, value, body)
		isPruned = err == nil && store.DeleteWitnessValues(ctx, key, value) == nil
		return err
	})
	return isPruned, err
}
