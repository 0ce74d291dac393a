//go:build faults

package admin

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base/fault"
)

func (s *Server) addFaultRoutes() {
	SetFaults.Handle(s, func(_ context.Context, plan fault.Plan) (Empty, error) { return Empty{}, fault.SetPlan(plan) })
	GetFaults.Handle(s, func(context.Context, Empty) (fault.Report, error) { return fault.GetReport(), nil })
}
