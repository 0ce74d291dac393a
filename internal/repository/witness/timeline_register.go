package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// Each object of the register of timelines holds a whole Chain, so one read finds the head, and one write completes an outdated register.

// ErrHeadChanged means that the head of the register is a timeline that the caller did not know.
var ErrHeadChanged = errors.New("the repository has recorded another timeline")

// WithTimeline returns the store that has the register and the incarnation of entry. It has no topology.
func (s Store) WithTimeline(entry Timeline) Store {
	s.location, s.clusterID = entry.Repository, entry.ClusterID
	s = s.WithScopeNumber(entry.Scope)
	s.chainRegister = entry.Register
	return s
}

// getChainName does not store the register of the topology in s, because most stores never need it.
func (s Store) getChainName() string {
	if s.topology != nil {
		s.chainRegister = GetChain(s.topology).GetHead().Register
	}
	return path.Join(s.chainRegister, "timelines")
}

// ReadChain returns the register of s, which is empty until a coordinator of release 0.4 or later has written it. With an
// error it may return an earlier value.
func (s Store) ReadChain(ctx context.Context) (chain Chain, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[Chain](s, s.getChainName())
		chain = last.contents
		return cmp.Or(err, last.damage)
	})
	return chain, err
}

// PublishChain completes the register of s with chain, and returns its value after that. It replaces a damaged value, and keeps a
// longer one whose head has the same id. It returns ErrHeadChanged if the register supersedes chain. It is atomic and idempotent.
func (s Store) PublishChain(ctx context.Context, chain Chain) (stored Chain, err error) {
	err = s.runSession(ctx, func(s session) error {
		return updateRegister(s, s.getChainName(), func(last entry[Chain]) error {
			switch stored = last.contents; {
			case stored.Supersedes(chain):
				return fmt.Errorf("%w: %s, after %s", ErrHeadChanged, stored.GetHead().ID, stored.GetHead().Cause)
			case stored.GetHead().ID == chain.GetHead().ID && (len(stored) > len(chain) || slices.Equal(stored, chain)):
				return nil
			}
			stored = chain
			return last.appendNext(s, chain)
		})
	})
	return stored, err
}

// Head is the result of FindHead.
type Head struct {
	// Chain is never empty.
	Chain Chain
	// Store has the register that decides between two appends, and the incarnation of the head's coordinator.
	Store Store
}

// FindHead reads the register of s, and follows it to other repositories and clusters. An outdated or damaged register counts
// as the chain of the topology of s, or as that of a new cluster. With an error it returns the last head that it has found.
func (s Store) FindHead(ctx context.Context) (Head, error) {
	chain := Chain{{ID: s.clusterID, Cause: CauseInit, ClusterID: s.clusterID, Repository: s.location, Register: s.chainRegister, Scope: s.scope.GetNumber()}}
	if s.topology != nil {
		chain = GetChain(s.topology)
	}
	head, visited := Head{chain, s}, map[Timeline]bool{}
	for {
		read, err := head.Store.ReadChain(ctx)
		if err != nil && !errors.Is(err, base.ErrCorrupt) {
			return head, fmt.Errorf("read the timelines in the repository %s: %w", head.Store.location, err)
		}
		isSameTimeline := read.GetHead().ID == head.Chain.GetHead().ID
		isLater := read.Supersedes(head.Chain) || isSameTimeline && len(read) >= len(head.Chain) && !slices.Equal(read, head.Chain)
		if !isLater || visited[read.GetHead()] && len(read) <= len(head.Chain) {
			return head, nil
		}
		head, visited[read.GetHead()] = Head{read, s.WithTimeline(read.GetHead())}, true
	}
}

// AppendTimeline makes entry the head, unless another timeline has become the head since FindHead, and returns the new chain. The
// caller has observed the incarnation of h.Store, and publishes the chain in the register of entry, if that is another one.
func (h Head) AppendTimeline(ctx context.Context, entry Timeline) (Chain, error) {
	return h.Store.PublishChain(ctx, h.Chain.WithEntry(entry))
}
