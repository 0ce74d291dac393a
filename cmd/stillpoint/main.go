// Command stillpoint runs and administers a sharded, replicated key-value store with consistent snapshots.
//
// Each command lives in its own file, and adds itself from an init function:
//
//	func init() { registerCommand("snapshot", newSnapshotListCommand) }
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base/logwriter"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
	// exitClosedPipe is what a shell reports for a process that SIGPIPE ended.
	exitClosedPipe = 128 + int(syscall.SIGPIPE)

	logFlushTimeout = 3 * time.Second
)

// usageError is a mistake on the command line or in the settings. Its exit status is 2.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// groupDescriptions lists the commands that only hold subcommands, by path.
var groupDescriptions = map[string]string{
	"snapshot": "Take, inspect and delete snapshots",
	"shard":    "List and move shards",
	"node":     "Drain, remove and read nodes",
	"user":     "Edit a users file",
	"upgrade":  "Finish a rolling upgrade",
	"key":      "Create the keys that sign and encrypt snapshots",
}

type commandRegistration struct {
	group      string
	newCommand func() *cobra.Command
}

var commandRegistrations []commandRegistration

// registerCommand adds a command below group, which is "" or a key of groupDescriptions. The
// command sets RunE, and Args if it takes arguments. Its context ends at SIGINT or SIGTERM.
func registerCommand(group string, newCommand func() *cobra.Command) {
	commandRegistrations = append(commandRegistrations, commandRegistration{group, newCommand})
}

func main() {
	syscall.Umask(0o077) // Pebble creates its files with mode 0666
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	// A write to a closed pipe must not end a server, or a command that is cancelling its operation.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if !servesClients(os.Args[1:]) {
		os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	stderr := standardError{logwriter.New(os.Stderr)}
	status := runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, stderr)
	stderr.Flush(logFlushTimeout)
	os.Exit(status)
}

// servesClients reports whether the command in arguments must rather drop messages than wait for their reader.
func servesClients(arguments []string) bool {
	command, _, err := newRootCommand().Find(arguments)
	return err == nil && slices.Contains([]string{"server", "serve", "dev"}, command.Name())
}

// standardError is os.Stderr with writes that do not block.
type standardError struct{ *logwriter.Writer }

// Fd lets getTerminal recognize a terminal.
func (standardError) Fd() uintptr { return os.Stderr.Fd() }

// runCommandLine runs one command and returns its exit status.
func runCommandLine(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...))
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	// Cobra reports flag and argument errors like any other, but always before RunE.
	hasStarted := false
	visitCommands(root, func(command *cobra.Command) {
		if command.HasSubCommands() && !command.Runnable() {
			command.Args, command.RunE = cobra.ArbitraryArgs, requireSubcommand
		}
		if command.Args == nil {
			command.Args = cobra.NoArgs
		}
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, positionalArguments []string) error {
				hasStarted = true
				if err := checkFlagValues(command, arguments); err != nil {
					return err
				}
				return run(command, positionalArguments)
			}
		}
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if failure, isPathError := errors.AsType[*os.PathError](err); isPathError && failure.Path == os.Stdout.Name() && errors.Is(failure, syscall.EPIPE) {
		return exitClosedPipe
	}
	_, _ = fmt.Fprintln(stderr, "stillpoint:", err)
	if _, isUsageError := errors.AsType[usageError](err); isUsageError || !hasStarted {
		_, _ = fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "stillpoint",
		Short: "A sharded, replicated key-value store with consistent snapshots",
		Long: `Stillpoint is a sharded, replicated key-value store with consistent snapshots.

Every flag can also come from the environment (--data-dir is STILLPOINT_DATA_DIR)
or from the TOML file named by --config.`,
		Example: `  stillpoint demo
  stillpoint dev --nodes 3 --shards 16 --dir ./cluster`,
		Version:       getBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := applySettings(command, os.Environ()); err != nil {
				return err
			}
			return configureLogging(command)
		},
	}
	root.SetFlagErrorFunc(suggestFlag)
	flags := root.PersistentFlags()
	flags.String("config", "", "TOML `file` with values for flags")
	flags.Bool("json", false, "print one JSON document on stdout")
	flags.String("log-level", "info", "lowest `level` that is logged: debug, info, warn or error")
	flags.String("log-format", "text", "`format` of the log on stderr: text or json")

	groups := map[string]*cobra.Command{"": root}
	for name, description := range groupDescriptions {
		groups[name] = &cobra.Command{Use: name, Short: description}
	}
	for _, registration := range commandRegistrations {
		groups[registration.group].AddCommand(registration.newCommand())
	}
	for name := range groupDescriptions {
		if groups[name].HasSubCommands() {
			root.AddCommand(groups[name])
		}
	}
	visitCommands(root, extendDurationFlags)
	return root
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

func requireSubcommand(command *cobra.Command, arguments []string) error {
	var names []string
	for _, subcommand := range command.Commands() {
		if subcommand.IsAvailableCommand() {
			names = append(names, subcommand.Name())
		}
	}
	if len(arguments) == 0 {
		return newUsageError("missing command: expected one of %s", strings.Join(names, ", "))
	}
	return newUsageError("unknown command %q%s", arguments[0], formatSuggestion(arguments[0], names))
}
