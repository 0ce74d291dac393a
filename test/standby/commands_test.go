package standby

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestCommandsAreRefusedInWrongRole(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{NodeCount: 1, ShardCount: 2}
	primary, secondary, third := startSite(t, options), startSite(t, options), startSite(t, options)
	secondary.writeKey("own")
	ownSnapshot := secondary.MustCreateSnapshot()
	secondary.expectRefusal("give --replace", primary.listStartArguments()...)
	primary.expectRefusal("are both cluster", primary.listStartArguments()...)
	primary.expectRefusal("give the address of the standby", "standby", "promote")

	secondary.setFaultPointsOnAllNodes(fault.Point{Name: "restore.coordinator.STAGING", Action: fault.ActionSleep})
	output := string(secondary.MustRunAdmin(primary.listStartArguments("--replace")...))
	secondary.expectRefusal("COPYING", "standby", "promote")
	secondary.expectRefusal("COPYING", "standby", "switchover")
	secondary.setFaultPointsOnAllNodes()
	repeated := secondary.startFollowing(primary)
	if !strings.Contains(output, repeated.SafetySnapshotID) || secondary.MustVerifySnapshot(repeated.SafetySnapshotID).KeyCount != 1 {
		t.Fatalf("results = %s and %+v, expected one safety snapshot with one key", output, repeated)
	}

	third.expectRefusal("still has the standby", primary.listStartArguments()...)
	third.expectRefusal("cannot be the source", secondary.listStartArguments()...)
	third.writeKey("still-serving")
	primary.expectRefusal("is paired with", third.listStartArguments("--replace")...)
	primary.expectRefusal("standby detach", "snapshot", "settings", "--repository", t.TempDir())
	secondary.expectRefusal("STANDBY", "restore", ownSnapshot.ID, "--replace")
	secondary.expectRefusal("STANDBY", "shard", "recover", "--confirm-repair")

	primary.waitForStandbyStatus("the standby's lag", func(status standby.Status) bool { return status.Standby != nil && status.Standby.LagSeconds > 0 })
	for target, role := range map[*testSite]string{primary: "PRIMARY", secondary: "STANDBY"} {
		for _, series := range []string{`stillpoint_site_role{role="` + role + `"}`, "stillpoint_standby_lag_seconds"} {
			if value := target.MustReadMetric(target.Nodes()[0], series); value <= 0 {
				t.Fatalf("%s on the %s = %v, expected a positive value", series, role, value)
			}
		}
	}

	// A fork of the primary needs no standby, and one of the standby is refused.
	primary.KillNodes()
	secondary.Must(secondary.Nodes()[0].Terminate())
	if _, err := secondary.Run(t.Context(), "node", "fork", "--data-dir", secondary.Nodes()[0].DataDirectory); err == nil || !strings.Contains(err.Error(), "is a standby") {
		t.Fatalf("fork of a standby: error = %v, expected a refusal", err)
	}
	primary.MustRun("node", "fork", "--data-dir", primary.Nodes()[0].DataDirectory)
	primary.Must(primary.StartNodes())
	primary.writeKey("forked")
	secondary.Must(secondary.StartNodes())
	secondary.MustRunAdmin("standby", "detach")
	secondary.waitForClusterDown(site.RoleFenced)
}

func TestSitesWithSeparateAuthoritiesAndUsersSwitchOver(t *testing.T) {
	t.Parallel()
	primary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 2, IsSecured: true})
	getSecretPath := func(name string) string { return filepath.Join(primary.Directory, "secrets", name) }
	secondary := startSite(t, devcluster.Options{NodeCount: 1, ShardCount: 3, IsSecured: true, ServerArguments: func(int) []string {
		return []string{"--identity-file", getSecretPath("encryption.key")}
	}})
	primary.writeKey("key")
	secondary.expectRefusal("--source- flags", primary.listStartArguments("--source-tls-ca", getSecretPath("ca.crt"))...)
	secondary.startFollowing(primary, "--source-tls-ca", getSecretPath("ca.crt"), "--source-user", primary.Credentials.User, "--source-password-file", getSecretPath("password"))

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+secondary.ListAdminAddresses()[0]+"/v1/standby/exchange", strings.NewReader(`{"message": "e30="}`))
	secondary.Must(err)
	response, err := (&http.Transport{TLSClientConfig: secondary.Credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
	secondary.Must(err)
	secondary.Must(response.Body.Close())
	if response.StatusCode != http.StatusForbidden {
		t.Fatalf("status of an unsigned message = %d, expected 403", response.StatusCode)
	}

	secondary.runPromotion("switchover")
	if !secondary.hasKey("key") {
		t.Fatal("the new primary lacks the key")
	}
}

func TestDetachedStandbyServesOnlyAfterRestore(t *testing.T) {
	t.Parallel()
	primary, secondary := startPair(t, 1, 1)
	primary.writeKey("early")
	secondary.waitForCutAfter(time.Now())
	ownSnapshot := secondary.MustCreateSnapshot()
	primary.writeKey("late")
	secondary.waitForCutAfter(time.Now())
	primary.MustRunAdmin("standby", "detach")
	secondary.waitForRole(site.RoleFenced)
	secondary.Must(secondary.Nodes()[0].Restart())
	secondary.MustBecomeHealthy()
	secondary.waitForClusterDown(site.RoleFenced)

	secondary.MustRunAdmin("restore", ownSnapshot.ID, "--replace", "--yes")
	secondary.writeKey("own")
	if hasEarly, hasLate := secondary.hasKey("early"), secondary.hasKey("late"); !hasEarly || hasLate {
		t.Fatalf("keys early and late exist = %t and %t, expected only the first", hasEarly, hasLate)
	}
	if own := secondary.readCut(secondary.MustCreateSnapshot().ID); len(own.values) != 2 || own.manifest.SourceCut.ID != "" {
		t.Fatalf("the snapshot has %d keys and the source cut %q, expected 2 and none", len(own.values), own.manifest.SourceCut.ID)
	}
	secondary.startFollowing(primary, "--replace")
	secondary.checkCatchUp(primary, comparison{})
}

func TestEveryNodeRefusesForgedExchangeWithoutCoordinator(t *testing.T) {
	t.Parallel()
	_, secondary := startPair(t, 1, 3)
	coordinator := secondary.FindCoordinator()
	receiver := secondary.Nodes()[(coordinator.Index+1)%3]
	coordinator.Kill()
	secondary.Nodes()[(coordinator.Index+2)%3].Kill()
	body := fmt.Sprintf(`{"message": "e30=", "signature": %q}`, base64.StdEncoding.EncodeToString(make([]byte, ed25519.SignatureSize)))
	response, err := http.Post("http://"+receiver.AdminAddress+"/v1/standby/exchange", "application/json", strings.NewReader(body))
	secondary.Must(err)
	secondary.Must(response.Body.Close())
	if response.StatusCode != http.StatusForbidden {
		t.Fatalf("status of a forged message = %d, expected 403, which needs no forwarding", response.StatusCode)
	}
}
