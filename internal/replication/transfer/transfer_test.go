package transfer

import (
	"bytes"
	"context"
	"errors"
	"net"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// flippingConnection inverts the byte at offset of what it reads, unless offset is negative.
type flippingConnection struct {
	net.Conn
	offset int
}

func (c *flippingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.offset >= 0 && c.offset < count {
		buffer[c.offset] ^= 0xff
	}
	c.offset -= count
	return count, err
}

func TestRecordsArriveIntactOrTheRunFails(t *testing.T) {
	records := []base.Record{{Key: []byte("a"), Value: []byte{}}, {Key: []byte("b"), Value: make([]byte, 2*chunkBytes)}, {Key: []byte("c"), IsTombstone: true}}
	for name, test := range map[string]struct {
		flipOffset int
		sourceErr  error
	}{"intact": {-1, nil}, "flipped byte": {1000, nil}, "failed source": {-1, base.ErrCorrupt}} {
		sending, receiving := net.Pipe()
		go func() {
			_ = NewStream(sending, nil).SendRecords(t.Context(), func(_ context.Context, visit func(base.Record) error) error {
				return errors.Join(visit(records[0]), visit(records[1]), visit(records[2]), test.sourceErr)
			})
			_ = sending.Close()
		}()
		var received []base.Record
		err := NewStream(&flippingConnection{receiving, test.flipOffset}, nil).ReceiveRecords(t.Context(), func(record base.Record) error {
			received = append(received, base.Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value), IsTombstone: record.IsTombstone})
			return nil
		})
		_ = receiving.Close()
		if (err == nil) != (name == "intact") || err == nil && !reflect.DeepEqual(received, records) {
			t.Errorf("%s: %d records with error %v, expected all records, or an error after a fault", name, len(received), err)
		}
	}
}

func TestSlowPeerDoesNotDelayTheTransfersOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfers := newLimiter(memory.NewAccount(1))
		for range 2 * maxLargeCount {
			go func() { _, _ = transfers.admitTransfer(t.Context(), 1, largeBytes) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := transfers.admitTransfer(ctx, 2, largeBytes); err != nil {
			t.Fatalf("the transfer of the second peer was not admitted: %v", err)
		}
	})
}

func TestStreamIsPacedOnlyWhileTheNodeLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isLeading bool
		service := Service{Config: Config{Pacer: pace.New(pace.Options{}), LeadsAnyShard: func() bool { return isLeading }}}
		stream := service.newStream(nil)
		for _, isLeading = range []bool{false, true} {
			start := time.Now()
			err := errors.Join(stream.waitForBytes(t.Context(), 64<<20), stream.waitForBytes(t.Context(), 64<<20))
			if delay := time.Since(start); err != nil || (delay > 0) != isLeading {
				t.Errorf("delay = %v with error %v, while the node leads: %t", delay, err, isLeading)
			}
		}
	})
}
