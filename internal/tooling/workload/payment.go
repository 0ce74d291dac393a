package workload

import (
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

const (
	// The hot account gains money for hotFillShare of each hotCycle and loses it at the same rate for
	// the rest, so it is nearly empty for a tenth of the time.
	hotCycle     = 10 * time.Second
	hotFillShare = 0.45
	// hotBias is the share of the hot account's transfers that go in the current direction.
	hotBias = 0.6
	// closedLoopCycleLength is the number of operations in a hotCycle if the rate is unknown.
	closedLoopCycleLength = 1_000_000

	accountsPerCustomer = 2
)

// shardCountShares holds the shares of the transfers that touch 1, 2, 3 and 4 shards.
var shardCountShares = [...]float64{0.15, 0.50, 0.30, 0.05}

// PaymentConfig holds the settings that only the payment workload has.
type PaymentConfig struct {
	// The hot account takes HotFraction of the transfers, but at most HotRate a second in an open loop.
	HotFraction float64 `json:"hot_fraction"`
	HotRate     float64 `json:"hot_rate"`
	// HotBalance is the opening balance of the hot account.
	HotBalance int64 `json:"hot_balance"`
	// ShardsPerTransfer, if not 0, replaces the mix of shard counts.
	ShardsPerTransfer int `json:"shards_per_transfer"`
	// ExpiringFraction of the journal keys expire after JournalTimeToLive.
	ExpiringFraction  float64       `json:"expiring_fraction"`
	JournalTimeToLive time.Duration `json:"journal_ttl_ns"`
}

// NewPaymentConfig returns the payment workload with transferRate transfers a second and as many
// GETs. A transferRate of 0 selects the closed loop.
func NewPaymentConfig(transferRate float64) Config {
	config := NewConfig()
	config.Workload, config.Rate, config.ReadFraction = WorkloadPayment, transferRate, 0.5
	config.AccountCount = max(100_000, int(4*transferRate))
	config.RecoveryPointLimit = AllRecoveryPoints
	return config
}

// paymentMix makes a Ledger generate the payment workload. The accounts of a customer share a hash
// tag. The account after the last customer's is the hot one, which all instances share.
type paymentMix struct {
	PaymentConfig
	instance int
	// hotLedgerName is the name of the ledger of instance 0, which opens and observes the hot account.
	hotLedgerName string
	// hotProbability applies to each transfer that touches several shards.
	hotProbability float64
	// cycleLength is the number of this instance's operations in a hotCycle.
	cycleLength float64
}

func newPaymentMix(config Config, instance int, hotLedgerName string) *paymentMix {
	mix := &paymentMix{config.Payment, instance, hotLedgerName, config.Payment.HotFraction, closedLoopCycleLength}
	if config.Rate > 0 {
		mix.hotProbability = min(mix.HotFraction, mix.HotRate/config.Rate)
		mix.cycleLength = config.getOperationRate() * hotCycle.Seconds() / float64(config.InstanceCount)
	}
	if mix.ShardsPerTransfer == 0 {
		mix.hotProbability /= 1 - shardCountShares[0]
	}
	return mix
}

// hashTag is a letter for the kind of its owner, and the owner's number. The zero value is no tag.
type hashTag struct {
	kind   byte
	number uint32
}

// The values of hashTag.kind.
const (
	tagCustomer    = 'c'
	tagHotAccount  = 'h'
	tagTransaction = 't'
	tagJournal     = 'j'
)

func (m *paymentMix) appendTaggedName(buffer []byte, tag hashTag, ledgerName string) []byte {
	if tag.kind == tagHotAccount {
		return append(append(buffer, "{hot}"...), ledgerName...)
	}
	buffer = strconv.AppendInt(append(buffer, '{'), int64(m.instance), 10)
	buffer = strconv.AppendUint(append(buffer, tag.kind), uint64(tag.number), 10)
	return append(append(buffer, '}'), ledgerName...)
}

func (m *paymentMix) selectShardCount(uniform float64) int {
	if m.ShardsPerTransfer > 0 {
		return m.ShardsPerTransfer
	}
	for index, share := range shardCountShares {
		if uniform < share {
			return index + 1
		}
		uniform -= share
	}
	return len(shardCountShares)
}

func (l *Ledger) getHotAccount() uint32 { return uint32(l.AccountCount) }

func (l *Ledger) getAccountTag(account uint32) hashTag {
	switch {
	case l.payment == nil:
		return hashTag{}
	case account == l.getHotAccount():
		return hashTag{kind: tagHotAccount}
	}
	return hashTag{tagCustomer, account / accountsPerCustomer}
}

// drawPayment returns the payment with the given sequence. The first 1% of the customers take 10%
// of the transfers. Different hash tags share a shard only by chance.
func (l *Ledger) drawPayment(sequence history.Sequence) taggedTransfer {
	random := rand.New(rand.NewPCG(l.Seed, mixBits(uint64(sequence))))
	selectAccount := func() uint32 {
		uniform := random.Float64()
		return uint32(uniform*uniform*float64(l.AccountCount/accountsPerCustomer))*accountsPerCustomer + random.Uint32N(accountsPerCustomer)
	}
	transfer := history.Transfer{From: selectAccount(), Amount: 1 + random.Int64N(maxTransferAmount)}
	shardCount := l.payment.selectShardCount(random.Float64())
	switch {
	case shardCount == 1:
		transfer.To = transfer.From ^ 1
	case random.Float64() < l.payment.hotProbability:
		transfer.To = l.getHotAccount()
		_, phase := math.Modf(float64(sequence) / l.payment.cycleLength)
		if (phase < hotFillShare) != (random.Float64() < hotBias) {
			transfer.From, transfer.To = transfer.To, transfer.From
		}
	default:
		transfer.To = selectAccount()
		for l.getAccountTag(transfer.To) == l.getAccountTag(transfer.From) {
			transfer.To = selectAccount()
		}
	}
	idTag := hashTag{tagTransaction, uint32(sequence)}
	switch shardCount {
	case 1, 2:
		idTag = l.getAccountTag([]uint32{transfer.From, transfer.To}[random.IntN(2)])
	case 4:
		return taggedTransfer{transfer, idTag, hashTag{tagJournal, uint32(sequence)}}
	}
	return taggedTransfer{transfer, idTag, idTag}
}

// isExpiring reports whether the transfer with the given sequence gives its journal key an expiry.
func (l *Ledger) isExpiring(sequence history.Sequence) bool {
	return l.payment != nil && float64(rand.NewPCG(^l.Seed, mixBits(uint64(sequence))).Uint64()>>11)/(1<<53) < l.payment.ExpiringFraction
}

// auditPayments checks one instance's accounts, and returns their total. The hot account is right
// if these checks pass on every instance and the sum of their totals is conserved.
func (l *Ledger) auditPayments(balances map[uint32]int64, applied, undecided []history.Transfer) (total int64, checkResult history.CheckResult) {
	checkResult = l.CheckAccounts(balances, applied, undecided)
	if balance := balances[l.getHotAccount()]; balance < 0 {
		checkResult.Addf("P7: the hot account is overdrawn: %d", balance)
	}
	return history.SumBalances(balances), checkResult
}

// getPaymentTotal returns the sum of all opening balances of the payment workload.
func (c Config) getPaymentTotal() int64 {
	return int64(c.AccountCount/c.InstanceCount*c.InstanceCount)*c.OpeningBalance + c.Payment.HotBalance
}
