package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type testService struct {
	t *testing.T
	*Ledger
	cluster *clustertest.Cluster
}

func startService(t *testing.T) testService {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	return testService{t, &Ledger{client: cluster.NewClient()}, cluster}
}

// sendRequest repeats a request while its outcome is unknown, as a caller must.
func (s testService) sendRequest(method, path string, body []byte) *httptest.ResponseRecorder {
	for deadline := time.Now().Add(clustertest.Timeout); ; {
		response := httptest.NewRecorder()
		newHandler(s.Ledger).ServeHTTP(response, httptest.NewRequest(method, path, bytes.NewReader(body)))
		if response.Code != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return response
		}
	}
}

func postRequest[Request any](s testService, path string, request Request) (status int) {
	body, _ := json.Marshal(request)
	return s.sendRequest(http.MethodPost, path, body).Code
}

func (s testService) readBalances(accounts ...string) map[string]Balance {
	path := "/balances?account=" + strings.Join(accounts, "&account=")
	return clustertest.DecodeJSON[map[string]Balance](s.t, s.sendRequest(http.MethodGet, path, nil).Body.Bytes())
}

func (s testService) sumStatement(account string) (sum int64) {
	for after := ""; ; {
		page := clustertest.DecodeJSON[Statement](s.t, s.sendRequest(http.MethodGet, "/statements/"+account+"?after="+after, nil).Body.Bytes())
		for index, entry := range page.Entries {
			sum += entry.Amount
			if index > 0 && entry.Time.UnixMilli() > page.Entries[index-1].Time.UnixMilli() {
				s.t.Errorf("entry %+v is newer than the one before it", entry)
			}
		}
		if page.Next == "" {
			return sum
		}
		after = page.Next
	}
}

func TestDocumentedRequestsApplyOnceAndGuardsDecline(t *testing.T) {
	s := startService(t)
	page, err := os.ReadFile("../../docs/payments-example.md")
	s.cluster.Must(err)
	for range 2 {
		for _, example := range regexp.MustCompile(`curl localhost:8080(\S+) -d '(.*)'`).FindAllSubmatch(page, -1) {
			if response := s.sendRequest(http.MethodPost, string(example[1]), example[2]); response.Code != http.StatusOK {
				t.Fatalf("%s: status %d, %s", example[0], response.Code, response.Body)
			}
		}
	}
	authorize := func(paymentID, payer string, amount, validityMillis int64) int {
		return postRequest(s, "/authorizations", Authorization{Movement{paymentID, amount, time.Now()}, payer, "shop", validityMillis})
	}
	expectStatus := func(name string, actual, expected int) {
		t.Helper()
		if actual != expected {
			t.Errorf("status of %s = %d, expected %d", name, actual, expected)
		}
	}
	expectStatus("a deposit", postRequest(s, "/deposits", Deposit{Movement{"d2", 2 * maxHeldAmount, time.Now()}, "bob"}), http.StatusOK)
	expectStatus("a retry with another payer", authorize("p1", "bob", 3000, 600_000), http.StatusConflict)
	expectStatus("an overdraft", authorize("p2", "alice", 8001, 600_000), http.StatusPaymentRequired)
	expectStatus("a name with a brace", authorize("p3", "alice}", 1, 600_000), http.StatusBadRequest)
	expectStatus("a hold at the limit", authorize("p4", "bob", maxHeldAmount, 600_000), http.StatusOK)
	expectStatus("a hold over the limit", authorize("p5", "bob", 1, 600_000), http.StatusPaymentRequired)
	expectStatus("a capture over its hold", postRequest(s, "/captures", Movement{"p4", maxHeldAmount + 1, time.Now()}), http.StatusPaymentRequired)
	expectStatus("a short hold", authorize("p6", "alice", 500, 1), http.StatusOK)
	time.Sleep(5 * time.Millisecond)
	expectStatus("a late capture", postRequest(s, "/captures", Movement{"p6", 500, time.Now()}), http.StatusPaymentRequired)
	s.cluster.Must(sendCommand(t.Context(), s.client, "SET", formatStatusKey("alice"), "frozen").Err())
	expectStatus("a hold on a frozen account", authorize("p7", "alice", 1, 600_000), http.StatusPaymentRequired)
	s.cluster.Must(s.ReleaseExpiredHolds(t.Context()))

	expected := map[string]Balance{"alice": {8000, 0}, "bob": {maxHeldAmount, maxHeldAmount}, "shop": {1970, 0}, feeAccount: {30, 0}}
	if actual := s.readBalances("alice", "bob", "shop", feeAccount); !maps.Equal(actual, expected) {
		t.Errorf("balances = %v, expected %v", actual, expected)
	}
}

func TestLedgerBalancesWhileCapturesRaceWithExpiryAndANodeDies(t *testing.T) {
	const workerCount, paymentCount, captureAmount = 8, 40, 1000
	s := startService(t)
	customers := []string{"a", "b", "c", "d"}
	accounts := append([]string{externalAccount, feeAccount}, customers...)
	for _, account := range customers {
		postRequest(s, "/deposits", Deposit{Movement{account, 50_000, time.Now()}, account})
	}
	var finishedCount, capturedCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	for worker := range uint64(workerCount) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			for index := range paymentCount {
				id, validityMillis := fmt.Sprint(worker, "-", index), []int64{1, 5, 20, 600_000}[random.IntN(4)]
				postRequest(s, "/authorizations", Authorization{Movement{id, 1500, time.Now()}, customers[random.IntN(4)], customers[random.IntN(4)], validityMillis})
				if postRequest(s, "/captures", Movement{id, captureAmount, time.Now()}) == http.StatusOK {
					capturedCount.Add(1)
				}
				finishedCount.Add(1)
			}
		})
	}
	killLeader := sync.OnceFunc(func() { s.cluster.FindLeader(formatAvailableKey(feeAccount)).Kill() })
	var balances map[string]Balance
	clustertest.WaitUntil(t, func() error {
		count := finishedCount.Load()
		if count > paymentCount {
			killLeader()
		}
		s.cluster.Must(s.ReleaseExpiredHolds(t.Context()))
		var total Balance
		balances = s.readBalances(accounts...)
		for _, balance := range balances {
			total = Balance{total.Available + balance.Available, total.Held + balance.Held}
		}
		if total.Available+total.Held != 0 {
			t.Fatalf("balances = %v, expected a sum of 0", balances)
		}
		if count < workerCount*paymentCount || total.Held != 0 {
			return fmt.Errorf("%d payments have finished, and %d is held", count, total.Held)
		}
		return nil
	})
	if expected := capturedCount.Load() * captureAmount * feeBasisPoints / 10_000; balances[feeAccount].Available != expected || expected == 0 {
		t.Errorf("fees = %d, expected %d for %d captures", balances[feeAccount].Available, expected, capturedCount.Load())
	}
	for _, account := range accounts {
		if sum := s.sumStatement(account); sum != balances[account].Available {
			t.Errorf("the statement of %s adds up to %d, expected %d", account, sum, balances[account].Available)
		}
	}
}

func TestReadWithAnOversizedParameterIsInvalid(t *testing.T) {
	handler, oversized := newHandler(startService(t).Ledger), strings.Repeat("a", 17<<10)
	for _, path := range []string{"/balances?account=a&account=", "/statements/", "/statements/a?after="} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path+oversized, nil))
		if response.Code != http.StatusBadRequest {
			t.Errorf("status of %s = %d, expected %d", path, response.Code, http.StatusBadRequest)
		}
	}
}
