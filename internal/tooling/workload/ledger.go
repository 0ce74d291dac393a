package workload

import (
	"bytes"
	"math/rand/v2"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// The prefixes of a ledger's keys, which follow Ledger.KeyPrefix.
const (
	AccountPrefix = "acct:"
	JournalPrefix = "journal:"
)

const (
	transferIDPrefix  = "pay:"
	maxTransferAmount = 100
	// nameCapacity is enough for a key or a journal entry, which is then built on the stack.
	nameCapacity = 64
)

// Ledger generates guarded transfers between its accounts, and checks states of them. Each
// transfer is a function of its sequence, so a resend is identical and the checker can recompute it.
type Ledger struct {
	history.Ledger
	// KeyPrefix starts every key and transaction id.
	KeyPrefix string
	// Name is part of every key and transaction id, and has no colon.
	Name string
	Seed uint64
	// MerchantFraction is the share of transfers that credit or debit account 0.
	MerchantFraction float64
	// payment is nil in the ledger workload.
	payment *paymentMix
}

// taggedTransfer is a transfer with the hash tags of its transaction id and of its journal key.
type taggedTransfer struct {
	history.Transfer
	idTag, journalTag hashTag
}

// GetTransfer returns the transfer with the given sequence. Low account numbers are more frequent.
func (l *Ledger) GetTransfer(sequence history.Sequence) history.Transfer {
	return l.drawTransfer(sequence).Transfer
}

func (l *Ledger) drawTransfer(sequence history.Sequence) taggedTransfer {
	if l.payment != nil {
		return l.drawPayment(sequence)
	}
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
	return taggedTransfer{Transfer: transfer}
}

// countOwnAccounts returns the number of accounts that this ledger opens and observes.
func (l *Ledger) countOwnAccounts() int {
	if l.payment != nil && l.payment.instance == 0 {
		return l.AccountCount + 1
	}
	return l.AccountCount
}

func (l *Ledger) appendName(buffer []byte, prefix string, tag hashTag, number uint32) []byte {
	buffer = append(append(buffer, l.KeyPrefix...), prefix...)
	switch {
	case l.payment == nil:
		buffer = append(buffer, l.Name...)
	case prefix == AccountPrefix && tag.kind == tagHotAccount:
		buffer = l.payment.appendTaggedName(buffer, tag, l.payment.hotLedgerName)
	default:
		buffer = l.payment.appendTaggedName(buffer, tag, l.Name)
	}
	return strconv.AppendUint(append(buffer, ':'), uint64(number), 10)
}

func (l *Ledger) formatName(prefix string, tag hashTag, number uint32) string {
	return string(l.appendName(make([]byte, 0, nameCapacity), prefix, tag, number))
}

// GetAccountKey returns the key that holds the balance of account.
func (l *Ledger) GetAccountKey(account uint32) string {
	return l.formatName(AccountPrefix, l.getAccountTag(account), account)
}

// GetJournalKey returns the key that the transfer with the given sequence writes.
func (l *Ledger) GetJournalKey(sequence history.Sequence) string {
	return l.formatName(JournalPrefix, l.drawTransfer(sequence).journalTag, uint32(sequence))
}

func appendJournalEntry(buffer []byte, transfer history.Transfer) []byte {
	buffer = strconv.AppendInt(buffer, transfer.Amount, 10)
	buffer = strconv.AppendUint(append(buffer, " from "...), uint64(transfer.From), 10)
	return strconv.AppendUint(append(buffer, " to "...), uint64(transfer.To), 10)
}

// GetOpenCommand returns the TXN that gives account its opening balance.
func (l *Ledger) GetOpenCommand(account uint32) []string {
	tag, balance := l.getAccountTag(account), l.OpeningBalance
	if tag.kind == tagHotAccount {
		balance = l.payment.HotBalance
	}
	return []string{"TXN", l.formatName("open:", tag, account), "SET", l.GetAccountKey(account), strconv.FormatInt(balance, 10)}
}

// creditArgumentCount is the number of arguments at the end of a transfer that credit the payee.
const creditArgumentCount = 3

// GetTransferCommand returns the TXN of the transfer with the given sequence.
func (l *Ledger) GetTransferCommand(sequence history.Sequence) []string {
	transfer := l.drawTransfer(sequence)
	payer, amount := l.GetAccountKey(transfer.From), strconv.FormatInt(transfer.Amount, 10)
	journalKey := l.formatName(JournalPrefix, transfer.journalTag, uint32(sequence))
	command := append(make([]string, 0, 17),
		"TXN", l.formatName(transferIDPrefix, transfer.idTag, uint32(sequence)),
		"IFGE", payer, amount, "INCRBY", payer, "-"+amount,
		"SET", journalKey, string(appendJournalEntry(make([]byte, 0, nameCapacity), transfer.Transfer)))
	if l.isExpiring(sequence) {
		command = append(command, "PEXPIRE", journalKey, strconv.FormatInt(l.payment.JournalTimeToLive.Milliseconds(), 10))
	}
	return append(command, "INCRBY", l.GetAccountKey(transfer.To), amount)
}

// getFenceCommand returns a TXN that uses the id of a transfer and writes nothing. After its reply
// the transfer is decided. A resend would pay twice if the cluster has reclaimed the id.
func (l *Ledger) getFenceCommand(sequence history.Sequence) []string {
	id := l.formatName(transferIDPrefix, l.drawTransfer(sequence).idTag, uint32(sequence))
	return []string{"TXN", id, "IFEQ", id, "absent", "DEL", id}
}

// splitTransferCommand returns the debit and the credit of a transfer as two writes.
func splitTransferCommand(command []string) (debit, credit []string) {
	boundary := len(command) - creditArgumentCount
	return command[:boundary], append([]string{"TXN", command[1] + ":credit"}, command[boundary:]...)
}

// parseLedgerKey returns the name of the ledger that key, without Ledger.KeyPrefix, belongs to, if it
// has the form of a ledger's key.
func parseLedgerKey(key []byte) (name []byte, isLedgerKey bool) {
	if !bytes.HasPrefix(key, []byte(AccountPrefix)) && !bytes.HasPrefix(key, []byte(JournalPrefix)) {
		return nil, false
	}
	start := max(bytes.IndexByte(key, ':'), bytes.IndexByte(key, '}')) + 1
	name, _, isLedgerKey = bytes.Cut(key[start:], []byte(":"))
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
	l.observeBytes(observation, []byte(key), []byte(value))
}

func (l *Ledger) observeBytes(observation *Observation, key, value []byte) {
	parsed, _ := base.ParseInteger(key[bytes.LastIndexByte(key, ':')+1:])
	number, buffer := uint32(parsed), make([]byte, 0, nameCapacity)
	if bytes.HasPrefix(bytes.TrimPrefix(key, []byte(l.KeyPrefix)), []byte(AccountPrefix)) {
		balance, isInteger := base.ParseInteger(value)
		if isInteger && int(number) < l.countOwnAccounts() && bytes.Equal(key, l.appendName(buffer, AccountPrefix, l.getAccountTag(number), number)) {
			observation.setBalance(number, balance)
			return
		}
	} else {
		transfer := l.drawTransfer(history.Sequence(number))
		if bytes.Equal(key, l.appendName(buffer, JournalPrefix, transfer.journalTag, number)) && bytes.Equal(value, appendJournalEntry(buffer, transfer.Transfer)) {
			observation.Writes = append(observation.Writes, history.Sequence(number))
			return
		}
	}
	observation.CheckResult.Addf("P5: key %q holds %.40q, which no transfer wrote", key, value)
}

// listTransfers returns the transfers among sequences.
func (l *Ledger) listTransfers(sequences []history.Sequence, isTransfer func(history.Sequence) bool) []history.Transfer {
	transfers := make([]history.Transfer, 0, len(sequences))
	for _, sequence := range sequences {
		if isTransfer(sequence) {
			transfers = append(transfers, l.GetTransfer(sequence))
		}
	}
	return transfers
}

// Audit checks the balances in observation against its journal entries, and returns their total.
// isTransfer selects the journal entries among observation.Writes.
func (l *Ledger) Audit(observation Observation, isTransfer func(history.Sequence) bool) (total int64, checkResult history.CheckResult) {
	return l.Check(observation.Balances, l.listTransfers(observation.Writes, isTransfer))
}
