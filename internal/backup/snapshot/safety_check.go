package snapshot

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository"
)

// Clients are refused during the check of a safety snapshot, and the restore has the whole snapshot read before the replaced
// data is erased. So that check covers only the shard tables and the new pieces, and reads the older tables before the fence.

const (
	// safetyCheckTimeout bounds each of those two parts.
	safetyCheckTimeout = 2 * time.Second
	// tableCheckParallelism is the number of tables that are read at a time.
	tableCheckParallelism = 8
)

// checkedTables lists the shard tables that were intact in the repository at location.
type checkedTables struct {
	location string
	tables   []repository.TableReference
}

// checkTablesBeforeFence reads the tables of the newest cut. checkSafetySnapshot repeats each read that has not succeeded.
func (c *coordinator) checkTablesBeforeFence(ctx context.Context) {
	header := c.getHeader()
	checked := &checkedTables{location: header.Repository}
	if store, head, err := c.openStatement(ctx, header.GetTarget(), header.Head); err == nil && head.Manifest != nil {
		checked.tables, _ = checkTablesInTime(ctx, store, listNeededTables(*head.Manifest))
	}
	c.checkedTables.Store(checked)
}

// checkTablesInTime returns those of tables that it has read intact within safetyCheckTimeout, and the first error.
func checkTablesInTime(ctx context.Context, store *repository.Repository, tables []repository.TableReference) (intact []repository.TableReference, err error) {
	ctx, cancel := context.WithTimeout(ctx, safetyCheckTimeout)
	defer cancel()
	var mutex sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(tableCheckParallelism)
	for _, table := range slices.Backward(tables) { // The newest are the smallest.
		readers.Go(func() error {
			err := store.CheckTable(ctx, table)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				intact = append(intact, table)
			}
			return err
		})
	}
	err = readers.Wait()
	return intact, err
}

// checkSafetySnapshot is checkCutObjects for the safety snapshot of a restore.
func (c *coordinator) checkSafetySnapshot(ctx context.Context, store *repository.Repository, manifest repository.Manifest) error {
	tables := listNeededTables(manifest)
	if checked := c.checkedTables.Load(); checked != nil && checked.location == c.getHeader().Repository {
		tables = slices.DeleteFunc(tables, func(table repository.TableReference) bool { return slices.Contains(checked.tables, table) })
	}
	var tableErr error
	var tableCheck sync.WaitGroup
	tableCheck.Go(func() { _, tableErr = checkTablesInTime(ctx, store, tables) })
	result := c.inspectCut(ctx, store, manifest, checkScope{duration: safetyCheckTimeout, timeout: safetyCheckTimeout, isAddedOnly: true})
	tableCheck.Wait()
	if repository.IsDamage(tableErr) {
		result = checkResult{err: tableErr}
	}
	return c.handleCutDamage(ctx, store, result.damage, result.err, c.resetChains)
}
