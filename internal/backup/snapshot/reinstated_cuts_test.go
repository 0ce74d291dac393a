package snapshot

import (
	"errors"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestReinstatedCutsSurviveAHeaderOfThePreviousRelease(t *testing.T) {
	stored := catalog.Catalog{Header: catalog.Header{ReinstatedCuts: repository.ReinstatedCuts{{First: 8, Last: 9}, {First: 11, Last: 12}}}}
	update, err := encodeCatalogChanges(&catalog.Catalog{}, &stored)
	documents := []system.Document{{Key: headerKey, Value: []byte(`{"version":2}`)}}
	for _, put := range slices.Backward(update.Puts) {
		if put.Key != headerKey {
			documents = append(documents, system.Document{Key: put.Key, Value: put.Value})
		}
	}
	decoded, decodeErr := decodeCatalog(documents)
	if err := errors.Join(err, decodeErr); err != nil || !slices.Equal(decoded.ReinstatedCuts, stored.ReinstatedCuts) {
		t.Errorf("reinstated cuts = %v with error %v, expected %v", decoded.ReinstatedCuts, err, stored.ReinstatedCuts)
	}
}
