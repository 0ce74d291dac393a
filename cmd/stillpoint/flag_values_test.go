package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryFlagRefusesAnEmptyValue(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		command.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
			if acceptsEmptyValue(flag) {
				return
			}
			if err := checkFlagValues(command, []string{"--" + flag.Name + "="}); err == nil || !strings.Contains(err.Error(), flag.Name) {
				t.Errorf("%s --%s=: error = %v, expected it to name the flag", command.CommandPath(), flag.Name, err)
			}
		})
	})
	expectExitStatus(t, exitUsage, "--repository has an empty value", "restore", "latest", "--repository", "")
}

func TestProtectiveFlagIsNeverEmpty(t *testing.T) {
	list := []string{"snapshot", "list", "--repository", t.TempDir()}
	for _, arguments := range [][]string{
		{"--public-key", ""}, {"--public-key", "signing.pub,"},
		{"--config", writeConfigFile(t, `public-key = ""`)}, {"--config", writeConfigFile(t, `public-key = []`)},
	} {
		expectExitStatus(t, exitUsage, "--public-key has an empty value", append(arguments, list...)...)
	}
	t.Setenv("STILLPOINT_PUBLIC_KEY", "")
	expectExitStatus(t, exitUsage, "STILLPOINT_PUBLIC_KEY", list...)
	t.Setenv("STILLPOINT_PUBLIC_KEY", "signing.pub")
	t.Setenv("STILLPOINT_EXPECT", "")
	expectExitStatus(t, exitUsage, "STILLPOINT_EXPECT", "snapshot", "sum", "latest")
	t.Setenv("STILLPOINT_LOG_LEVEL", "")
	expectExitStatus(t, exitSuccess, "stillpoint", "version")
}

func TestRepeatedFlagDropsNoValue(t *testing.T) {
	expectExitStatus(t, exitUsage, "--repository is given more than once", "snapshot", "list", "--repository", t.TempDir(), "--repository", t.TempDir())
	expectExitStatus(t, exitSuccess, "go_version", "version", "--json", "--json")
}

func TestDurationFlagsAcceptDays(t *testing.T) {
	command, _, _ := newRootCommand().Find([]string{"server"})
	for text, expected := range map[string]time.Duration{"1d12h": 36 * time.Hour, "1.5s": 1500 * time.Millisecond} {
		err := command.Flags().Set("transaction-retention", text)
		if actual, _ := command.Flags().GetDuration("transaction-retention"); actual != expected {
			t.Errorf("%s = %v, %v, expected %v", text, actual, err, expected)
		}
	}
}

func TestEmptyKeyPrefixVariableGrantsNoKeys(t *testing.T) {
	t.Setenv(newPasswordVariable, "test-password")
	add := []string{"user", "add", "loyalty", "--roles", "write", "--users-file", filepath.Join(t.TempDir(), "users")}
	expectExitStatus(t, exitSuccess, "", append(add, "--key-prefix", "a,")...)
	t.Setenv("STILLPOINT_KEY_PREFIX", "")
	expectExitStatus(t, exitUsage, "STILLPOINT_KEY_PREFIX", add...)
}
