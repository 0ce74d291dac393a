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
	for _, balance := range balances {
		total += balance
	}
	if expected := int64(l.AccountCount) * l.OpeningBalance; total != expected {
		checkResult.Addf("P7: the total is %d, expected %d", total, expected)
	}
	changes := make([]int64, l.AccountCount)
	for _, transfer := range journal {
		changes[transfer.From] -= transfer.Amount
		changes[transfer.To] += transfer.Amount
	}
	for account, change := range changes {
		switch balance, isPresent := balances[uint32(account)]; {
		case !isPresent:
			checkResult.Addf("P7: account %d is missing", account)
		case balance != l.OpeningBalance+change:
			checkResult.Addf("P7: account %d holds %d, but its journal entries give %d", account, balance, l.OpeningBalance+change)
		case balance < 0:
			checkResult.Addf("P7: account %d is overdrawn: %d", account, balance)
		}
	}
	return total, checkResult
}
