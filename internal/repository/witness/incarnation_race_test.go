package witness

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// interleavingDriver calls beforeCreate before each Create.
type interleavingDriver struct {
	driver.Driver
	beforeCreate func()
}

func (d interleavingDriver) Create(ctx context.Context, name string) (driver.Writer, error) {
	d.beforeCreate()
	return d.Driver.Create(ctx, name)
}

func TestKnownIssueTakeoverAndRenewalHoldOneIncarnation(t *testing.T) {
	current := newTopology(t, base.MaxClusterVersion)
	original := openStore(current).WithTimeout(time.Minute)
	_, err := original.ClaimIncarnation(t.Context(), Incarnation{Claim: Claim{1, "first"}, HolderID: "original"})
	mustSucceed(t, err)
	renewal, takeover := Incarnation{Claim: Claim{2, "renewal"}, HolderID: "original"}, Incarnation{Claim: Claim{2, "takeover"}, HolderID: "copy"}
	var renewalResult Incarnation
	client := Client{OpenDriver: func(ctx context.Context, location string, _ *memory.Account) (driver.Driver, error) {
		opened, err := driver.Open(ctx, location)
		return interleavingDriver{opened, func() {
			var renewalErr error
			renewalResult, renewalErr = original.ClaimIncarnation(t.Context(), renewal)
			mustSucceed(t, renewalErr)
		}}, err
	}}
	takeoverResult, err := client.GetStore(current).WithTimeout(time.Minute).ClaimIncarnation(t.Context(), takeover)
	mustSucceed(t, err)
	var violation error
	if renewalResult == renewal && takeoverResult == takeover {
		violation = errors.New("both clusters hold incarnation 2")
	}
	testkit.ExpectFailure(t, violation, "^both clusters hold incarnation 2$")
}
