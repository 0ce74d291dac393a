package repository

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

// expiredStatements has the statements below the OldestNumber of a head that still exist.
type expiredStatements struct {
	// names includes temporary files, and statements that a copy of the cluster wrote at a freed number.
	names []string
	// cuts has the manifests of those statements, oldest first.
	cuts []discardedCut
}

// readExpiredStatements follows the chain of hashes back from the oldest unexpired statement. An object at
// an expired number proves nothing by itself, since any writer can take a freed name.
func (c Collector) readExpiredStatements(ctx context.Context, head Statement) (expired expiredStatements, err error) {
	var numbers []uint64
	err = c.repository.driver.List(ctx, sequencePrefix+head.ClusterID+"/", func(name string, _ int64) error {
		finalName, _, isTemporary := strings.Cut(name, ".")
		if number := parseStatementName(head.ClusterID, finalName); number != 0 && number < head.OldestNumber {
			expired.names = append(expired.names, name)
			if !isTemporary {
				numbers = append(numbers, number)
			}
		}
		return nil
	})
	if err != nil || len(numbers) == 0 {
		return expired, err
	}
	numbers = append(numbers, head.OldestNumber)
	slices.Sort(numbers)
	type link struct {
		hash, previousHash Hash
		manifest           *Manifest
	}
	links := make([]link, len(numbers))
	err = runParallel(ctx, len(numbers), func(ctx context.Context, index int) error {
		statement, err := c.repository.readStatement(ctx, head.ClusterID, numbers[index])
		links[index] = link{statement.GetHash(), statement.PreviousHash, statement.Manifest}
		if IsDamage(err) {
			return nil
		}
		return err
	})
	first := len(links) - 1
	for first > 0 && links[first-1].hash != (Hash{}) && links[first-1].hash == links[first].previousHash {
		first--
	}
	var previousID string
	for index, link := range links[:len(links)-1] {
		if index > 0 && link.previousHash != links[index-1].hash {
			previousID = ""
		}
		if link.manifest != nil && link.manifest.ID != previousID {
			expired.cuts = append(expired.cuts, discardedCut{link.manifest.ID, link.manifest, previousID, index < first})
			previousID = link.manifest.ID
		}
	}
	return expired, err
}

// readRunEnd returns the manifest at one end of a run.
func (c Collector) readRunEnd(ctx context.Context, clusterID string, end RunEnd) (Manifest, error) {
	statement, err := c.repository.readPointStatement(ctx, clusterID, end.Number)
	if err != nil {
		return Manifest{}, err
	}
	if statement.Manifest.ID != end.ID {
		return Manifest{}, fmt.Errorf("statement %d has the cut %s, expected %s: %w", end.Number, statement.Manifest.ID, end.ID, base.ErrCorrupt)
	}
	return *statement.Manifest, nil
}
