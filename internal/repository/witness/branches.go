package witness

import (
	"context"
	"errors"
	"slices"
)

// ListBranches returns the entry that has superseded the timeline id, the one that has superseded that, and so on. It skips the
// entries that a cluster had before it took over another one's chain, which starts with CauseInit too.
func (c Chain) ListBranches(id string) (branches Chain) {
	for index := 1; index < len(c); index++ {
		if entry := c[index]; c[index-1].ID == id && entry.ID != id && entry.Cause != CauseInit {
			branches, id = append(branches, entry), entry.ID
		}
	}
	return branches
}

// FindTimeline returns the first entry of the timeline id.
func (c Chain) FindTimeline(id string) (entry Timeline, isFound bool) {
	if index := slices.IndexFunc(c, func(entry Timeline) bool { return entry.ID == id }); index >= 0 {
		return c[index], true
	}
	return Timeline{}, false
}

// FindLastEntry returns the last entry of the timeline id.
func (c Chain) FindLastEntry(id string) (last Timeline) {
	for _, entry := range c {
		if entry.ID == id {
			last = entry
		}
	}
	return last
}

// ListRepositories returns the nodes' names for the repositories that the timeline of branch, an entry of c, has used since.
func (c Chain) ListRepositories(branch Timeline) (locations []string) {
	start := slices.IndexFunc(c, func(entry Timeline) bool { return entry.ID == branch.ID && entry.TimeMillis == branch.TimeMillis })
	for _, entry := range c[start:] {
		if entry.ID == branch.ID && !slices.Contains(locations, entry.Repository) {
			locations = append(locations, entry.Repository)
		}
	}
	return locations
}

// ReadLocalChain is FindHead for a reader that may have a copy of the repository, or another name for it, and so reads no other
// repository. It starts at the register that the ClusterID and the Register of start select, and returns nil if that is empty.
func (s Store) ReadLocalChain(ctx context.Context, start Timeline) (chain Chain, err error) {
	for entry := start; ; entry = chain.GetHead() {
		entry.Repository = s.location
		read, err := s.WithTimeline(entry).ReadChain(ctx)
		switch head := read.GetHead(); {
		case errors.Is(err, ErrNotMounted):
			return chain, nil
		case err != nil || len(read) <= len(chain):
			return chain, err
		case head.ClusterID == entry.ClusterID && head.Register == entry.Register:
			return read, nil
		}
		chain = read
	}
}
