package restore

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// recordDamage adds the objects that err names to StageResponse.DamagedPaths, if err proves damage. It is for each
// error of a read that does not fail the job.
func (j *stagingJob) recordDamage(err error) {
	if !repository.IsDamage(err) {
		return
	}
	series, _, _ := repository.ParseID(j.request.SnapshotID) // The coordinator has read that cut.
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, path := range repository.ListNamedObjects(err.Error(), series) {
		if len(j.damagedPaths) < catalog.MaxSuspectedPathCount && !slices.Contains(j.damagedPaths, path) {
			j.damagedPaths = append(j.damagedPaths, path)
		}
	}
}
