package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func (s testService) expectStatus(name string, actual, expected int) {
	s.t.Helper()
	if actual != expected {
		s.t.Errorf("status of %s = %d, expected %d", name, actual, expected)
	}
}

func TestLateRetrySucceedsAndReusedIDConflicts(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: func(int) []string { return []string{"--transaction-retention", "2s"} }})
	s, now := testService{t, &Ledger{client: cluster.NewClient()}, cluster}, time.Now()
	sendRequests := func() {
		s.expectStatus("the deposit", postRequest(s, "/deposits", Deposit{Movement{"d", 100, now}, "alice"}), http.StatusOK)
		s.expectStatus("the authorization", postRequest(s, "/authorizations", Authorization{Movement{"p", 30, now}, "alice", "shop", 600_000}), http.StatusOK)
		s.expectStatus("the capture", postRequest(s, "/captures", Movement{"p", 20, now}), http.StatusOK)
	}
	sendRequests()
	// The probe's id is newer than the others, so they are forgotten no later. It then applies again.
	for _, paymentID := range []string{"d", "p"} {
		probeID := formatTransactionID(paymentID, "probe")
		clustertest.WaitUntil(t, func() error {
			cluster.Must(sendCommand(t.Context(), s.client, "TXN", probeID, "INCRBY", probeID, 1).Err())
			if s.client.Get(t.Context(), probeID).Val() != "2" {
				return errors.New("the id is still known")
			}
			return nil
		})
	}
	sendRequests()
	s.expectStatus("a deposit's id", postRequest(s, "/authorizations", Authorization{Movement{"d", 1, now}, "alice", "shop", 1}), http.StatusConflict)
	s.expectStatus("another capture", postRequest(s, "/captures", Movement{"p", 10, now}), http.StatusConflict)
	if balance := s.readBalances("alice")["alice"]; balance != (Balance{80, 0}) {
		t.Errorf("balance = %v, expected 80 available", balance)
	}
}

func TestHoldIsReleasedWhateverItsTimeAndBehindAnUndecodableOne(t *testing.T) {
	s := startService(t)
	s.expectStatus("the deposit", postRequest(s, "/deposits", Deposit{Movement{"d", 100, time.Now()}, "alice"}), http.StatusOK)
	invalid := `{"payment_id":"i","payer":"alice","payee":"shop","amount":1,"validity_ms":1,"time":"2027-01-01T00:00:00+24:00"}`
	s.expectStatus("an invalid zone offset", s.sendRequest(http.MethodPost, "/authorizations", []byte(invalid)).Code, http.StatusBadRequest)
	for queue := range uint32(expiryQueueCount) {
		s.cluster.Must(sendCommand(t.Context(), s.client, "SET", formatExpiryBound(queue, time.UnixMilli(0)), "").Err())
	}
	hold := Authorization{Movement{"p", 30, time.Now().Add(2 * time.Hour)}, "alice", "shop", 500}
	s.expectStatus("the authorization", postRequest(s, "/authorizations", hold), http.StatusOK)
	clustertest.WaitUntil(t, func() error {
		if err := s.ReleaseExpiredHolds(t.Context()); s.readBalances("alice")["alice"] != (Balance{100, 0}) {
			return fmt.Errorf("the hold is not released: %w", err)
		}
		return nil
	})
}

// unavailableKeyHook fails the commands on one key, as if its shard had no majority.
type unavailableKeyHook struct{ key string }

func (unavailableKeyHook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (unavailableKeyHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}

func (h unavailableKeyHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		if arguments := command.Args(); len(arguments) > 1 && arguments[1] == h.key {
			return errors.New("CLUSTERDOWN")
		}
		return next(ctx, command)
	}
}

func TestUnavailableQueueDoesNotStopTheReleaseOfOthers(t *testing.T) {
	s := startService(t)
	s.expectStatus("the deposit", postRequest(s, "/deposits", Deposit{Movement{"d", 100, time.Now()}, "alice"}), http.StatusOK)
	s.expectStatus("the authorization", postRequest(s, "/authorizations", Authorization{Movement{"p", 30, time.Now()}, "alice", "shop", 1}), http.StatusOK)
	s.client.AddHook(unavailableKeyHook{formatExpiryKeyPrefix(0)})
	ctx := clustertest.NewContext(t)
	for s.readBalances("alice")["alice"].Held > 0 {
		if err := s.ReleaseExpiredHolds(ctx); ctx.Err() != nil {
			t.Fatalf("the hold is not released: %v", err)
		}
	}
}

// missingStateHook answers MGET with null, as a shard does that has not yet learnt of a commit.
type missingStateHook struct{ unavailableKeyHook }

func (missingStateHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		if read, isGeneric := command.(*redis.Cmd); isGeneric && command.Name() == "mget" {
			read.SetVal([]any{nil})
			return nil
		}
		return next(ctx, command)
	}
}

func TestHoldStaysQueuedIfItsStateIsNotYetVisible(t *testing.T) {
	s := startService(t)
	s.expectStatus("the deposit", postRequest(s, "/deposits", Deposit{Movement{"d", 100, time.Now()}, "alice"}), http.StatusOK)
	s.expectStatus("the authorization", postRequest(s, "/authorizations", Authorization{Movement{"p", 30, time.Now().Add(-time.Hour)}, "alice", "shop", 1}), http.StatusOK)
	early := &Ledger{client: s.cluster.NewClient()}
	early.client.AddHook(missingStateHook{})
	clustertest.WaitUntil(t, func() error { return early.ReleaseExpiredHolds(t.Context()) })
	clustertest.WaitUntil(t, func() error {
		if err := s.ReleaseExpiredHolds(t.Context()); s.readBalances("alice")["alice"] != (Balance{100, 0}) {
			return fmt.Errorf("the hold is not released: %w", err)
		}
		return nil
	})
}

func TestPaymentIDOfAFirstStepCannotBeReused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	s, now := testService{t, &Ledger{client: cluster.NewClient()}, cluster}, time.Now()
	s.expectStatus("the funding", postRequest(s, "/deposits", Deposit{Movement{"funding", 1000, now}, "alice"}), http.StatusOK)
	steps := map[string]func(paymentID string, extraAmount int64) int{
		"deposit": func(paymentID string, extraAmount int64) int {
			return postRequest(s, "/deposits", Deposit{Movement{paymentID, 10 + extraAmount, now}, "alice"})
		},
		"accepted": func(paymentID string, extraAmount int64) int {
			return postRequest(s, "/authorizations", Authorization{Movement{paymentID, 10 + extraAmount, now}, "alice", "shop", 600_000})
		},
		"declined": func(paymentID string, extraAmount int64) int {
			return postRequest(s, "/authorizations", Authorization{Movement{paymentID, 5000 + extraAmount, now}, "alice", "shop", 600_000})
		},
	}
	for first, expected := range map[string]int{"deposit": http.StatusOK, "accepted": http.StatusOK, "declined": http.StatusPaymentRequired} {
		for second, sendSecond := range steps {
			paymentID := first + "-" + second
			s.expectStatus("the first step of "+paymentID, steps[first](paymentID, 0), expected)
			s.expectStatus("the second step of "+paymentID, sendSecond(paymentID, 1), http.StatusConflict)
			expectedCapture := http.StatusPaymentRequired
			if first == "accepted" {
				expectedCapture = http.StatusOK
			}
			s.expectStatus("the capture of "+paymentID, postRequest(s, "/captures", Movement{paymentID, 5, now}), expectedCapture)
			s.expectStatus("the retry of "+paymentID, steps[first](paymentID, 0), expected)
		}
	}
}
