//go:build external

package monitoring

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func runPromtool(t *testing.T, arguments ...string) {
	if output, err := exec.Command("promtool", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("promtool %q: %v\n%s", arguments, err, output)
	}
}

func TestEveryAlertFiresAndIsDocumented(t *testing.T) {
	runPromtool(t, "test", "rules", "../../deploy/alerts_test.yml")
	for _, match := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(readProjectFile(t, "deploy/alerts.yml"), -1) {
		for _, name := range []string{"deploy/alerts_test.yml", "docs/monitoring.md"} {
			if !strings.Contains(readProjectFile(t, name), match[1]) {
				t.Errorf("%s lacks the alert %s", name, match[1])
			}
		}
	}
}

func TestDashboardQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(readProjectFile(t, "deploy/grafana-dashboard.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("the dashboard has %d panels and error %v, expected panels", len(dashboard.Panels), err)
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", len(rules), strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	runPromtool(t, "check", "rules", path)
}
