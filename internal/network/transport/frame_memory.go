package transport

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
)

const (
	// reservedReadTimeout closes a connection that stalls within a frame for which others may be waiting.
	reservedReadTimeout = unacknowledgedTimeout
	// slowFrameDuration is the time after which a frame that is still arriving makes room for others.
	slowFrameDuration = 100 * time.Millisecond
	// largeFrameBytes exceeds a batch of small messages.
	largeFrameBytes = 2 << 20
)

// frameAccounts keeps a small frame from waiting for a large one, and any from waiting for one slow sender.
type frameAccounts struct{ small, large, slow *memory.Account }

// LimitReceiveMemory bounds each class of frameAccounts on lane, which must not be LaneBarrier, from a message's
// first byte until its handler returns. Without it, each peer can occupy MaxPayloadBytes.
func (t *Transport) LimitReceiveMemory(lane Lane, limitBytes int64) {
	t.frameMemory[lane].Store(&frameAccounts{memory.NewAccount(limitBytes), memory.NewAccount(limitBytes), memory.NewAccount(limitBytes)})
}

// frameReservation is the memory of the frame that one connection is receiving. A nil one is unlimited.
type frameReservation struct {
	link   *link
	socket *socket
	// account is nil while nothing is reserved.
	account   *memory.Account
	byteCount int64
	startTime time.Time
}

// reserveBytes blocks until a payload of byteCount bytes may be allocated.
func (r *frameReservation) reserveBytes(byteCount int64) error {
	var accounts *frameAccounts
	if r != nil && byteCount > readBufferBytes {
		accounts = r.link.transport.frameMemory[r.link.lane].Load()
	}
	if accounts == nil {
		memory.WaitForCollection(byteCount)
		return nil
	}
	account := accounts.small
	if byteCount > largeFrameBytes {
		account = accounts.large
	}
	err := account.ReserveBytes(r.link.transport.ctx, byteCount)
	if err == nil {
		r.account, r.byteCount, r.startTime = account, byteCount, time.Now()
	}
	return err
}

func (r *frameReservation) extendDeadline() {
	if r != nil && r.account != nil {
		_ = r.socket.SetReadDeadline(time.Now().Add(reservedReadTimeout)) // After an error, the read fails too.
		r.moveIfSlow()
	}
}

func (r *frameReservation) moveIfSlow() {
	slow := r.link.transport.frameMemory[r.link.lane].Load().slow
	if r.account != slow && time.Since(r.startTime) >= slowFrameDuration && slow.TryReserveBytes(r.byteCount) {
		r.account.ReleaseBytes(r.byteCount)
		r.account = slow
	}
}

func (r *frameReservation) releaseBytes() {
	if r.account != nil {
		r.account.ReleaseBytes(r.byteCount)
		r.account = nil
		_ = r.socket.SetReadDeadline(time.Time{})
	}
}
