package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	referencePath   = "../../docs/cli.md"
	referenceMarker = "<!-- Generated from the help texts by: go test ./cmd/stillpoint -run TestReference -update -->\n"
)

var isUpdating = flag.Bool("update", false, "rewrite the generated part of docs/cli.md")

// connectionFlags are documented once, above the generated part.
var connectionFlags = []string{"admin", "tls-ca", "user", "password-file"}

func listRunnableCommands() (commands []*cobra.Command) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		if command.Runnable() && !command.Hidden {
			commands = append(commands, command)
		}
	})
	return commands
}

func formatCommandReference(command *cobra.Command) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n### %s\n\n`%s`\n\n", strings.TrimPrefix(command.CommandPath(), "stillpoint "), strings.TrimSuffix(command.UseLine(), " [flags]"))
	description := command.Long
	if description == "" {
		description = command.Short + "."
	}
	fmt.Fprintf(&text, "%s\n", strings.TrimSpace(description))
	flags := command.LocalNonPersistentFlags()
	hasConnectionFlags := flags.Lookup("admin") != nil
	if hasConnectionFlags {
		text.WriteString("Takes the [connection flags](#connection-flags).\n")
	}
	header := "\n| Flag | Default | Meaning |\n|---|---|---|\n"
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden || (hasConnectionFlags && slices.Contains(connectionFlags, flag.Name)) {
			return
		}
		valueName, usage := pflag.UnquoteUsage(flag)
		defaultValue := "`" + flag.DefValue + "`"
		if slices.Contains([]string{"", "false", "0", "0s", "[]"}, flag.DefValue) {
			defaultValue = ""
		}
		fmt.Fprintf(&text, "%s| `%s` | %s | %s |\n", header, strings.TrimSpace("--"+flag.Name+" "+strings.ToUpper(valueName)),
			defaultValue, strings.ReplaceAll(usage, "|", `\|`))
		header = ""
	})
	fmt.Fprintf(&text, "\n```sh\n%s\n```\n", regexp.MustCompile(`(?m)^  `).ReplaceAllString(command.Example, ""))
	return text.String()
}

func TestReferenceMatchesTheHelpTexts(t *testing.T) {
	page, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	introduction, _, _ := strings.Cut(string(page), referenceMarker)
	expected := introduction + referenceMarker
	for _, command := range listRunnableCommands() {
		expected += formatCommandReference(command)
	}
	if *isUpdating {
		if err := os.WriteFile(referencePath, []byte(expected), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if string(page) != expected {
		t.Fatal("docs/cli.md is out of date; run: go test ./cmd/stillpoint -run TestReference -update")
	}
}

func TestEveryCommandHasExamplesThatUseExistingFlags(t *testing.T) {
	for _, command := range listRunnableCommands() {
		if !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%q has no example", command.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", " ")) {
			_, arguments, isInvocation := strings.Cut(line, command.CommandPath()+" ")
			arguments, _, _ = strings.Cut(arguments, "|")
			for _, match := range regexp.MustCompile(` --([a-z0-9-]+)`).FindAllStringSubmatch(" "+arguments, -1) {
				if isInvocation && command.Flag(match[1]) == nil {
					t.Errorf("an example of %q uses the unknown flag --%s", command.CommandPath(), match[1])
				}
			}
		}
	}
}
