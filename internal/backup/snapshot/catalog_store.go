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
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The catalog is stored as one document for the header, one for the decided indexes, and one for each attempt,
// request, snapshot, chain and finished merge, so that a write is proportional to what changed.
const (
	documentPrefix = "snapshot/"
	headerKey      = documentPrefix + "header"
	attemptPrefix  = documentPrefix + "attempt/"
	requestPrefix  = documentPrefix + "request/"
	snapshotPrefix = documentPrefix + "snapshot/"
	indexesKey     = documentPrefix + "indexes"
	chainPrefix    = documentPrefix + "chain/"
	mergePrefix    = documentPrefix + "merge/"
	// reinstatedPrefix holds Header.ReinstatedCuts, which release 0.2.0 would drop from the header.
	reinstatedPrefix = documentPrefix + "reinstated/"
	// lossCountKey repeats Header.LossCount, which release 0.2.1 drops from the header.
	lossCountKey = documentPrefix + "loss-count"

	legacyCatalogVersion = 1
	catalogVersion       = 2
)

type headerDocument struct {
	Version int `json:"version"`
	catalog.Header
}

// chainDocument is an element of Catalog.Chains. A zero element has none.
type chainDocument struct {
	Index int `json:"index"`
	catalog.Chain
}

func loadCatalog(system *cluster.Coordinator) (catalog.Catalog, error) {
	documents, err := system.List(documentPrefix)
	if err != nil {
		return catalog.Catalog{}, err
	}
	return decodeCatalog(documents)
}

func decodeCatalog(documents []system.Document) (result catalog.Catalog, err error) {
	var chains []chainDocument
	var encodedHeader []byte
	var lossCount int
	header := headerDocument{Version: catalogVersion}
	for _, document := range documents {
		switch {
		case document.Key == headerKey:
			header.Settings.CheckpointWindow = catalog.DefaultCheckpointWindow // Earlier releases store none.
			encodedHeader, err = document.Value, json.Unmarshal(document.Value, &header)
		case document.Key == lossCountKey:
			err = json.Unmarshal(document.Value, &lossCount)
		case document.Key == indexesKey:
			err = json.Unmarshal(document.Value, &result.DecidedIndexes)
		case strings.HasPrefix(document.Key, chainPrefix):
			chains, err = appendDecoded(chains, document)
		case strings.HasPrefix(document.Key, mergePrefix):
			result.Merges, err = appendDecoded(result.Merges, document)
		case strings.HasPrefix(document.Key, reinstatedPrefix):
			header.ReinstatedCuts, err = appendDecoded(header.ReinstatedCuts, document)
		case strings.HasPrefix(document.Key, snapshotPrefix):
			result.Snapshots, err = appendDecoded(result.Snapshots, document)
		case strings.HasPrefix(document.Key, attemptPrefix):
			result.Attempts, err = appendDecoded(result.Attempts, document)
		case strings.HasPrefix(document.Key, requestPrefix):
			result.Requests, err = appendDecoded(result.Requests, document)
		}
		if err != nil {
			return catalog.Catalog{}, fmt.Errorf("decode document %s: %w", document.Key, err)
		}
	}
	if header.Version != catalogVersion && header.Version != legacyCatalogVersion {
		return catalog.Catalog{}, fmt.Errorf("the snapshot catalog has version %d, this program reads versions up to %d: %w", header.Version, catalogVersion, base.ErrUnknownVersion)
	}
	header.LossCount = max(header.LossCount, lossCount)
	result.Header, result.Chains = header.Header, make([]catalog.Chain, len(result.DecidedIndexes))
	for _, chain := range chains {
		result.Chains[chain.Index] = chain.Chain
	}
	slices.SortFunc(result.ReinstatedCuts, func(a, b repository.NumberRange) int { return cmp.Compare(a.First, b.First) })
	slices.SortFunc(result.Attempts, func(a, b catalog.Attempt) int { return cmp.Compare(a.Number, b.Number) })
	slices.SortFunc(result.Requests, func(a, b catalog.Request) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) })
	slices.SortFunc(result.Snapshots, func(a, b catalog.Snapshot) int { return cmp.Compare(a.Number, b.Number) })
	if header.Version == legacyCatalogVersion {
		err = upgradeCatalog(&result, encodedHeader)
	}
	return result, err
}

