package node

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// redundancyTimeout lets the node's groups elect other leaders.
const redundancyTimeout = 10 * time.Second

// reviewReadError returns err, but without base.ErrCorrupt if that stems from a failed read and a group needs this node.
// The disk may recover, and a quarantine would then have cost that group its majority.
func (n *Node) reviewReadError(ctx context.Context, err error) error {
	if !errors.Is(err, base.ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, redundancyTimeout)
	defer cancel()
	if n.Member != nil && n.Member.WaitUntilRedundant(ctx) == nil {
		return err
	}
	return fmt.Errorf("%s; the node keeps its state for the next start, because not all of its groups have a current majority without it", err.Error())
}
