package device

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const minStoreDelay = 500 * time.Microsecond

var errStoreUnavailable = errors.New("the simulated repository is unavailable")

// StoreFault disturbs the requests of the hosts that Selects accepts.
type StoreFault struct {
	Selects func(host string) bool
	// FailedFraction of the requests fail before they take effect, and as many of the others afterwards.
	FailedFraction float64
	// MaxDelay bounds a random delay of each request, and of each response.
	MaxDelay time.Duration
	// OnCommit, if set, runs after an object has been stored, and before its writer learns of that.
	OnCommit func(host, name string)
}

// Store is a repository's object store.
type Store struct {
	mutex   sync.Mutex
	objects map[string][]byte
	faults  map[*StoreFault]struct{}
}

// NewStore returns an empty store.
func NewStore() *Store {
	return &Store{objects: map[string][]byte{}, faults: map[*StoreFault]struct{}{}}
}

// AddFault applies fault until remove is called.
func (s *Store) AddFault(fault StoreFault) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults[&fault] = struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.faults, &fault)
	}
}

// DamageObject overwrites the object whose location and name are path with zeros, until repair is called.
func (s *Store) DamageObject(path string) (repair func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	original := s.objects[path]
	s.objects[path] = make([]byte, len(original))
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		copy(s.objects[path], original)
	}
}

// StoreClient is one process's access to the store.
type StoreClient struct {
	store          *Store
	host           string
	isDisconnected bool
}

// NewClient returns the client of a new process on host. With the host "", it has neither delays nor faults.
func (s *Store) NewClient(host string) *StoreClient { return &StoreClient{store: s, host: host} }

// Disconnect fails all later requests. Those in flight can still take effect.
func (c *StoreClient) Disconnect() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.isDisconnected = true
}

func (c *StoreClient) listFaults() (faults []StoreFault) {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	if c.isDisconnected {
		return []StoreFault{{FailedFraction: 1}}
	}
	for fault := range c.store.faults {
		if fault.Selects(c.host) {
			faults = append(faults, *fault)
		}
	}
	return faults
}

// transmitMessage waits while one request or response is in flight.
func (c *StoreClient) transmitMessage(ctx context.Context) (err error) {
	if c.host == "" {
		return nil
	}
	delay := minStoreDelay + rand.N(minStoreDelay)
	for _, fault := range c.listFaults() {
		delay += rand.N(fault.MaxDelay + 1)
		if rand.Float64() < fault.FailedFraction {
			err = errStoreUnavailable
		}
	}
	return errors.Join(syncutil.Sleep(ctx, delay), err)
}

// OpenDriver is a driver.OpenFunc.
func (c *StoreClient) OpenDriver(_ context.Context, location string, _ *memory.Account) (driver.Driver, error) {
	return storeDriver{c, strings.TrimSuffix(location, "/") + "/"}, nil
}

// storeDriver accesses the objects whose names start with root.
type storeDriver struct {
	*StoreClient
	root string
}

func (c *StoreClient) runRequest(ctx context.Context, execute func(objects map[string][]byte) error) error {
	if err := c.transmitMessage(ctx); err != nil {
		return err
	}
	c.store.mutex.Lock()
	err := execute(c.store.objects)
	c.store.mutex.Unlock()
	return cmp.Or(c.transmitMessage(ctx), err)
}

// The following methods implement driver.Driver.

func (c storeDriver) Create(ctx context.Context, name string) (driver.Writer, error) {
	return &objectWriter{ctx: ctx, client: c.StoreClient, name: c.root + name}, nil
}

func (c storeDriver) Replace(ctx context.Context, name string, data []byte) error {
	return c.storeObject(ctx, c.root+name, data, true)
}

func (c storeDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (count int, err error) {
	err = c.runRequest(ctx, func(objects map[string][]byte) error {
		data, isFound := objects[c.root+name]
		if !isFound {
			return fmt.Errorf("%s: %w", name, driver.ErrNotFound)
		}
		count = copy(buffer, data[min(int(offset), len(data)):])
		return nil
	})
	return count, err
}

func (c storeDriver) List(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	sizes := map[string]int64{}
	err := c.runRequest(ctx, func(objects map[string][]byte) error {
		for name, data := range objects {
			if strings.HasPrefix(name, c.root+prefix) {
				sizes[name[len(c.root):]] = int64(len(data))
			}
		}
		return nil
	})
	for name, size := range sizes {
		if err == nil {
			err = visit(name, size)
		}
	}
	return err
}

func (c storeDriver) FindFirst(ctx context.Context, directory string, isAccepted func(string) bool) (first string, err error) {
	err = c.List(ctx, directory, func(name string, _ int64) error {
		if (first == "" || name < first) && isAccepted(name) {
			first = name
		}
		return nil
	})
	return first, err
}

func (c storeDriver) Delete(ctx context.Context, name string) (isFreed bool, err error) {
	err = c.runRequest(ctx, func(objects map[string][]byte) error {
		_, isFreed = objects[c.root+name]
		delete(objects, c.root+name)
		return nil
	})
	return isFreed, err
}

func (storeDriver) ListHidden(context.Context, string, string) ([]string, error)  { return nil, nil }
func (storeDriver) AbortUploads(context.Context, string, func(string) bool) error { return nil }
func (storeDriver) Close() error                                                  { return nil }

type objectWriter struct {
	bytes.Buffer
	ctx    context.Context
	client *StoreClient
	name   string
}

func (*objectWriter) Abort() {}

func (w *objectWriter) Commit() error { return w.client.storeObject(w.ctx, w.name, w.Bytes(), false) }

func (c *StoreClient) storeObject(ctx context.Context, name string, data []byte, mayReplace bool) error {
	err := c.runRequest(ctx, func(objects map[string][]byte) error {
		if _, exists := objects[name]; exists && !mayReplace {
			return fmt.Errorf("%s: %w", name, driver.ErrExists)
		}
		objects[name] = bytes.Clone(data)
		return nil
	})
	for _, fault := range c.listFaults() {
		if err == nil && fault.OnCommit != nil {
			fault.OnCommit(c.host, name)
		}
	}
	return err
}
