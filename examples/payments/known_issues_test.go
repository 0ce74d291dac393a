package main

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestKnownIssueDepositReusesTheIDOfADeclinedAuthorization(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	s, movement := testService{t, &Ledger{client: cluster.NewClient()}, cluster}, Movement{"p", 30, time.Now()}
	s.expectStatus("the authorization", postRequest(s, "/authorizations", Authorization{movement, "alice", "shop", 600_000}), http.StatusPaymentRequired)
	var violation error
	if status := postRequest(s, "/deposits", Deposit{movement, "alice"}); status != http.StatusConflict {
		violation = fmt.Errorf("status of the deposit = %d, expected 409", status)
	}
	testkit.ExpectFailure(t, violation)
}
