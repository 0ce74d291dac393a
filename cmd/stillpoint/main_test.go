package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

// expectExitStatus runs a command in this process and returns its stdout followed by its stderr.
func expectExitStatus(t *testing.T, expectedStatus int, expectedFragment string, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	status := runCommandLine(t.Context(), arguments, strings.NewReader(""), &stdout, &stderr)
	output := stdout.String() + stderr.String()
	if status != expectedStatus || !strings.Contains(output, expectedFragment) {
		t.Fatalf("stillpoint %v: status %d, expected %d with %q; output:\n%s", arguments, status, expectedStatus, expectedFragment, output)
	}
	return output
}

func writeConfigFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "stillpoint.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestExitStatusSeparatesUsageErrorsFromFailures(t *testing.T) {
	expectExitStatus(t, exitSuccess, `"go_version"`, "version", "--json")
	expectExitStatus(t, exitSuccess, "Examples:", "--help")
	expectExitStatus(t, exitSuccess, "__start_stillpoint", "completion", "bash")
	expectExitStatus(t, exitSuccess, "remove", cobra.ShellCompRequestCmd, "user", "rem")
	expectExitStatus(t, exitUsage, "missing command")
	expectExitStatus(t, exitUsage, "did you mean version?", "versin")
	expectExitStatus(t, exitUsage, `unknown command "frob"`, "user", "frob")
	expectExitStatus(t, exitUsage, "did you mean --users-file?", "user", "list", "--user-file", "x")
	expectExitStatus(t, exitUsage, "users-file", "user", "list")
	expectExitStatus(t, exitUsage, "extra", "version", "extra")
	expectExitStatus(t, exitUsage, "--valid-days", "certs", "db1", "--valid-days", "0")
	expectExitStatus(t, exitFailure, "no such file", "user", "list", "--users-file", filepath.Join(t.TempDir(), "missing"))
}

func TestFlagOverridesEnvironmentWhichOverridesConfigFile(t *testing.T) {
	config := writeConfigFile(t, "\xef\xbb\xbf# comment\r\nUsers_File = \"from-config\"\r\nvalid-days = 5\r\n")
	expectExitStatus(t, exitFailure, "from-config", "user", "list", "--config", config)
	t.Setenv("STILLPOINT_CONFIG", config)
	expectExitStatus(t, exitFailure, "from-config", "user", "list")
	t.Setenv("STILLPOINT_USERS_FILE", "from-environment")
	expectExitStatus(t, exitFailure, "from-environment", "user", "list")
	expectExitStatus(t, exitFailure, "from-flag", "user", "list", "--users-file", "from-flag")
}

func TestMisspeltSettingIsNamed(t *testing.T) {
	for text, expectedFragment := range map[string]string{
		`log-levl = "info"`:                           `"log-levl"; did you mean log-level?`,
		`json = "perhaps"`:                            `setting "json"`,
		`log-level = ["info", "warn"]`:                "expected one",
		"json = true\nlog-level: info":                "line 2",
		"[server]\njson = true":                       "no [sections]",
		"log-level = \"info\"\nlog_level = \"error\"": "both set",
	} {
		expectExitStatus(t, exitUsage, expectedFragment, "version", "--config", writeConfigFile(t, text))
	}
	t.Setenv("STILLPOINT_SERVICE_HOST", "10.0.0.1")
	expectExitStatus(t, exitSuccess, "ignoring unknown environment variable STILLPOINT_SERVICE_HOST", "version")
	t.Setenv("STILLPOINT_PASWORD", "s3cret-password")
	if output := expectExitStatus(t, exitUsage, "STILLPOINT_PASWORD; did you mean STILLPOINT_PASSWORD?", "version"); strings.Contains(output, "s3cret") {
		t.Fatalf("output contains the password: %s", output)
	}
}

func TestCertsAndUserCommandsProduceWhatAServerNeeds(t *testing.T) {
	directory := t.TempDir()
	options := auth.Options{
		CAFile: filepath.Join(directory, "ca.crt"), CertificateFile: filepath.Join(directory, "db1.test.crt"),
		KeyFile: filepath.Join(directory, "db1.test.key"), UsersFile: filepath.Join(directory, "users"),
	}
	expectExitStatus(t, exitSuccess, options.KeyFile, "certs", "--dir", directory, "db1.test,10.0.0.1", "db2.test")
	t.Setenv("STILLPOINT_USERS_FILE", options.UsersFile)
	t.Setenv(passwordVariable, "the operator's password")
	expectExitStatus(t, exitUsage, "--new-password-file", "user", "add", "alice", "--roles", "admin")
	t.Setenv(newPasswordVariable, "s3cret-password")
	expectExitStatus(t, exitUsage, "--roles", "user", "add", "alice", "--roles", "root")
	expectExitStatus(t, exitUsage, "invalid user name", "user", "add", "a:b", "--roles", "read")
	expectExitStatus(t, exitSuccess, "alice", "user", "add", "alice", "--roles", "admin")
	expectExitStatus(t, exitFailure, "last user", "user", "remove", "alice")
	expectExitStatus(t, exitSuccess, "read,snapshot", "user", "add", "bob", "--config", writeConfigFile(t, `roles = ["read", "snapshot"]`))
	expectExitStatus(t, exitSuccess, "bob", "user", "remove", "alice")

	security, err := auth.Open(t.Context(), options, "10.0.0.1:7000")
	if err != nil {
		t.Fatal(err)
	}
	if user, err := security.Users.Authenticate(t.Context(), "bob", "s3cret-password"); !user.HasRole(auth.RoleSnapshot) {
		t.Fatalf("bob lacks the snapshot role: %v", err)
	}
	if _, err := security.Users.Authenticate(t.Context(), "alice", "s3cret-password"); err == nil {
		t.Fatal("removed user alice can authenticate")
	}
}

func TestOnlyServersDropMessagesForASlowReader(t *testing.T) {
	for arguments, expected := range map[string]bool{"server --data-dir data": true, "--log-level debug snapshot serve latest": true, "import server": false} {
		if actual := servesClients(strings.Fields(arguments)); actual != expected {
			t.Errorf("servesClients(%s) = %t, expected %t", arguments, actual, expected)
		}
	}
}
