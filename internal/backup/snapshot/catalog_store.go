package snapshot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
)

// The catalog is stored as one document for the header, two for the chains, and one for each attempt,
// request and snapshot, so that a write is proportional to what changed.
const (
	documentPrefix = "snapshot/"
	headerKey      = documentPrefix + "header"
	attemptPrefix  = documentPrefix + "attempt/"
	requestPrefix  = documentPrefix + "request/"
	snapshotPrefix = documentPrefix + "snapshot/"
	indexesKey     = documentPrefix + "indexes"
	chainsKey      = documentPrefix + "chains"

	legacyCatalogVersion = 1
	catalogVersion       = 2
)

type headerDocument struct {
	Version int `json:"version"`
	catalog.Header
}

func loadCatalog(system *cluster.Coordinator) (catalog.Catalog, error) {
	documents, err := system.List(documentPrefix)
	if err != nil {
		return catalog.Catalog{}, err
	}
	var result catalog.Catalog
	var encodedHeader []byte
	header := headerDocument{Version: catalogVersion}
	for _, document := range documents {
		switch {
		case document.Key == headerKey:
			encodedHeader, err = document.Value, json.Unmarshal(document.Value, &header)
		case document.Key == indexesKey:
			err = json.Unmarshal(document.Value, &result.DecidedIndexes)
		case document.Key == chainsKey:
			err = json.Unmarshal(document.Value, &result.Chains)
		case strings.HasPrefix(document.Key, snapshotPrefix):
			result.Snapshots = append(result.Snapshots, catalog.Snapshot{})
			err = json.Unmarshal(document.Value, &result.Snapshots[len(result.Snapshots)-1])
		case strings.HasPrefix(document.Key, attemptPrefix):
			result.Attempts = append(result.Attempts, catalog.Attempt{})
			err = json.Unmarshal(document.Value, &result.Attempts[len(result.Attempts)-1])
		case strings.HasPrefix(document.Key, requestPrefix):
			result.Requests = append(result.Requests, catalog.Request{})
			err = json.Unmarshal(document.Value, &result.Requests[len(result.Requests)-1])
		}
		if err != nil {
			return catalog.Catalog{}, fmt.Errorf("decode document %s: %w", document.Key, err)
		}
	}
	if header.Version != catalogVersion && header.Version != legacyCatalogVersion {
		return catalog.Catalog{}, fmt.Errorf("the snapshot catalog has version %d, this program reads versions up to %d: %w", header.Version, catalogVersion, base.ErrUnknownVersion)
	}
	result.Header = header.Header
	slices.SortFunc(result.Attempts, func(a, b catalog.Attempt) int { return cmp.Compare(a.Number, b.Number) })
	slices.SortFunc(result.Requests, func(a, b catalog.Request) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) })
	slices.SortFunc(result.Snapshots, func(a, b catalog.Snapshot) int { return cmp.Compare(a.Number, b.Number) })
	if header.Version == legacyCatalogVersion {
		err = upgradeCatalog(&result, encodedHeader)
	}
	return result, err
}

// storeCatalog writes the difference between previous and next in one atomic update.
func storeCatalog(system *cluster.Coordinator, previous, next *catalog.Catalog) error {
	header, err := json.Marshal(headerDocument{Version: catalogVersion, Header: next.Header})
	update := cluster.Update{Puts: []cluster.Put{{Key: headerKey, Value: header}}}
	if err := cmp.Or(err,
		addChanges(&update, previous.Attempts, next.Attempts, func(attempt *catalog.Attempt) string { return attemptPrefix + attempt.ID }),
		addChanges(&update, previous.Requests, next.Requests, func(request *catalog.Request) string { return requestPrefix + request.ID }),
		addChanges(&update, previous.Snapshots, next.Snapshots, func(snapshot *catalog.Snapshot) string { return snapshotPrefix + snapshot.ID }),
		addList(&update, indexesKey, previous.DecidedIndexes, next.DecidedIndexes),
		addList(&update, chainsKey, previous.Chains, next.Chains),
	); err != nil {
		return err
	}
	if next.Repository != system.GetTopology().RepositoryURL {
		update.RepositoryURL = next.Repository
	}
	return system.Update(update)
}

// isSameList recognizes an unchanged list of the kind that the manager replaces and never modifies.
func isSameList[Element any](previous, next []Element) bool {
	return len(previous) == len(next) && (len(next) == 0 || &previous[0] == &next[0])
}

func addList[Element any](update *cluster.Update, key string, previous, next []Element) error {
	if isSameList(previous, next) {
		return nil
	}
	value, err := json.Marshal(next)
	update.Puts = append(update.Puts, cluster.Put{Key: key, Value: value})
	return err
}

func addChanges[Element any](update *cluster.Update, previous, next []Element, getKey func(*Element) string) error {
	if isSameList(previous, next) {
		return nil
	}
	removed := make(map[string]*Element, len(previous))
	for index := range previous {
		removed[getKey(&previous[index])] = &previous[index]
	}
	for index := range next {
		key := getKey(&next[index])
		if !reflect.DeepEqual(removed[key], &next[index]) {
			value, err := json.Marshal(&next[index])
			if err != nil {
				return fmt.Errorf("encode document %s: %w", key, err)
			}
			update.Puts = append(update.Puts, cluster.Put{Key: key, Value: value})
		}
		delete(removed, key)
	}
	for key := range removed {
		update.Deletes = append(update.Deletes, key)
	}
	return nil
}
