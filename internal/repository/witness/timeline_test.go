package witness

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// newTimelineStore returns the store of a cluster that has published chain, or its first timeline if that is nil, in a new repository.
func newTimelineStore(t *testing.T, chain Chain) Store {
	editor := topology.New("cluster", 1, t.TempDir())
	if chain != nil {
		editor.SetDocument(topology.TimelineKey, []byte(chain.GetHead().ID))
		editor.SetDocument(topology.TimelineChainKey, chain.Encode())
	}
	store := new(Client).GetStore(editor.Topology)
	mustSucceed(t, store.MarkCluster(t.Context()))
	_, err := store.PublishChain(t.Context(), GetChain(editor.Topology))
	mustSucceed(t, err)
	return store
}

func newBranch(store Store, id string) Timeline {
	return Timeline{ID: id, Parent: store.topology.GetTimeline(), Cause: CauseAcceptance, ClusterID: store.clusterID, Repository: store.location}
}

func mustFindHead(t *testing.T, store Store) Head {
	t.Helper()
	head, err := store.FindHead(t.Context())
	mustSucceed(t, err)
	return head
}

func TestOnlyOneOfTwoAppendsToTheSameHeadSucceeds(t *testing.T) {
	store := newTimelineStore(t, nil)
	head := mustFindHead(t, store)
	first, err := head.AppendTimeline(t.Context(), newBranch(store, "first"))
	mustSucceed(t, err)
	if _, err := head.AppendTimeline(t.Context(), newBranch(store, "second")); !errors.Is(err, ErrHeadChanged) {
		t.Fatalf("error of the second append = %v, expected ErrHeadChanged", err)
	}
	_, err = head.AppendTimeline(t.Context(), newBranch(store, "first"))
	mustSucceed(t, err)
	sibling, err := mustFindHead(t, store).AppendTimeline(t.Context(), newBranch(store, "sibling"))
	if err != nil || len(sibling) != 3 || !sibling.Supersedes(first) || first.Supersedes(sibling) {
		t.Errorf("chain = %+v with error %v, expected three entries that supersede %+v", sibling, err, first)
	}
}

func TestHeadIsFoundAcrossRepositoryMoves(t *testing.T) {
	stores := []Store{newTimelineStore(t, nil)}
	for range 2 {
		former := stores[len(stores)-1]
		next := newTimelineStore(t, GetChain(former.topology))
		_, err := former.PublishChain(t.Context(), GetChain(next.topology))
		mustSucceed(t, err)
		stores = append(stores, next)
	}
	chain, err := mustFindHead(t, stores[0]).AppendTimeline(t.Context(), newBranch(stores[0], "accepted"))
	mustSucceed(t, err)
	if read, err := stores[2].ReadChain(t.Context()); err != nil || !read.Supersedes(GetChain(stores[2].topology)) {
		t.Errorf("chain in the last repository = %+v with error %v, expected it to supersede the moved cluster", read, err)
	}
	// The first repository still leads to the others, and the last one leads back.
	if head := mustFindHead(t, stores[0]); !slices.Equal(head.Chain, chain) || head.Store.location != stores[0].location {
		t.Errorf("head = %+v in %s, expected %+v in %s", head.Chain, head.Store.location, chain, stores[0].location)
	}
	mustSucceed(t, os.RemoveAll(stores[1].location))
	if head, err := stores[0].FindHead(t.Context()); err == nil || len(head.Chain) != 2 {
		t.Errorf("head = %+v with error %v, expected the first move and an error", head.Chain, err)
	}
}

func TestOutdatedOrDamagedRegisterIsCompleted(t *testing.T) {
	store := newTimelineStore(t, nil)
	chain := GetChain(store.topology).WithEntry(newBranch(store, "recovered"))
	for _, isDamaged := range []bool{false, true} {
		if isDamaged {
			paths, err := filepath.Glob(filepath.Join(store.location, store.getPrefix(), "registers", "timelines", "*"))
			mustSucceed(t, errors.Join(err, os.WriteFile(paths[len(paths)-1], []byte("damaged"), 0o600)))
			if _, err := store.ReadChain(t.Context()); !errors.Is(err, base.ErrCorrupt) {
				t.Fatalf("error of a damaged register = %v, expected ErrCorrupt", err)
			}
		}
		_, err := store.PublishChain(t.Context(), chain)
		mustSucceed(t, err)
		if read, err := store.ReadChain(t.Context()); err != nil || !slices.Equal(read, chain) {
			t.Errorf("chain = %+v with error %v, expected %+v", read, err, chain)
		}
	}
}

func TestForkStartsWithItsOwnTimeline(t *testing.T) {
	first := newTimelineStore(t, nil)
	original := newTimelineStore(t, GetChain(first.topology).WithEntry(newBranch(first, "recovered"))).topology
	if chain := GetChain(original.ConvertToFork("fork")); len(chain) != 1 || chain[0].ID != "fork" || original.GetTimeline() != "recovered" {
		t.Errorf("chain of the fork = %+v and timeline of the original = %s, expected only the fork's id, and recovered", chain, original.GetTimeline())
	}
}

func TestLegacyScopeHasItsOwnRegister(t *testing.T) {
	original := newTimelineStore(t, nil)
	editor := original.topology.Edit()
	scope, err := json.Marshal(Scope{}.NewSuccessor(time.Now()))
	editor.SetDocument(ScopeKey, scope)
	clone := original.client.GetStore(editor.Topology)
	_, appendErr := mustFindHead(t, clone).AppendTimeline(t.Context(), newBranch(clone, "accepted"))
	mustSucceed(t, errors.Join(err, appendErr))
	if read, err := original.ReadChain(t.Context()); err != nil || read.Supersedes(GetChain(original.topology)) {
		t.Errorf("chain of the original = %+v with error %v, expected it to keep its head", read, err)
	}
}
