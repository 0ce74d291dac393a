package witness

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestOnlyOneOfTwoTakeOversOfASourceSucceeds(t *testing.T) {
	store := newTimelineStore(t, nil)
	source, err := new(Client).FindSource(t.Context(), GetChain(store.topology).GetHead())
	mustSucceed(t, err)
	for index, expectedErr := range []error{nil, ErrHeadChanged} {
		own := GetChain(topology.New(fmt.Sprint("successor", index), 1, store.location).Topology)
		if _, err := source.AppendTakeOver(t.Context(), own, Timeline{Generation: 2}); !errors.Is(err, expectedErr) {
			t.Errorf("error of take-over %d = %v, expected %v", index, err, expectedErr)
		}
	}
	chain, err := store.ReadChain(t.Context())
	if branches := chain.ListBranches(store.clusterID); err != nil || len(branches) != 1 || branches[0].ID != "successor0" || len(chain.ListBranches("successor0")) > 0 {
		t.Errorf("chain = %+v with error %v, expected only successor0 after the source", chain, err)
	}
}

func TestTakeOverCoversTheLaterScopesOfASourceWithoutARegister(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		editor, scope := topology.New("cluster", 1, t.TempDir()), Scope{ID: "later", CopyTime: time.Now().UTC()}
		document, err := json.Marshal(scope)
		mustSucceed(t, err)
		editor.SetDocument(ScopeKey, document)
		editor.LastNodeID = 1
		store, start := new(Client).GetStore(editor.Topology), Timeline{ClusterID: "cluster", Repository: editor.RepositoryURL}
		mustSucceed(t, store.MarkCluster(t.Context()))
		claim := func(store Store, number uint64) {
			_, err := store.ClaimIncarnation(t.Context(), Incarnation{Claim: Claim{Number: number}, HolderID: "holder"})
			mustSucceed(t, err)
		}
		recordSuccessor := func(location string) {
			successors := json.RawMessage(fmt.Sprintf(`[{"repository": %q, "scope": %s, "topology_version": 9}]`, location, document))
			mustSucceed(t, store.runSession(t.Context(), func(s session) error {
				return updateRegister(s, "successors", func(last entry[json.RawMessage]) error { return last.appendNext(s, successors) })
			}))
		}
		claim(store.WithScopeNumber(0), 1)
		claim(store, 1)
		recordSuccessor("/elsewhere")
		if _, err := new(Client).FindSource(t.Context(), start); err == nil || !strings.Contains(err.Error(), "/elsewhere") {
			t.Fatalf("error for a source that has moved = %v, expected one that names its repository", err)
		}

		recordSuccessor(store.location)
		source, err := new(Client).FindSource(t.Context(), start)
		mustSucceed(t, err)
		time.AfterFunc(ClaimInterval, func() { claim(store, 2) })
		if _, err := source.ObserveIncarnations(t.Context()); !errors.Is(err, ErrSourceRunning) {
			t.Fatalf("error for a source that runs in a later scope = %v, expected ErrSourceRunning", err)
		}
		_, err = source.AppendTakeOver(t.Context(), GetChain(topology.New("successor", 1, store.location).Topology), Timeline{})
		mustSucceed(t, err)
		if fence, err := store.ReadValue(t.Context(), store.GetFenceName()); err != nil || !fence.AbandonsTopology(editor.Topology) {
			t.Errorf("fence of the later scope = %+v with error %v, expected an abandonment", fence, err)
		}
	})
}
