package snapshot

import (
	"sync"
	"time"
)

// allPointsKey stands for the recovery points in damageTimes, because their damaged periods are one list.
const allPointsKey = "points"

// damageTimes orders the verdicts of concurrent passes of the scrub. A pass may have read an object before it was
// damaged, so only one that started after the last finding of damage lists a cut again. No pass outlives the term.
type damageTimes struct {
	// mutex is held from recordFinding until the verdict is in the catalog.
	mutex sync.Mutex
	// lastTimes is indexed by snapshot id or allPointsKey.
	lastTimes map[string]time.Time
}

// recordFinding notes what a pass has found for key, and reports whether that pass may revoke earlier findings.
func (d *damageTimes) recordFinding(key string, passStartTime time.Time, isDamaged bool) (mayRevoke bool) {
	mayRevoke = passStartTime.After(d.lastTimes[key])
	if isDamaged {
		if d.lastTimes == nil {
			d.lastTimes = map[string]time.Time{}
		}
		d.lastTimes[key] = time.Now()
	}
	return mayRevoke
}
