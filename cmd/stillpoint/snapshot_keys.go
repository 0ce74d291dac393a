package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

// addNodeKeyFlags adds the flags for the snapshot keys of a server. Pass files to loadNodeKeys.
func addNodeKeyFlags(command *cobra.Command, files *repository.KeyFiles) {
	flags := command.Flags()
	flags.StringVar(&files.SigningKeyFile, "signing-key-file", "", "`file` with the Ed25519 key that signs snapshots; give it to every node")
	flags.StringSliceVar(&files.IdentityFiles, "identity-file", nil, "`file` with age secret keys, needed only to restore or recover shards from encrypted cuts (repeatable)")
	flags.StringSliceVar(&files.PublicKeyFiles, "public-key", nil, "read and restore only snapshots signed by this node's key or a key in this `file` (repeatable)")
}

func loadNodeKeys(files repository.KeyFiles) (repository.Options, error) {
	if len(files.PublicKeyFiles) > 0 && files.SigningKeyFile == "" {
		return repository.Options{}, newUsageError("--public-key needs --signing-key-file, or the node would refuse its own snapshots")
	}
	options, err := files.Load()
	options.IdentityFiles = files.IdentityFiles
	if len(options.PublicKeys) > 0 {
		options.PublicKeys = append(options.PublicKeys, options.GetSigningPublicKey())
	}
	return options, err
}

// setFirstRecipients turns encryption on. It keeps existing recipients, so that repeating init
// does not undo a key rotation.
func setFirstRecipients(ctx context.Context, client *admin.Client, recipients []string) error {
	if len(recipients) == 0 {
		return nil
	}
	settings, err := snapshot.GetSettingsRoute.Call(ctx, client, admin.Empty{})
	if err == nil && len(settings.Recipients) == 0 {
		_, err = snapshot.UpdateSettingsRoute.Call(ctx, client, snapshot.SettingsChange{Recipients: &recipients})
	}
	return err
}
