package history

// Transfer moves Amount between two accounts, which are numbered from 0.
type Transfer struct {
	From, To uint32
	Amount   int64
}

// Ledger describes accounts that all start with the same balance, and that no transfer may overdraw.
type Ledger struct {
	AccountCount   int
	OpeningBalance int64
}

// Check checks P7 on one state of the ledger: the total is conserved, no balance is negative, and
// each balance is the opening balance plus the transfers in journal. It returns the total.
func (l Ledger) Check(balances map[uint32]int64, journal []Transfer) (total int64, checkResult CheckResult) {
	total = SumBalances(balances)
	checkResult = CheckTotal(total, int64(l.AccountCount)*l.OpeningBalance)
	checkResult.Merge(l.CheckAccounts(balances, journal, nil))
	return total, checkResult
}

// SumBalances returns the total of balances.
func SumBalances(balances map[uint32]int64) (total int64) {
	for _, balance := range balances {
		total += balance
	}
	return total
}

// CheckTotal checks that transfers have conserved the total of all balances.
func CheckTotal(total, expected int64) (checkResult CheckResult) {
	if total != expected {
		checkResult.Addf("P7: the total is %d, expected %d", total, expected)
	}
	return checkResult
}

// CheckAccounts checks each balance against the transfers in journal. Any of the transfers in
// undecided may have been applied too. The account with the number AccountCount is shared with
// other ledgers, and is not checked.
func (l Ledger) CheckAccounts(balances map[uint32]int64, journal, undecided []Transfer) (checkResult CheckResult) {
	changes := make([]struct{ applied, undecidedDebits, undecidedCredits int64 }, l.AccountCount+1)
	for _, transfer := range journal {
		changes[transfer.From].applied -= transfer.Amount
		changes[transfer.To].applied += transfer.Amount
	}
	for _, transfer := range undecided {
		changes[transfer.From].undecidedDebits += transfer.Amount
		changes[transfer.To].undecidedCredits += transfer.Amount
	}
	for account, change := range changes[:l.AccountCount] {
		expected := l.OpeningBalance + change.applied
		switch balance, isPresent := balances[uint32(account)]; {
		case !isPresent:
			checkResult.Addf("P7: account %d is missing", account)
		case balance < expected-change.undecidedDebits || balance > expected+change.undecidedCredits:
			checkResult.Addf("P7: account %d holds %d, but its journal entries give %d", account, balance, expected)
		case balance < 0:
			checkResult.Addf("P7: account %d is overdrawn: %d", account, balance)
		}
	}
	return checkResult
}
