package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	accountPrefix  = "a"
	openingBalance = 900_000
	// keysPerCommand is the size of the MSETs that load the data.
	keysPerCommand = 500
)

// growingData is a data set with the same number of keys in each slot, which needs no memory per key.
type growingData struct {
	// Every accountSpacing-th key is an account. The others have incompressible values of valueBytes.
	accountSpacing, valueBytes int
	keysPerSlot                int
	hashTags                   [base.SlotCount]string
}

func newGrowingData(accountSpacing, valueBytes int) *growingData {
	data := &growingData{accountSpacing: accountSpacing, valueBytes: valueBytes}
	for number, missingCount := int64(0), base.SlotCount; missingCount > 0; number++ {
		tag := "{" + strconv.FormatInt(number, 36) + "}"
		if slot := base.ComputeSlot([]byte(tag)); data.hashTags[slot] == "" {
			data.hashTags[slot], missingCount = tag, missingCount-1
		}
	}
	return data
}

func (d *growingData) countAccountsPerSlot() int {
	return (d.keysPerSlot + d.accountSpacing - 1) / d.accountSpacing
}

func (d *growingData) formatKey(slot, number int) string {
	if number%d.accountSpacing == 0 {
		return accountPrefix + d.hashTags[slot] + strconv.Itoa(number)
	}
	return "customer:data:" + d.hashTags[slot] + strconv.Itoa(number)
}

func (d *growingData) newRead() []string {
	return []string{"GET", d.formatKey(rand.IntN(base.SlotCount), rand.IntN(d.keysPerSlot))}
}

// newPayment returns a guarded transfer between uniformly chosen accounts. A tenth of the journal keys expire.
func (d *growingData) newPayment() []string {
	selectAccount := func(slot int) string { return d.formatKey(slot, rand.IntN(d.countAccountsPerSlot())*d.accountSpacing) }
	slot := rand.IntN(base.SlotCount)
	id, payer := d.hashTags[slot]+strconv.FormatUint(rand.Uint64(), 36), selectAccount(slot)
	command := []string{"TXN", id, "IFGE", payer, "1", "INCRBY", payer, "-1", "INCRBY", selectAccount(rand.IntN(base.SlotCount)), "1", "SET", "journal" + id, payer}
	if rand.IntN(10) == 0 {
		command = append(command, "PEXPIRE", "journal"+id, "20000")
	}
	return command
}

// growTo adds keys until there are at least keyCount.
func (d *growingData) growTo(s system, keyCount float64) error {
	first, end := d.keysPerSlot, int(keyCount-1)/base.SlotCount+1
	var takenSlotCount atomic.Int64
	var loaders errgroup.Group
	for range 16 * runtime.GOMAXPROCS(0) {
		loaders.Go(func() error {
			for count := takenSlotCount.Add(1); count <= base.SlotCount; count = takenSlotCount.Add(1) {
				slot := int(count * 7919 % base.SlotCount) // Concurrent loaders write to different shards.
				for start := first; start < end; start += keysPerCommand {
					if err := d.loadKeys(s, slot, start, min(start+keysPerCommand, end)); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	err := loaders.Wait()
	d.keysPerSlot = end
	return err
}

func (d *growingData) loadKeys(s system, slot, first, end int) error {
	command, balance := append(make([]string, 0, 1+2*keysPerCommand), "MSET"), strconv.Itoa(openingBalance)
	noise, value := rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%16d%16d", slot, first))), make([]byte, d.valueBytes)
	for number := first; number < end; number++ {
		if number%d.accountSpacing == 0 {
			command = append(command, d.formatKey(slot, number), balance)
		} else {
			_, _ = noise.Read(value) // It cannot fail.
			command = append(command, d.formatKey(slot, number), string(value))
		}
	}
	result := make(chan error, 1)
	var batch clusterclient.Batch
	s.target.Send(&batch, &clusterclient.Request{
		Command: resp.AppendCommand(nil, command...), Slot: base.Slot(slot), Affinity: uint32(slot), Deadline: time.Now().Add(time.Minute),
		OnDone: func(_ *clusterclient.Batch, reply resp.Reply, err error) {
			if err == nil && reply.Kind == resp.KindError {
				err = fmt.Errorf("MSET returned %.100s", reply)
			}
			result <- err
		},
	})
	batch.Flush()
	return <-result
}
