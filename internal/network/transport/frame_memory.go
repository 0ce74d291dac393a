package transport

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
)

// reservedReadTimeout closes a connection that stalls within a frame for which others may be waiting.
const reservedReadTimeout = unacknowledgedTimeout

// LimitReceiveMemory bounds the large messages of lane, which must not be LaneBarrier, from their first byte
// until their handler returns. Without it, each peer can occupy MaxPayloadBytes.
func (t *Transport) LimitReceiveMemory(lane Lane, limitBytes int64) {
	t.frameMemory[lane].Store(memory.NewAccount(limitBytes))
}

// frameReservation is the memory of the frame that one connection is receiving. A nil one is unlimited.
type frameReservation struct {
	link   *link
	socket *socket
	// account is nil while nothing is reserved.
	account   *memory.Account
	byteCount int64
}

// reserveBytes blocks until a payload of byteCount bytes may be allocated.
func (r *frameReservation) reserveBytes(byteCount int64) error {
	var account *memory.Account
	if r != nil && byteCount > readBufferBytes {
		account = r.link.transport.frameMemory[r.link.lane].Load()
	}
	if account == nil {
		memory.WaitForCollection(byteCount)
		return nil
	}
	err := account.ReserveBytes(r.link.transport.ctx, byteCount)
	if err == nil {
		r.account, r.byteCount = account, byteCount
	}
	return err
}

func (r *frameReservation) extendDeadline() {
	if r != nil && r.account != nil {
		_ = r.socket.SetReadDeadline(time.Now().Add(reservedReadTimeout)) // After an error, the read fails too.
	}
}

func (r *frameReservation) releaseBytes() {
	if r.account != nil {
		r.account.ReleaseBytes(r.byteCount)
		r.account = nil
		_ = r.socket.SetReadDeadline(time.Time{})
	}
}
