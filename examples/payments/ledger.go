package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// Amounts are in the smallest unit of the currency.
const (
	// externalAccount is debited by deposits, so that all balances add up to zero.
	externalAccount = "_external"
	feeAccount      = "_fees"
	feeBasisPoints  = 150
	maxAmount       = 1_000_000_000_000
	// maxHeldAmount limits the open holds of one account.
	maxHeldAmount     = 1_000_000
	maxValidityMillis = 30 * 24 * 3600 * 1000
	pageSize          = 100
	// maxTimeMillis is the latest time that has the fixed width of the keys.
	maxTimeMillis = 9_999_999_999_999
)

// firstStep is in the transaction id of a deposit and of an authorization. A decline stores no state, so
// only a shared id shows that its payment id is in use.
const firstStep = "authorize"

// namePattern excludes braces and colons, which would change a key's slot or meaning, and the internal accounts.
var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][\w-]{0,63}$`)

// Movement is the part of a request that every step has. The caller sets Time, so that a retry has
// exactly the same operations.
type Movement struct {
	PaymentID string    `json:"payment_id"`
	Amount    int64     `json:"amount"`
	Time      time.Time `json:"time"`
}

// Deposit adds money to an account.
type Deposit struct {
	Movement
	Account string `json:"account"`
}

// Authorization holds money of Payer for Payee, who can capture it within ValidityMillis.
type Authorization struct {
	Movement
	Payer          string `json:"payer"`
	Payee          string `json:"payee"`
	ValidityMillis int64  `json:"validity_ms"`
}

// Entry is one line of a statement. Its Amount is the change of the available balance.
type Entry struct {
	Movement
	Kind string `json:"kind"`
}

// Statement is one page of entries, newest first.
type Statement struct {
	Entries []Entry `json:"entries"`
	// Next, if not empty, selects the next page.
	Next string `json:"next,omitempty"`
}

// Balance is the money of one account.
type Balance struct {
	Available int64 `json:"available"`
	Held      int64 `json:"held"`
}

// Ledger keeps accounts in a cluster. It has no state of its own, so any number can run at once.
type Ledger struct{ client *redis.ClusterClient }

func (m Movement) validate(accounts ...string) error {
	for _, name := range append(accounts, m.PaymentID) {
		if !namePattern.MatchString(name) {
			return fmt.Errorf("%w: the name %q does not match %s", errInvalid, name, namePattern)
		}
	}
	if _, err := m.Time.MarshalJSON(); err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	if m.Amount < 1 || m.Amount > maxAmount || m.Time.UnixMilli() < 0 || m.Time.UnixMilli() > maxTimeMillis {
		return fmt.Errorf("%w: amount %d at %s, expected 1 to %d and a time from 1970 to 2286", errInvalid, m.Amount, m.Time, maxAmount)
	}
	return nil
}

// encodeEntry returns the key and value of a line of the statement of account. movement must be valid.
func encodeEntry(account, kind string, movement Movement, amount int64) (key, value string) {
	entry := Entry{Movement: movement, Kind: kind}
	entry.Amount = amount
	encoded, _ := json.Marshal(entry)
	return formatEntryKey(account, entry), string(encoded)
}

// addPosting changes the available balance of account by amount, and adds the entry of its statement.
func (t transaction) addPosting(account, kind string, movement Movement, amount int64) transaction {
	key, value := encodeEntry(account, kind, movement, amount)
	return t.addOperation("INCRBY", formatAvailableKey(account), amount).addOperation("SET", key, value)
}

// receipt identifies a request after the cluster has forgotten its transaction id.
type receipt struct {
	paymentID string
	// Only this request sets key to value.
	key, value string
	// conflictingState is the state that another request for the same step leaves. If it is empty, any state conflicts.
	conflictingState string
}

// sendStep sends step. A guard on the state is also false for a late retry and for a reused payment id,
// so the stored keys tell those from a decline.
func (l *Ledger) sendStep(ctx context.Context, expected receipt, step transaction) error {
	stepErr := sendCommand(ctx, l.client, step...).Err()
	if !errors.Is(stepErr, errDeclined) && !errors.Is(stepErr, errConflict) {
		return stepErr
	}
	stateKey := formatStateKey(expected.paymentID)
	values, err := readStrings(ctx, l.client, "TXN", stateKey, "GET", expected.key, "GET", stateKey)
	switch {
	case err != nil:
		return err
	case values[0] == expected.value:
		return nil
	case values[1] != "" && values[1] == cmp.Or(expected.conflictingState, values[1]):
		return fmt.Errorf("%w: payment %s is %s", errConflict, expected.paymentID, values[1])
	default:
		return stepErr
	}
}

// AddDeposit credits an account.
func (l *Ledger) AddDeposit(ctx context.Context, deposit Deposit) error {
	if err := deposit.validate(deposit.Account); err != nil {
		return err
	}
	key, value := encodeEntry(deposit.Account, "deposit", deposit.Movement, deposit.Amount)
	return l.sendStep(ctx, receipt{paymentID: deposit.PaymentID, key: key, value: value}, newTransaction(formatTransactionID(deposit.PaymentID, firstStep)).
		addOperation("IFABSENT", formatStateKey(deposit.PaymentID)).
		addOperation("SET", formatStateKey(deposit.PaymentID), "deposited").
		addPosting(externalAccount, "deposit", deposit.Movement, -deposit.Amount).
		addPosting(deposit.Account, "deposit", deposit.Movement, deposit.Amount))
}

// AuthorizePayment moves money from the payer's available balance to the held one.
func (l *Ledger) AuthorizePayment(ctx context.Context, hold Authorization) error {
	if err := hold.validate(hold.Payer, hold.Payee); err != nil {
		return err
	}
	if hold.ValidityMillis < 1 || hold.ValidityMillis > maxValidityMillis {
		return fmt.Errorf("%w: validity_ms is %d, expected 1 to %d", errInvalid, hold.ValidityMillis, maxValidityMillis)
	}
	encoded, _ := json.Marshal(hold)
	expected := receipt{paymentID: hold.PaymentID, key: formatHoldKey(hold.PaymentID), value: string(encoded)}
	// Only the cluster knows when the validity starts, so the hold enters its queue at the front.
	return l.sendStep(ctx, expected, newTransaction(formatTransactionID(hold.PaymentID, firstStep)).
		addOperation("IFABSENT", formatStateKey(hold.PaymentID)).
		addOperation("IFNE", formatStatusKey(hold.Payer), "frozen").
		addOperation("IFGE", formatAvailableKey(hold.Payer), hold.Amount).
		addOperation("IFLE", formatHeldKey(hold.Payer), maxHeldAmount-hold.Amount).
		addPosting(hold.Payer, "hold", hold.Movement, -hold.Amount).
		addOperation("INCRBY", formatHeldKey(hold.Payer), hold.Amount).
		addOperation("SET", formatStateKey(hold.PaymentID), "authorized").
		addOperation("SET", formatHoldKey(hold.PaymentID), encoded).
		addOperation("SET", formatExpiryKey(hold.PaymentID, time.UnixMilli(0)), encoded).
		addOperation("SET", formatValidityKey(hold.PaymentID), "").
		addOperation("PEXPIRE", formatValidityKey(hold.PaymentID), hold.ValidityMillis))
}

// addEndOfHold ends hold in finalState. Its guard lets only one capture or release succeed.
func (t transaction) addEndOfHold(hold Authorization, finalState string) transaction {
	return t.addOperation("IFEQ", formatStateKey(hold.PaymentID), "authorized").
		addOperation("SET", formatStateKey(hold.PaymentID), finalState).
		addOperation("INCRBY", formatHeldKey(hold.Payer), -hold.Amount)
}

// CapturePayment pays capture.Amount of a hold to its payee, less the fee, and returns the rest to its payer.
func (l *Ledger) CapturePayment(ctx context.Context, capture Movement) error {
	if err := capture.validate(); err != nil {
		return err
	}
	values, err := readStrings(ctx, l.client, "MGET", formatHoldKey(capture.PaymentID))
	if err != nil {
		return err
	}
	var hold Authorization
	if json.Unmarshal([]byte(values[0]), &hold) != nil || capture.Amount > hold.Amount {
		return fmt.Errorf("%w: payment %s has no hold of at least %d", errDeclined, capture.PaymentID, capture.Amount)
	}
	fee := capture.Amount * feeBasisPoints / 10_000
	key, value := encodeEntry(hold.Payer, "capture", capture, hold.Amount-capture.Amount)
	return l.sendStep(ctx, receipt{hold.PaymentID, key, value, "captured"}, newTransaction(formatTransactionID(hold.PaymentID, "capture")).
		addOperation("IFEXISTS", formatValidityKey(hold.PaymentID)).
		addEndOfHold(hold, "captured").
		addPosting(hold.Payer, "capture", capture, hold.Amount-capture.Amount).
		addPosting(hold.Payee, "sale", capture, capture.Amount-fee).
		addPosting(feeAccount, "fee", capture, fee))
}

// checkParameterLengths keeps the keys of a read within the cluster's limit on their size.
func checkParameterLengths(parameters ...string) error {
	for _, parameter := range parameters {
		if len(parameter) > maxRequestBytes {
			return fmt.Errorf("%w: a parameter has %d bytes, expected at most %d", errInvalid, len(parameter), maxRequestBytes)
		}
	}
	return nil
}

// GetBalances returns the balances of accounts at one instant, whatever their shards.
func (l *Ledger) GetBalances(ctx context.Context, accounts []string) (map[string]Balance, error) {
	if len(accounts) == 0 || len(accounts) > pageSize {
		return nil, fmt.Errorf("%w: %d accounts, expected 1 to %d", errInvalid, len(accounts), pageSize)
	}
	if err := checkParameterLengths(accounts...); err != nil {
		return nil, err
	}
	read := newTransaction(formatAvailableKey(accounts[0])) // The id of a read only selects the node.
	for _, account := range accounts {
		read = read.addOperation("GET", formatAvailableKey(account)).addOperation("GET", formatHeldKey(account))
	}
	values, err := readStrings(ctx, l.client, read...)
	if err != nil {
		return nil, err
	}
	balances := map[string]Balance{}
	for index, account := range accounts {
		available, availableErr := strconv.ParseInt(cmp.Or(values[2*index], "0"), 10, 64)
		held, heldErr := strconv.ParseInt(cmp.Or(values[2*index+1], "0"), 10, 64)
		balances[account], err = Balance{available, held}, errors.Join(err, availableErr, heldErr)
	}
	return balances, err
}

// GetStatement returns one page of the entries of account. after is empty, or the Next of the previous page.
func (l *Ledger) GetStatement(ctx context.Context, account, after string) (Statement, error) {
	if err := checkParameterLengths(account, after); err != nil {
		return Statement{}, err
	}
	prefix := formatEntryKeyPrefix(account)
	arguments := []any{"PREFIXSCAN", prefix, "REV", "COUNT", pageSize}
	if after != "" {
		arguments = append(arguments, "AFTER", prefix+after)
	}
	page, err := readStrings(ctx, l.client, arguments...)
	statement := Statement{Entries: make([]Entry, len(page)/2)}
	for index := range statement.Entries {
		err = errors.Join(err, json.Unmarshal([]byte(page[2*index+1]), &statement.Entries[index]))
	}
	if len(statement.Entries) == pageSize {
		statement.Next = strings.TrimPrefix(page[len(page)-2], prefix)
	}
	return statement, err
}
