package main

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/agnivade/levenshtein"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

const variablePrefix = "STILLPOINT_"

// defaultAnnotation marks a flag whose value is from the environment or the config file.
const defaultAnnotation = "stillpoint_default"

// secretVariables lists the environment variables that correspond to no flag.
var secretVariables = []string{passwordVariable, newPasswordVariable}

// applySettings gives each flag that is not on the command line its value from the environment,
// or else from the config file. One file or environment can serve several commands, so a setting
// is unknown only if no command has it.
func applySettings(command *cobra.Command, environment []string) error {
	flagNames := listFlagNames(command.Root())
	if err := applyEnvironment(command, environment, flagNames); err != nil {
		return err
	}
	path, _ := command.Flags().GetString("config")
	if path == "" {
		return nil
	}
	text, err := auth.ReadTextFile(path)
	if err == nil {
		err = applyConfig(command, text, flagNames)
	}
	if err != nil {
		return fmt.Errorf("config file %s: %w", path, err)
	}
	return nil
}

func listFlagNames(root *cobra.Command) []string {
	var names []string
	visitCommands(root, func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Name != "help" && flag.Name != "version" {
				names = append(names, flag.Name)
			}
		})
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func applyEnvironment(command *cobra.Command, environment, flagNames []string) error {
	variables := slices.Clone(secretVariables)
	flagsByVariable := map[string]string{}
	for _, name := range flagNames {
		variable := variablePrefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		variables = append(variables, variable)
		flagsByVariable[variable] = name
	}
	for _, entry := range environment {
		variable, value, _ := strings.Cut(entry, "=")
		if !strings.HasPrefix(variable, variablePrefix) || strings.HasPrefix(variable, variablePrefix+"TEST_") {
			continue
		}
		if !slices.Contains(variables, variable) {
			// Kubernetes derives variables such as STILLPOINT_SERVICE_HOST from a service's name, so
			// only a near miss is an error.
			if suggestion := formatSuggestion(variable, variables); suggestion != "" {
				return fmt.Errorf("unknown environment variable %s%s", variable, suggestion)
			}
			command.PrintErrf("stillpoint: warning: ignoring unknown environment variable %s\n", variable)
		} else if value != "" || protectionsByFlag[flagsByVariable[variable]] != "" {
			if err := setDefault(command, flagsByVariable[variable], value); err != nil {
				return fmt.Errorf("environment variable %s: %w", variable, err)
			}
		}
	}
	return nil
}

func applyConfig(command *cobra.Command, text string, flagNames []string) error {
	var settings map[string]settingValues
	if _, err := toml.Decode(text, &settings); err != nil {
		if parseErr, isParseErr := errors.AsType[toml.ParseError](err); isParseErr {
			return fmt.Errorf(`line %d: %s (each line is TOML, such as data-dir = "/var/lib/stillpoint")`, parseErr.Position.Line, parseErr.Message)
		}
		return err
	}
	keysByName := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		name := strings.ToLower(strings.ReplaceAll(key, "_", "-"))
		if !slices.Contains(flagNames, name) || name == "config" {
			return fmt.Errorf("unknown setting %q%s", key, formatSuggestion(name, flagNames))
		}
		if otherKey, isDuplicate := keysByName[name]; isDuplicate {
			return fmt.Errorf("settings %q and %q both set --%s", otherKey, key, name)
		}
		keysByName[name] = key
		if err := setDefault(command, name, settings[key]...); err != nil {
			return fmt.Errorf("setting %q: %w", key, err)
		}
	}
	return nil
}

// settingValues is a TOML scalar or array in the syntax of flag values.
type settingValues []string

// UnmarshalTOML implements toml.Unmarshaler.
func (v *settingValues) UnmarshalTOML(value any) error {
	switch value := value.(type) {
	case string, int64, float64, bool:
		*v = append(*v, fmt.Sprint(value))
	case []any:
		for _, element := range value {
			if err := v.UnmarshalTOML(element); err != nil {
				return err
			}
		}
	default:
		return errors.New("expected a string, number, boolean or array; the file has no [sections]")
	}
	return nil
}

// setDefault sets the named flag, if the command has it and it has no value yet.
func setDefault(command *cobra.Command, name string, values ...string) error {
	flag := command.Flags().Lookup(name)
	if flag == nil || flag.Changed {
		return nil
	}
	if err := checkProtectiveValue(name, strings.Join(values, ",")); err != nil {
		return err
	}
	if _, isList := flag.Value.(pflag.SliceValue); !isList && len(values) != 1 {
		return fmt.Errorf("found %d values, expected one", len(values))
	}
	for _, value := range values {
		if err := command.Flags().Set(name, value); err != nil {
			return err
		}
	}
	return command.Flags().SetAnnotation(name, defaultAnnotation, nil)
}

// formatSuggestion returns "; did you mean X?" for the candidate within two edits of text, or "".
func formatSuggestion(text string, candidates []string) string {
	suggestion, lowestDistance := "", 3
	for _, candidate := range candidates {
		if distance := levenshtein.ComputeDistance(text, candidate); distance < lowestDistance && distance > 0 {
			suggestion, lowestDistance = fmt.Sprintf("; did you mean %s?", candidate), distance
		}
	}
	return suggestion
}

func suggestFlag(command *cobra.Command, err error) error {
	unknown, isUnknown := errors.AsType[*pflag.NotExistError](err)
	if !isUnknown {
		return err
	}
	var names []string
	command.Flags().VisitAll(func(flag *pflag.Flag) { names = append(names, "--"+flag.Name) })
	return fmt.Errorf("%w%s", err, formatSuggestion("--"+unknown.GetSpecifiedName(), names))
}

// configureLogging sets slog's default logger from --log-level and --log-format.
func configureLogging(command *cobra.Command) error {
	levelName, _ := command.Flags().GetString("log-level")
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("invalid --log-level %q: expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format, _ := command.Flags().GetString("log-format"); strings.ToLower(format) {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)))
	default:
		return fmt.Errorf("invalid --log-format %q: expected text or json", format)
	}
	return nil
}
