package system

import (
	"context"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// WitnessTimeout bounds one access to a value in the repository.
const WitnessTimeout = 5 * time.Second

// WitnessClient reads and writes the values that nodes share through the repository, which they can
// reach without each other. Each call uses the repository of the given topology.
type WitnessClient struct {
	// stores holds a *repository.Repository for each location that this process has used.
	stores sync.Map
}

func (w *WitnessClient) AccessKey(ctx context.Context, current *topology.Topology, name string,
	access func(context.Context, *repository.Repository, repository.WitnessKey) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, WitnessTimeout)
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

func (w *WitnessClient) ReadValue(ctx context.Context, current *topology.Topology, name string) (value string, err error) {
	err = w.AccessKey(ctx, current, name, func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		value, err = store.ReadWitnessValue(ctx, key)
		return err
	})
	return value, err
}

func (w *WitnessClient) ReadBody(ctx context.Context, current *topology.Topology, name, value string) (body []byte, err error) {
	err = w.AccessKey(ctx, current, name, func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		body, err = store.ReadWitnessBody(ctx, key, value)
		return err
	})
	return body, err
}

// WriteValue also reports whether it could delete the former values, which needs a further permission.
func (w *WitnessClient) WriteValue(ctx context.Context, current *topology.Topology, name, value string) (isPruned bool, err error) {
	return w.WriteValueWithBody(ctx, current, name, value, nil)
}

func (w *WitnessClient) WriteValueWithBody(ctx context.Context, current *topology.Topology, name, value string, body []byte) (isPruned bool, err error) {
	err = w.AccessKey(ctx, current, name, func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		err := store.WriteWitnessValue(ctx, key, value, body)
		isPruned = err == nil && store.DeleteWitnessValues(ctx, key, value) == nil
		return err
	})
	return isPruned, err
}
