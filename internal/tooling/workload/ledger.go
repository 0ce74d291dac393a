package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// The prefixes of a ledger's keys.
const (
	AccountPrefix = "acct:"
	JournalPrefix = "journal:"
)

const maxTransferAmount = 100

// Ledger generates guarded transfers between its accounts, and checks states of them. Each
// transfer is a function of its sequence, so a resend is identical and the checker can recompute it.
type Ledger struct {
	history.Ledger
	// Name is part of every key and transaction id, and has no colon.
	Name string
	Seed uint64
	// MerchantFraction is the share of transfers that credit or debit account 0.
	MerchantFraction float64
}

// GetTransfer returns the transfer with the given sequence. Low account numbers are more frequent.
func (l *Ledger) GetTransfer(sequence history.Sequence) history.Transfer {
	random := rand.New(rand.NewPCG(l.Seed, mixBits(uint64(sequence))))
	selectCustomer := func() uint32 { return 1 + uint32(random.Float64()*random.Float64()*float64(l.AccountCount-1)) }
	transfer := history.Transfer{From: selectCustomer(), Amount: 1 + random.Int64N(maxTransferAmount)}
	if random.Float64() >= l.MerchantFraction {
		for transfer.To == 0 || transfer.To == transfer.From {
			transfer.To = selectCustomer()
		}
	}
	if random.IntN(2) == 0 {
		transfer.From, transfer.To = transfer.To, transfer.From
	}
	return transfer
}

func (l *Ledger) formatName(prefix string, number uint32) string {
	return prefix + l.Name + ":" + strconv.FormatUint(uint64(number), 10)
}

// GetAccountKey returns the key that holds the balance of account.
func (l *Ledger) GetAccountKey(account uint32) string { return l.formatName(AccountPrefix, account) }

// GetJournalKey returns the key that the transfer with the given sequence writes.
func (l *Ledger) GetJournalKey(sequence history.Sequence) string {
	return l.formatName(JournalPrefix, uint32(sequence))
}

func formatJournalEntry(transfer history.Transfer) string {
	return fmt.Sprintf("%d from %d to %d", transfer.Amount, transfer.From, transfer.To)
}

// GetOpenCommand returns the TXN that gives account its opening balance.
func (l *Ledger) GetOpenCommand(account uint32) []string {
	return []string{"TXN", l.formatName("open:", account), "SET", l.GetAccountKey(account), strconv.FormatInt(l.OpeningBalance, 10)}
}

// creditArgumentCount is the number of arguments at the end of a transfer that credit the payee.
const creditArgumentCount = 3

// GetTransferCommand returns the TXN of the transfer with the given sequence.
func (l *Ledger) GetTransferCommand(sequence history.Sequence) []string {
	transfer := l.GetTransfer(sequence)
	payer, amount := l.GetAccountKey(transfer.From), strconv.FormatInt(transfer.Amount, 10)
	return []string{
		"TXN", l.formatName("pay:", uint32(sequence)),
		"IFGE", payer, amount, "INCRBY", payer, "-" + amount,
		"SET", l.GetJournalKey(sequence), formatJournalEntry(transfer),
		"INCRBY", l.GetAccountKey(transfer.To), amount,
	}
}

// splitTransferCommand returns the debit and the credit of a transfer as two writes.
func splitTransferCommand(command []string) (debit, credit []string) {
	boundary := len(command) - creditArgumentCount
	return command[:boundary], append([]string{"TXN", command[1] + ":credit"}, command[boundary:]...)
}

// ParseLedgerKey returns the name of the ledger that key belongs to, if it has the form of a ledger's key.
func ParseLedgerKey(key string) (name string, isLedgerKey bool) {
	if !strings.HasPrefix(key, AccountPrefix) && !strings.HasPrefix(key, JournalPrefix) {
		return "", false
	}
	_, rest, _ := strings.Cut(key, ":")
	name, _, isLedgerKey = strings.Cut(rest, ":")
	return name, isLedgerKey
}

// Observation is what one state of the store holds of one instance's keys.
type Observation struct {
	// Writes lists the writes and transfers whose values are present.
	Writes   []history.Sequence
	Balances map[uint32]int64
	// CheckResult holds the violations that are evident without a history.
	CheckResult history.CheckResult
}

func (o *Observation) setBalance(account uint32, balance int64) {
	if o.Balances == nil {
		o.Balances = make(map[uint32]int64)
	}
	o.Balances[account] = balance
}

func (o *Observation) merge(other Observation) {
	o.Writes = append(o.Writes, other.Writes...)
	for account, balance := range other.Balances {
		o.setBalance(account, balance)
	}
	o.CheckResult.Merge(other.CheckResult)
}

// Observe adds one of this ledger's keys to observation.
func (l *Ledger) Observe(observation *Observation, key, value string) {
	number, _ := strconv.ParseUint(key[strings.LastIndexByte(key, ':')+1:], 10, 32)
	balance, err := strconv.ParseInt(value, 10, 64)
	switch sequence := history.Sequence(number); {
	case key == l.GetAccountKey(uint32(number)) && number < uint64(l.AccountCount) && err == nil:
		observation.setBalance(uint32(number), balance)
	case key == l.GetJournalKey(sequence) && value == formatJournalEntry(l.GetTransfer(sequence)):
		observation.Writes = append(observation.Writes, sequence)
	default:
		observation.CheckResult.Addf("P5: key %q holds %.40q, which no transfer wrote", key, value)
	}
}

// Audit checks the balances in observation against its journal entries, and returns their total.
// isTransfer selects the journal entries among observation.Writes.
func (l *Ledger) Audit(observation Observation, isTransfer func(history.Sequence) bool) (total int64, checkResult history.CheckResult) {
	var journal []history.Transfer
	for _, sequence := range observation.Writes {
		if isTransfer(sequence) {
			journal = append(journal, l.GetTransfer(sequence))
		}
	}
	return l.Check(observation.Balances, journal)
}
