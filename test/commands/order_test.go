package commands

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestWatchedKeyOrdersExecWithPipelinedTransactions(t *testing.T) {
	t.Parallel()
	client := dialNode(t, clustertest.Start(t, devcluster.Options{NodeCount: 1}).Nodes()[0])
	for trial := range 50 {
		transfer := func(name string) string {
			return fmt.Sprintf("TXN %s:%d INCRBY {acct}balance -1 INCRBY payee 1", name, trial)
		}
		replies := client.runPipeline("WATCH {acct}balance", transfer("before"), "MULTI", "SET {acct}statement issued", "EXEC")
		if replies[1].String() != "+OK" || len(replies[4].Elements) > 0 {
			t.Fatalf("replies = %s, expected EXEC to fail after a TXN on the watched key", replies)
		}
		replies = client.runPipeline("WATCH {acct}balance", "MULTI", "SET {acct}statement issued", "EXEC", transfer("after"))
		if replies[3].String() != "*[+OK]" || replies[4].String() != "+OK" {
			t.Fatalf("replies = %s, expected EXEC to succeed before a TXN on the watched key", replies)
		}
	}
}

var modelReplyCount = flag.Int("model-replies", 800, "number of pipelined replies to compare with the serial model")

// modelCommand is a command with its effect on a serial model, which returns the expected reply.
type modelCommand struct {
	text  string
	apply func(balances map[string]int) string
}

func generateModelCommand(random *rand.Rand, id string, accounts []string) modelCommand {
	indexes := random.Perm(len(accounts))
	first, second, amount := accounts[indexes[0]], accounts[indexes[1]], 1+random.IntN(20)
	switch random.IntN(12) {
	case 0:
		return modelCommand{"GET " + first, func(balances map[string]int) string { return fmt.Sprintf(`"%d"`, balances[first]) }}
	case 1:
		return modelCommand{"INCR " + first, func(balances map[string]int) string {
			balances[first]++
			return fmt.Sprint(":", balances[first])
		}}
	case 2:
		return modelCommand{fmt.Sprintf("TXN %s GET %s GET %s", id, first, second), func(balances map[string]int) string {
			return fmt.Sprintf(`*["%d" "%d"]`, balances[first], balances[second])
		}}
	default:
		text := fmt.Sprintf("TXN %s IFGE %s %d INCRBY %[2]s -%[3]d INCRBY %[4]s %[3]d", id, first, amount, second)
		return modelCommand{text, func(balances map[string]int) string {
			if balances[first] < amount {
				return "-GUARDFAILED"
			}
			balances[first] -= amount
			balances[second] += amount
			return "+OK"
		}}
	}
}

func TestPipelineOfTransfersAndReadsHasTheRepliesOfRequestOrder(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	random, checkedCount, round := rand.New(rand.NewPCG(1, 0)), 0, 0
	clustertest.WaitUntil(t, func() error {
		round++
		var accounts []string
		balances, opening := map[string]int{}, fmt.Sprintf("TXN {%d}", round)
		for index := range 3 + random.IntN(5) {
			// Half of the accounts share the slot of the ids, so some transfers have one shard.
			account := fmt.Sprintf([]string{"{%d}%d", "%d:%d"}[index%2], round, index)
			accounts, balances[account], opening = append(accounts, account), 15, opening+" SET "+account+" 15"
		}
		client := dialNode(t, cluster.FindLeader(accounts[0]))
		if err := client.checkReply(opening, "+OK"); err != nil {
			return err
		}
		commands, texts := make([]modelCommand, 100), make([]string, 100)
		for index := range commands {
			commands[index] = generateModelCommand(random, fmt.Sprintf("{%d}%d", round, index), accounts)
			texts[index] = commands[index].text
		}
		replies := client.runPipeline(texts...)
		for index, reply := range replies {
			actual := reply.String()
			if reply.Kind == resp.KindError {
				actual, _, _ = strings.Cut(actual, " ")
			}
			switch actual {
			case "-MOVED", "-TRYAGAIN", "-CLUSTERDOWN":
				continue
			case "-UNKNOWN":
				return fmt.Errorf("%s: %s", texts[index], reply)
			}
			if expected := commands[index].apply(balances); actual != expected {
				t.Fatalf("reply to %s = %s, expected %s\nearlier commands: %q\ntheir replies: %s", texts[index], reply, expected, texts[:index], replies[:index])
			}
			checkedCount++
		}
		if checkedCount < *modelReplyCount {
			return fmt.Errorf("%d replies were checked, expected %d", checkedCount, *modelReplyCount)
		}
		t.Logf("%d of %d replies were checked", checkedCount, round*len(commands))
		return nil
	})
}
