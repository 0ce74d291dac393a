package workload

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

func newPaymentLedger(config Config) *Ledger {
	accounts := history.Ledger{AccountCount: config.AccountCount, OpeningBalance: config.OpeningBalance}
	return &Ledger{Ledger: accounts, Name: "run-0", Seed: 1, payment: newPaymentMix(config, 0, "run-0")}
}

func TestPaymentsHaveTheDocumentedShares(t *testing.T) {
	const transferRate = 100_000
	config := NewPaymentConfig(transferRate)
	config.ReadFraction = 0
	ledger, transferCount := newPaymentLedger(config), transferRate*hotCycle.Seconds()
	counts, hotBalance := map[string]float64{}, int64(0)
	for sequence := range history.Sequence(transferCount) {
		transfer, command := ledger.GetTransfer(sequence), ledger.GetTransferCommand(sequence)
		var slots []base.Slot
		for _, key := range []string{command[1], ledger.GetJournalKey(sequence), ledger.GetAccountKey(transfer.From), ledger.GetAccountKey(transfer.To)} {
			slots = append(slots, base.ComputeSlot([]byte(key)))
		}
		slices.Sort(slots)
		counts[[]string{1: "one slot", "two slots", "three slots", "four slots"}[len(slices.Compact(slots))]]++
		if slices.Contains(command, "PEXPIRE") {
			counts["expiring"]++
		}
		switch ledger.getHotAccount() {
		case transfer.To:
			counts["hot"]++
			hotBalance += transfer.Amount
		case transfer.From:
			counts["hot"]++
			if hotBalance >= transfer.Amount {
				hotBalance -= transfer.Amount
			}
		}
		if hotBalance < 10*maxTransferAmount {
			counts["hot account nearly empty"]++
		}
	}
	for name, expected := range map[string]float64{"one slot": 0.15, "two slots": 0.5, "three slots": 0.3, "four slots": 0.05, "expiring": 0.1, "hot": 0.05} {
		if share := counts[name] / transferCount; math.Abs(share-expected) > 0.003 {
			t.Errorf("share of %q = %.4f, expected %v", name, share, expected)
		}
	}
	if share := counts["hot account nearly empty"] / transferCount; share < 0.04 || share > 0.16 {
		t.Errorf("the hot account is nearly empty for %.3f of the time, expected about 0.1", share)
	}
}

func TestObserveRefusesChangedPaymentKeys(t *testing.T) {
	ledger := newPaymentLedger(NewPaymentConfig(1000))
	entry := string(appendJournalEntry(nil, ledger.GetTransfer(7)))
	var observation Observation
	ledger.Observe(&observation, ledger.GetJournalKey(7), entry)
	ledger.Observe(&observation, ledger.GetAccountKey(ledger.getHotAccount()), "5")
	if observation.CheckResult.ViolationCount > 0 || len(observation.Writes) != 1 || len(observation.Balances) != 1 {
		t.Fatalf("observation = %+v, expected one transfer and one balance", observation)
	}
	ledger.Observe(&observation, ledger.GetJournalKey(8), entry)
	ledger.Observe(&observation, "journal:{other}run-0:7", entry)
	ledger.Observe(&observation, ledger.GetAccountKey(3), "text")
	if observation.CheckResult.ViolationCount != 3 {
		t.Errorf("violations = %q, expected 3", observation.CheckResult.Examples)
	}
}

func BenchmarkObserveJournalKey(b *testing.B) {
	ledger := &Ledger{Ledger: history.Ledger{AccountCount: 10_000}, Name: "run-0", MerchantFraction: 0.5}
	command := ledger.GetTransferCommand(123_456)
	var observation Observation
	for b.Loop() {
		ledger.Observe(&observation, command[9], command[10])
		observation.Writes = observation.Writes[:0]
	}
}

func TestEveryTransactionIDHasTheKeyPrefix(t *testing.T) {
	ledger := &Ledger{Ledger: history.Ledger{AccountCount: 10}, KeyPrefix: "scratch:", Name: "run-0"}
	debit, credit := splitTransferCommand(ledger.GetTransferCommand(1))
	for _, command := range [][]string{ledger.GetOpenCommand(1), ledger.getFenceCommand(1), debit, credit} {
		if !strings.HasPrefix(command[1], ledger.KeyPrefix) {
			t.Errorf("id = %q, expected the prefix %q", command[1], ledger.KeyPrefix)
		}
	}
}