func appendDecoded[Element any](list []Element, document system.Document) ([]Element, error) {
	var element Element
	err := json.Unmarshal(document.Value, &element)
	return append(list, element), err
}

// storeCatalog writes the difference between previous and next in one atomic update.
func storeCatalog(system *cluster.Coordinator, previous, next *catalog.Catalog) error {
	update, err := encodeCatalogChanges(previous, next)
	if err := cmp.Or(err, fault.Inject("snapshot.catalog.store")); err != nil {
		return err
	}
	if next.Repository != system.GetTopology().RepositoryURL {
		update.RepositoryURL = next.Repository
	}
	publishCheckpointWindow(&update, system.GetTopology(), next.Settings.CheckpointWindow)
	publishChainStart(&update, system.GetTopology(), previous, next)
	return system.Update(update)
}

func encodeCatalogChanges(previous, next *catalog.Catalog) (system.Update, error) {
	header, err := json.Marshal(headerDocument{Version: catalogVersion, Header: next.Header})
	update := system.Update{Puts: []system.Put{{Key: headerKey, Value: header}}}
	if next.LossCount != 0 {
		update.Puts = append(update.Puts, system.Put{Key: lossCountKey, Value: fmt.Append(nil, next.LossCount)})
	}
	err = cmp.Or(err,
		addChanges(&update, previous.Attempts, next.Attempts, func(attempt *catalog.Attempt) string { return attemptPrefix + attempt.ID }),
		addChanges(&update, previous.Requests, next.Requests, func(request *catalog.Request) string { return requestPrefix + request.ID }),
		addChanges(&update, previous.Snapshots, next.Snapshots, func(snapshot *catalog.Snapshot) string { return snapshotPrefix + snapshot.ID }),
		addChanges(&update, previous.Merges, next.Merges, func(merge **catalog.FinishedMerge) string { return mergePrefix + (*merge).ID }),
		addChanges(&update, previous.ReinstatedCuts, next.ReinstatedCuts, func(cuts *repository.NumberRange) string { return fmt.Sprint(reinstatedPrefix, cuts.First) }),
		addIndexes(&update, previous.DecidedIndexes, next.DecidedIndexes),
		addChainChanges(&update, previous.Chains, next.Chains),
	)
	return update, err
}

func addChainChanges(update *system.Update, previous, next []catalog.Chain) error {
	listChanged := func(chains, others []catalog.Chain) (documents []chainDocument) {
		for index, chain := range chains {
			if chain != (catalog.Chain{}) && (index >= len(others) || chain != others[index]) {
				documents = append(documents, chainDocument{index, chain})
			}
		}
		return documents
	}
	return addChanges(update, listChanged(previous, next), listChanged(next, previous), func(chain *chainDocument) string { return fmt.Sprint(chainPrefix, chain.Index) })
}

// isSameList recognizes an unchanged list of the kind that the manager replaces and never modifies.
func isSameList[Element any](previous, next []Element) bool {
	return len(previous) == len(next) && (len(next) == 0 || &previous[0] == &next[0])
}

func addIndexes(update *system.Update, previous, next []uint64) error {
	if isSameList(previous, next) {
		return nil
	}
	value, err := json.Marshal(next)
	update.Puts = append(update.Puts, system.Put{Key: indexesKey, Value: value})
	return err
}

func addChanges[Element any](update *system.Update, previous, next []Element, getKey func(*Element) string) error {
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
			update.Puts = append(update.Puts, system.Put{Key: key, Value: value})
		}
		delete(removed, key)
	}
	for key := range removed {
		update.Deletes = append(update.Deletes, key)
	}
	return nil
}
