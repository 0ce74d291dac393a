package main

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lirawell/stillpoint/internal/base"
)

// protectionsByFlag lists the flags that turn a protection on. None is empty by intention: not in
// the environment, in a config file or as an element of a list either.
var protectionsByFlag = map[string]string{
	"recipient": "encryption", "signing-key-file": "signing", "allowed-signer": "signing", "public-key": "the signature check",
	"cluster": "the cluster check", "source-cluster": "the cluster check",
	"tls-ca": "TLS", "tls-cert": "TLS", "tls-key": "TLS", "users-file": "authentication",
	"expect": "the check of the sum", "key-prefix": "the restriction to key prefixes",
}

// acceptsEmptyValue reports whether the empty string is a value of flag like any other.
func acceptsEmptyValue(flag *pflag.Flag) bool {
	return flag.Name == "prefix" || flag.Name == "prefix-base64"
}

func isBlank(value string) bool { return strings.TrimSpace(value) == "" }

// checkProtectiveValue refuses what an unset shell variable makes of a protective flag.
func checkProtectiveValue(name, value string) error {
	isEmpty := slices.ContainsFunc(strings.Split(value, ","), isBlank)
	if name == "key-prefix" { // A prefix is literal text.
		isEmpty = value == ""
	}
	if protection := protectionsByFlag[name]; protection != "" && isEmpty {
		return fmt.Errorf("--%s has an empty value, perhaps from an unset variable; %s cannot be turned off that way", name, protection)
	}
	return nil
}

// checkFlagValues refuses the values in arguments that command would ignore: an empty one, and one
// that a repetition of its flag replaces.
func checkFlagValues(command *cobra.Command, arguments []string) (err error) {
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(command.Flags())
	previousValues := map[string]string{}
	checkValue := func(flag *pflag.Flag, value string) error {
		protectionErr := checkProtectiveValue(flag.Name, value)
		previous, isRepeated := previousValues[flag.Name]
		previousValues[flag.Name] = value
		_, isList := flag.Value.(pflag.SliceValue)
		switch {
		case protectionErr != nil && command.Name() == "settings":
			return protectionErr // the exit status of any refused change of the settings
		case protectionErr != nil:
			return usageError{protectionErr}
		case value == "" && !acceptsEmptyValue(flag):
			return newUsageError("--%s has an empty value, perhaps from an unset variable; omit the flag to use its default", flag.Name)
		case isList || !isRepeated || previous == value:
		case command.Name() == "server":
			// Supervisors append overrides to a server's command, and a refusal would be an outage.
			slog.Warn("a repeated flag replaces its earlier value", "flag", flag.Name, "value", value, "earlier_value", previous)
		default:
			return newUsageError("--%s is given more than once with different values, expected one", flag.Name)
		}
		return nil
	}
	// Cobra has already parsed the same arguments, so only checkValue can fail.
	_ = flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		if err == nil {
			err = checkValue(flag, value)
		}
		return nil
	})
	return err
}

// durationValue makes a duration flag accept days.
type durationValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v durationValue) Set(text string) error {
	duration, err := base.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(duration.String())
}

func extendDurationFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = durationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // the only zero that the help omits for a type that pflag does not know
		}
	})
}
