package storage

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestKnownIssueDamagedBlockCostsAllGroupsOfASharedFile(t *testing.T) {
	t.Parallel()
	directory, _ := createDamagedSharedFile(t, 0)
	engine := mustOpenEngine(t, directory, Options{})
	var violation error
	if mustOpenGroup(t, engine, 4).GetDamage() != nil && mustOpenGroup(t, engine, 7).GetDamage() != nil {
		violation = errors.New("one flipped bit has damaged groups 4 and 7")
	}
	testkit.ExpectFailure(t, violation)
}
