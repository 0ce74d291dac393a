package main

import (
	"math/rand/v2"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

const streamAccountCount = 200_000

// transferMix generates guarded transfers with a journal key. Low account indexes are more frequent.
// The guard allows an overdraft, so the accounts need no opening balance.
type transferMix struct {
	accounts []string
	// These are the fractions of transfers whose payee, and whose payer, is merchantKey.
	merchantCreditFraction, merchantDebitFraction float64
	// isPlain replaces each transfer by a SET of its id.
	isPlain bool
}

const merchantKey = "acct:merchant"

// listKeys returns the first count keys of the form prefix{number} whose slots satisfy isSelected.
func listKeys(prefix string, count int, isSelected func(base.Slot) bool) (keys []string) {
	for number := 0; len(keys) < count; number++ {
		if key := prefix + "{" + strconv.Itoa(number) + "}"; isSelected(base.ComputeSlot([]byte(key))) {
			keys = append(keys, key)
		}
	}
	return keys
}

func listAllAccounts() []string {
	return listKeys("acct:", streamAccountCount, func(base.Slot) bool { return true })
}

// appendTransfer encodes the transfer with the unique number. Its id is idPrefix and number.
func (m *transferMix) appendTransfer(buffer []byte, idPrefix string, number uint64) (_ []byte, payer, payee string) {
	random := rand.New(rand.NewPCG(number, number*0x9e3779b97f4a7c15))
	for payer == payee {
		payer = m.accounts[int(random.Float64()*random.Float64()*float64(len(m.accounts)))]
		payee = m.accounts[int(random.Float64()*random.Float64()*float64(len(m.accounts)))]
	}
	if draw := random.Float64(); draw < m.merchantCreditFraction {
		payee = merchantKey
	} else if draw < m.merchantCreditFraction+m.merchantDebitFraction {
		payer = merchantKey
	}
	var journalKey [64]byte
	key := strconv.AppendUint(append(append(journalKey[:0], "j:"...), idPrefix...), number, 10)
	id := key[len("j:"):]
	if m.isPlain {
		return appendArguments(resp.AppendBulkString(append(buffer, "*3\r\n$3\r\nSET\r\n"...), id), payee), payer, payee
	}
	buffer = resp.AppendBulkString(append(buffer, "*14\r\n$3\r\nTXN\r\n"...), id)
	buffer = resp.AppendBulkString(appendArguments(buffer, "IFGE", payer, "-1000000000", "INCRBY", payer, "-1", "SET"), key)
	return appendArguments(buffer, payee, "INCRBY", payee, "1"), payer, payee
}

func appendArguments(buffer []byte, arguments ...string) []byte {
	for _, argument := range arguments {
		buffer = resp.AppendBulkString(buffer, argument)
	}
	return buffer
}

// newStreams returns connectionCount streams to each of addresses, which together have rateFraction.
// isExcluded, if not nil, selects the transfers to leave out of summaries, by their accounts.
func (m *transferMix) newStreams(s system, addresses []string, connectionCount int, rateFraction float64, isExcluded func(account string) bool) (streams []*stream) {
	for _, address := range addresses {
		idPrefixes := listKeys("pay:", 1024, func(slot base.Slot) bool { return s.clients.Data.GetLeaderAddress(slot) == address })
		for range connectionCount {
			firstNumber := rand.Uint64N(1 << 56)
			streams = append(streams, &stream{
				address: address, rateFraction: rateFraction / float64(connectionCount*len(addresses)),
				appendRequest: func(buffer []byte, index int32) ([]byte, bool) {
					number := firstNumber + uint64(index)
					buffer, payer, payee := m.appendTransfer(buffer, idPrefixes[number%uint64(len(idPrefixes))], number)
					return buffer, isExcluded != nil && (isExcluded(payer) || isExcluded(payee))
				},
			})
		}
	}
	return streams
}
