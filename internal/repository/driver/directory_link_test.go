//go:build faults

package driver_test

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestLinkThatReportsFailureAfterSucceedingCommits(t *testing.T) {
	mustSucceed(t, fault.SetPlan(fault.Plan{Points: []fault.Point{{Name: "repository.linked", Action: fault.ActionFail}}}))
	defer func() { mustSucceed(t, fault.SetPlan(fault.Plan{})) }()
	store := mustOpen(t, t.TempDir())
	mustSucceed(t, driver.WriteObject(t.Context(), store, "a/object", []byte("data")))
	expectObject(t, store, "a/object", []byte("data"))
}
