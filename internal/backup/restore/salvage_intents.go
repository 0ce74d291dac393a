package restore

import (
	"context"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// AbortedIntentFinder selects the intents in states whose attempts cannot have committed.
type AbortedIntentFinder func(ctx context.Context, states map[base.GroupID]record.Scanner) (isAborted func(*record.Intent) bool, err error)

// SetAbortedIntentFinder sets the function that a salvage copy calls. Call it before Member.Start.
func (s *Service) SetAbortedIntentFinder(find AbortedIntentFinder) { s.findAbortedIntents = find }

// selectAbortedIntents covers the sources that have a majority. The reader of the copy commits no intent of the
// others without its record.
func (s *Service) selectAbortedIntents(ctx context.Context, request export.Request, sources []ReplicaState) (isAborted func(*record.Intent) bool, err error) {
	states := make(map[base.GroupID]record.Scanner)
	for _, source := range sources {
		if group := base.NewGroupID(request.Generation, source.Shard); source.IsLeader {
			states[group] = request.Pin.GetReader(group)
		}
	}
	return s.findAbortedIntents(ctx, states)
}
