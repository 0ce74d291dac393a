package repository

import (
	"context"
	"slices"
)

// ListRetainedCuts returns the readable snapshots and recovery points of series, oldest first, also those of replaced data.
func (r *Repository) ListRetainedCuts(ctx context.Context, series string) (cuts []Manifest, err error) {
	listing, err := r.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	cuts = slices.DeleteFunc(listing.Manifests, func(cut Manifest) bool { return cut.GetSeries() != series })
	head, err := r.ReadHead(ctx, series)
	for index := 0; index < len(head.Runs) && err == nil; index++ {
		err = r.visitRun(ctx, series, head.Runs[index], func(point *Manifest, readErr error) error {
			if readErr == nil {
				cuts = append(cuts, *point)
			}
			return nil
		})
	}
	slices.SortFunc(cuts, func(a, b Manifest) int { return compareIDs(a.ID, b.ID) })
	return slices.CompactFunc(cuts, func(a, b Manifest) bool { return a.ID == b.ID }), err
}
