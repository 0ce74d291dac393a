//go:build external

package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// deploymentPrelude replaces the first block of the deployment guide, and defines what the checks use.
const deploymentPrelude = `
hosts="db1 db2 db3"
export STILLPOINT_REPOSITORY=/var/lib/backups
touch stillpoint_0.3.1_amd64.deb
unset $(compgen -v AWS_)
wait_until() { until "$@"; do sleep 0.2; done; }
has_status() { stillpoint status --json | jq -e "$1"; }
call_node() { REDISCLI_AUTH=$(< payments.password) valkey-cli -c -e -h db2 -p 7000 --tls --cacert certs/ca.crt --user payments "$@"; }
# run_interactively has no errexit, like an operator's shell.
run_interactively() { set +e; (set +xu +o pipefail; eval "$1") &> output; exit_status=$?; set -e; cat output; }
`

// findInlineCommand returns the code span of page that starts with prefix.
func findInlineCommand(t *testing.T, page, prefix string) string {
	t.Helper()
	match := regexp.MustCompile("`(" + prefix + "[^`]*)`").FindStringSubmatch(readPage(t, page))
	if match == nil {
		t.Fatalf("%s has no command that starts with %q", page, prefix)
	}
	return match[1]
}

func quoteScript(script string) string { return "'" + strings.ReplaceAll(script, "'", `'\''`) + "'" }

// runOnDeployment follows steps 1 to 4 of the deployment guide on the machines of testdata/machines, and then runs scripts in the same shell.
func runOnDeployment(t *testing.T, scripts ...string) {
	t.Helper()
	script := deploymentPrelude + findInlineCommand(t, "deployment.md", "adduser ") + "\nchown stillpoint: $STILLPOINT_REPOSITORY\n"
	for _, heading := range []string{"1. Install", "2. Create certificates, users and keys", "3. Configure and start", "4. Form the cluster"} {
		script += readCommands(t, "deployment.md", heading)
	}
	starter, err := filepath.Abs("testdata/machines/start")
	if err != nil {
		t.Fatal(err)
	}
	machinesDirectory := t.TempDir()
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(machinesDirectory, "db*", "tmp", "log"))
		for _, path := range paths {
			if log, _ := os.ReadFile(path); t.Failed() {
				t.Logf("end of %s:\n%s", path, log[max(0, len(log)-3000):])
			}
		}
	})
	runScript(t, t.TempDir(), `unshare --mount --net --pid --fork --kill-child --mount-proc bash "$starter" bash -c "$script"`,
		"MACHINES_DIRECTORY="+machinesDirectory, "starter="+starter, "script="+prelude+script+strings.Join(scripts, "\n"))
}

func TestDeploymentIsCheckedAndUpgraded(t *testing.T) {
	t.Parallel()
	upgrade := readBlocks(t, "deployment.md", "Rolling upgrade")
	runOnDeployment(t,
		readCommands(t, "deployment.md", "5. Schedule snapshots, and check one"),
		readCommands(t, "runbook.md", "Runbook"),
		readCommands(t, "runbook.md", "Failed snapshot"),
		`hosts="misspelled $hosts" run_interactively `+quoteScript(upgrade[0]),
		`[[ $exit_status != 0 ]]; grep -q misspelled output`,
		upgrade[0], upgrade[1],
		`[[ $(grep -c msg=serving /run/machines/db[123]/tmp/log | grep -c ':2$') == 3 ]]`,
		`has_status 'all(.nodes[]; .mode == "ACTIVE")'; wait_until call_node GET acct:1 | expect_output 500`)
}

func TestLostNodeIsReplacedAndRemoved(t *testing.T) {
	t.Parallel()
	lostNode := readBlocks(t, "runbook.md", "Lost node")
	const nodesOfDB3 = `[.nodes[] | select(.client_address == "db3:7000") | .state + " " + .mode]`
	runOnDeployment(t,
		`ssh root@db3 'systemctl stop stillpoint && rm -r /var/lib/stillpoint/*'`,
		lostNode[0],
		readCommands(t, "deployment.md", "Adding a node"),
		`wait_until has_status '[.nodes[] | select(.state == "UP")] | length == 4'`,
		// The replacement at the same address must stay.
		`run_interactively `+quoteScript(lostNode[1]),
		`has_status '`+nodesOfDB3+` | any(. == "UP ACTIVE")'`,
		`ssh root@db3 systemctl stop stillpoint; wait_until has_status '`+nodesOfDB3+` == ["DOWN ACTIVE"]'`,
		lostNode[1],
		`has_status '`+nodesOfDB3+` == []'; wait_until call_node GET acct:1 | expect_output 500`)
}

func TestCopiedNodeWaitsAndDivergedNodeIsDumped(t *testing.T) {
	t.Parallel()
	const getReadiness = "curl -sS --cacert certs/ca.crt https://db1:7002/readyz"
	runOnDeployment(t,
		readCommands(t, "deployment.md", "5. Schedule snapshots, and check one"),
		`ssh root@db3 systemctl stop stillpoint; ssh root@db1 systemctl stop stillpoint`,
		// A copy as the manual describes it is no larger than its original.
		`(cd /run/machines/db1/data; mv current ../original; ln ../original/identity ../original/link`,
		findInlineCommand(t, "membership.md", "cp ")+` ../original current`,
		`[[ $(find current -type f -links +1 | wc -l) == $(find ../original -type f -links +1 | wc -l) ]]; rm current/link)`,
		`ssh root@db1 systemctl start stillpoint; is_waiting() { [[ $(`+getReadiness+`) == *accept-disk* ]]; }; wait_until is_waiting`,
		readCommands(t, "runbook.md", "Waiting node"),
		`wait_until `+getReadiness+` --fail`,
		// The acceptance has excluded the stopped node.
		`ssh root@db3 'cd /var/lib/stillpoint && mv -T current excluded && systemctl start stillpoint'; wait_until stillpoint status --check`,

		`ssh root@db1 systemctl stop stillpoint; wait_until call_node DEL acct:1`,
		`run_interactively `+quoteScript(readCommands(t, "runbook.md", "Diverged node")),
		`[[ $exit_status == 0 && $(grep '"key"' output) == '{"key":"acct:1","value":"500"}' ]]`)
}
