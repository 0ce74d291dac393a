package clustertest

import "github.com/lirawell/stillpoint/internal/base/fault"

// ShortMoveDelay is an entry for devcluster.Options.Environment. With the build tag "faults", a node at a new
// peer address then waits 3 s instead of 30 s.
const ShortMoveDelay = fault.PlanVariable + `={"points":[{"name":"identity.move_delay","action":"fail"}]}`
