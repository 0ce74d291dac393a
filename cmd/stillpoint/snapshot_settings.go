package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

func init() { registerCommand("snapshot", newSnapshotSettingsCommand) }

func newSnapshotSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the repository, encryption, signing, timeouts, checkpoints and the scrub",
		Long: `Show or change the snapshot settings, which are stored in the system group and apply at once.
A setting that is not given keeps its value. Encryption and signing cannot be turned off again.

--repository first tests the location from every node. If it holds this cluster's latest state, the
cluster continues there. Otherwise it starts a new series with a full copy, and leaves the old one as it is.`,
		Example: `  stillpoint snapshot settings --admin 127.0.0.1:7002
  stillpoint snapshot settings --admin 127.0.0.1:7002 --recipient encryption.pub`,
	}
	flags := addAdminFlags(command)
	holdTimeout := command.Flags().Duration("hold-timeout", 0, "time for which a member may hold writes, from 5ms to 90ms; up to doubled under load")
	exportTimeout := command.Flags().Duration("export-timeout", 0, "time after which an unfinished export fails")
	maxFlatFanOut := command.Flags().Int("max-flat-fan-out", 0, "largest number of members that the coordinator addresses without relays")
	checkpointWindow := command.Flags().Duration("checkpoint-window", 0, "time for which nodes keep the local checkpoints that make a restore fast; 0 keeps none")
	scrubInterval := command.Flags().Duration("scrub-interval", 0, "time between passes of the scrub; 0 turns it off")
	scrubRate := command.Flags().Int64("scrub-bytes-per-second", 0, "read rate of the scrub on each node")
	recipients := command.Flags().StringSlice("recipient", nil, "encrypt for these age public `keys`, or files of them, in place of the current ones")
	publicKeyFiles := command.Flags().StringSlice("allowed-signer", nil, "`files` with the Ed25519 public keys of which the coordinator must sign with one")
	location := command.Flags().String("repository", "", "store further snapshots and recovery points at this `location`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		recipientKeys, signingKeys, err := readSnapshotKeys(*recipients, *publicKeyFiles)
		if err != nil {
			return usageError{err}
		}
		newLocation := getIfChanged(command, "repository", *location)
		if newLocation != nil {
			*newLocation, err = repository.NormalizeLocation(*newLocation)
			if err != nil {
				return usageError{err}
			}
		}
		settings, err := changeSnapshotSettings(command, flags, snapshot.SettingsChange{
			Repository:          newLocation,
			HoldTimeout:         getIfChanged(command, "hold-timeout", catalog.Duration(*holdTimeout)),
			ExportTimeout:       getIfChanged(command, "export-timeout", catalog.Duration(*exportTimeout)),
			MaxFlatFanOut:       getIfChanged(command, "max-flat-fan-out", *maxFlatFanOut),
			CheckpointWindow:    getIfChanged(command, "checkpoint-window", catalog.Duration(*checkpointWindow)),
			ScrubInterval:       getIfChanged(command, "scrub-interval", catalog.Duration(*scrubInterval)),
			ScrubBytesPerSecond: getIfChanged(command, "scrub-bytes-per-second", *scrubRate),
			Recipients:          getIfChanged(command, "recipient", recipientKeys),
			SigningKeys:         getIfChanged(command, "allowed-signer", signingKeys),
		})
		if err != nil {
			return err
		}
		return printResult(command, settings, func(output io.Writer) { printSnapshotSettings(output, &settings) })
	}
	return command
}

func readSnapshotKeys(recipients, publicKeyFiles []string) (recipientKeys, signingKeys []string, err error) {
	recipientKeys, signingKeys = []string{}, []string{}
	if len(recipients) > 0 {
		if recipientKeys, err = repository.ReadRecipients(recipients); err != nil {
			return nil, nil, err
		}
	}
	options, err := repository.KeyFiles{PublicKeyFiles: publicKeyFiles}.Load()
	for _, key := range options.PublicKeys {
		signingKeys = append(signingKeys, snapshot.FormatSigningKey(key))
	}
	return recipientKeys, signingKeys, err
}

// getIfChanged returns a pointer to value if the named flag is on the command line, and otherwise nil.
// The environment and the config file serve other commands too, so they must not change a stored setting.
func getIfChanged[Value any](command *cobra.Command, name string, value Value) *Value {
	if _, isDefault := command.Flags().Lookup(name).Annotations[defaultAnnotation]; isDefault {
		command.PrintErrf("stillpoint: warning: ignoring --%s from the environment or the config file; only the command line changes a setting\n", name)
	} else if command.Flags().Changed(name) {
		return &value
	}
	return nil
}

// changeSnapshotSettings only reads the settings if change is empty, which needs no admin role.
func changeSnapshotSettings(command *cobra.Command, flags *adminFlags, change snapshot.SettingsChange) (catalog.Settings, error) {
	if change == (snapshot.SettingsChange{}) {
		return callAdminRoute(command, flags, snapshot.GetSettingsRoute, admin.Empty{})
	}
	return callAdminRoute(command, flags, snapshot.UpdateSettingsRoute, change)
}

func printSnapshotSettings(output io.Writer, settings *catalog.Settings) {
	formatKeys := func(keys []string) string {
		if len(keys) == 0 {
			return "none"
		}
		return strings.Join(keys, ", ")
	}
	_, _ = fmt.Fprintf(output, "interval\t%v\nretention\t%s\nhold timeout\t%v\nexport timeout\t%v\nmax flat fan-out\t%d\n",
		settings.Interval, describeRetention(settings.Retention), settings.HoldTimeout, settings.ExportTimeout, settings.MaxFlatFanOut)
	_, _ = fmt.Fprintf(output, "checkpoint window\t%v\nscrub interval\t%v\nscrub rate\t%s/s\nrecipients\t%s\nallowed signers\t%s\n",
		settings.CheckpointWindow, settings.ScrubInterval, formatBytes(settings.ScrubBytesPerSecond), formatKeys(settings.Recipients), formatKeys(settings.SigningKeys))
}
