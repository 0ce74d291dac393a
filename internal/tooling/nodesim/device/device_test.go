package device

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

var _ transport.MemoryConn = (*conn)(nil)

func TestPowerLossKeepsSyncedWritesAndMayDropOthers(t *testing.T) {
	disk, random := NewDisk(), rand.New(rand.NewPCG(1, 2))
	if err := errors.Join(durable.CreateDirectory(disk, "/data"), durable.ReplaceFile(disk, "/data/synced", []byte("old"))); err != nil {
		t.Fatal(err)
	}
	overwritten, _ := disk.OpenReadWrite("/data/synced", vfs.WriteCategoryUnspecified)
	_, _ = overwritten.Write([]byte("new"))
	_, _ = disk.Create("/data/unsynced", vfs.WriteCategoryUnspecified)
	contents, absences := map[string]bool{}, map[bool]bool{}
	for range 100 {
		survivor := disk.CloneAfterPowerLoss(random)
		data, _ := durable.ReadFile(survivor, "/data/synced")
		_, err := survivor.Stat("/data/unsynced")
		contents[string(data)], absences[errors.Is(err, fs.ErrNotExist)] = true, true
	}
	if len(contents) != 2 || !contents["old"] || !contents["new"] || len(absences) != 2 {
		t.Errorf("the contents after a power loss are %v and the absences %v, expected both possibilities of each", contents, absences)
	}
	if data, _ := durable.ReadFile(disk.Clone(), "/data/synced"); string(data) != "new" {
		t.Errorf("the clone has %q, expected the unsynced write", data)
	}
}

func TestBlockedLinkDeliversInOrderAfterTheFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewNetwork()
		listener, _ := network.NewSockets("192.0.2.1").Listen("tcp", "192.0.2.1:1")
		sockets := network.NewSockets("192.0.2.2")
		client, err := sockets.Dial(t.Context(), "tcp", "192.0.2.1:1")
		if err != nil {
			t.Fatal(err)
		}
		server, _ := listener.Accept()
		removeFault := network.AddFault(LinkFault{Selects: func(Link) bool { return true }, IsBlocked: true})
		_, _ = client.Write([]byte("first "))
		_ = server.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read on a blocked link returned %v, expected a timeout", err)
		}
		removeFault()
		_, _ = client.Write([]byte("second"))
		sockets.Close(0)
		_, _ = client.Write([]byte(" after the crash"))
		_ = server.SetReadDeadline(time.Time{})
		if data, err := io.ReadAll(server); err != nil || string(data) != "first second" {
			t.Errorf("received %q with error %v", data, err)
		}
	})
}

func TestFailedStoreRequestMayHaveTakenEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, effects := NewStore(), map[bool]bool{}
		store.AddFault(StoreFault{Selects: func(string) bool { return true }, FailedFraction: 0.5})
		for range 200 {
			err := driver.WriteObject(t.Context(), storeDriver{StoreClient: store.NewClient("192.0.2.1")}, "object", nil)
			wasStored, _ := storeDriver{StoreClient: store.NewClient("")}.Delete(t.Context(), "object")
			if err != nil {
				effects[wasStored] = true
			} else if !wasStored {
				t.Fatal("an acknowledged object is absent")
			}
		}
		if len(effects) != 2 {
			t.Errorf("the failed writes had the effects %v, expected both", effects)
		}
	})
}

func TestDatagramFaultLosesDuplicatesAndDamages(t *testing.T) {
	for _, test := range []struct {
		fault                              LinkFault
		expectedCount, expectedIntactCount int
	}{
		{LinkFault{}, 1, 1},
		{LinkFault{IsBlocked: true}, 0, 0},
		{LinkFault{Datagrams: DatagramFault{LostFraction: 1}}, 0, 0},
		{LinkFault{Datagrams: DatagramFault{DuplicatedFraction: 1, MaxDelay: time.Second}}, 2, 2},
		{LinkFault{Datagrams: DatagramFault{DamagedFraction: 1}}, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, from, to := NewNetwork(), netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
			sender, _ := network.NewSockets(from.Addr().String()).ListenDatagrams(from)
			receiver, _ := network.NewSockets(to.Addr().String()).ListenDatagrams(to)
			test.fault.Selects = func(Link) bool { return true }
			network.AddFault(test.fault)
			_ = sender.Send([]byte("text"), to)
			time.Sleep(2 * time.Second)
			_ = receiver.Close()
			received, _ := io.ReadAll(receiver)
			if len(received) != 4*test.expectedCount || strings.Count(string(received), "text") != test.expectedIntactCount {
				t.Errorf("received %q with the fault %+v, expected %d datagrams, of which %d are intact", received, test.fault, test.expectedCount, test.expectedIntactCount)
			}
		})
	}
}
