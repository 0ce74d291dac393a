package clustertest

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// WaitForCheck returns the COMPLETE snapshot once its check has ended. If that has found damage, it returns the replacement.
func (c *Cluster) WaitForCheck(snapshot devcluster.Snapshot) devcluster.Snapshot {
	c.t.Helper()
	if !snapshot.IsCheckPending {
		return snapshot
	}
	WaitUntil(c.t, func() error {
		output, err := c.RunAdmin(NewContext(c.t), "snapshot", "history", "--json")
		var attempts []devcluster.Snapshot // An attempt has the same fields.
		if err != nil {
			return err
		} else if err := json.Unmarshal(output, &attempts); err != nil {
			return err
		}
		start := slices.IndexFunc(attempts, func(attempt devcluster.Snapshot) bool { return attempt.ID == snapshot.ID })
		for index := start; index >= 0 && index < len(attempts); index++ {
			if attempt := attempts[index]; attempt.State == "COMPLETE" && !attempt.IsCheckPending {
				attempt.Attempts = snapshot.Attempts
				snapshot = attempt
				return nil
			} else if attempt.State == "COMPLETE" {
				break
			}
		}
		return fmt.Errorf("the check of snapshot %s or of its replacement has not ended", snapshot.ID)
	})
	return snapshot
}
