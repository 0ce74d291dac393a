package snapshot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/cluster"
)

// The catalog is stored as one document for the header, and one for each attempt and request, so
// that a write is proportional to what changed.
const (
	documentPrefix = "snapshot/"
	headerKey      = documentPrefix + "header"
	attemptPrefix  = documentPrefix + "attempt/"
	requestPrefix  = documentPrefix + "request/"
	catalogVersion = 1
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
	header := headerDocument{Version: catalogVersion}
	for _, document := range documents {
		switch {
		case document.Key == headerKey:
			err = json.Unmarshal(document.Value, &header)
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
	if header.Version != catalogVersion {
		return catalog.Catalog{}, fmt.Errorf("the snapshot catalog has version %d, this program reads version %d", header.Version, catalogVersion)
	}
	result.Header = header.Header
	slices.SortFunc(result.Attempts, func(a, b catalog.Attempt) int { return cmp.Compare(a.Number, b.Number) })
	slices.SortFunc(result.Requests, func(a, b catalog.Request) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) })
	return result, nil
}

// storeCatalog writes the difference between previous and next in one atomic update.
func storeCatalog(system *cluster.Coordinator, previous, next *catalog.Catalog) error {
	header, err := json.Marshal(headerDocument{Version: catalogVersion, Header: next.Header})
	update := cluster.Update{Puts: []cluster.Put{{Key: headerKey, Value: header}}}
	if err := cmp.Or(err,
		addChanges(&update, previous.Attempts, next.Attempts, func(attempt *catalog.Attempt) string { return attemptPrefix + attempt.ID }),
		addChanges(&update, previous.Requests, next.Requests, func(request *catalog.Request) string { return requestPrefix + request.ID }),
	); err != nil {
		return err
	}
	return system.Update(update)
}

func addChanges[Element any](update *cluster.Update, previous, next []Element, getKey func(*Element) string) error {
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
