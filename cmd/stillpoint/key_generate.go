package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

type generatedKey struct {
	Purpose       string `json:"purpose"`
	SecretKeyFile string `json:"secret_key_file"`
	PublicKeyFile string `json:"public_key_file"`
}

var keyGenerators = map[string]func() (repository.KeyPair, error){
	"signing":    repository.GenerateSigningKey,
	"encryption": repository.GenerateEncryptionKey,
}

func init() { registerCommand("key", newKeyGenerateCommand) }

func newKeyGenerateCommand() *cobra.Command {
	purposes := []string{"signing", "encryption"}
	command := &cobra.Command{
		Use:   "generate [signing] [encryption]",
		Short: "Create the key pairs that sign and encrypt snapshots",
		Long: `Create an Ed25519 signing key, an age encryption key, or by default both. No file is overwritten.

  signing.key      for each node: server --signing-key-file
  signing.pub      for auditors: snapshot verify --public-key
  encryption.pub   for the cluster: init --recipient
  encryption.key   for whoever reads or restores: --identity-file

Keep a copy of encryption.key outside the cluster. Without it, no snapshot can be restored.`,
		Example: `  stillpoint key generate --dir keys
  stillpoint key generate encryption --dir keys-2027`,
		ValidArgs: purposes,
		Args:      cobra.OnlyValidArgs,
	}
	directory := command.Flags().String("dir", "keys", "output `directory`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			arguments = purposes
		}
		return runKeyGenerate(command, *directory, arguments)
	}
	return command
}

func runKeyGenerate(command *cobra.Command, directory string, purposes []string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	var generated []generatedKey
	for _, purpose := range purposes {
		files := generatedKey{purpose, filepath.Join(directory, purpose+".key"), filepath.Join(directory, purpose+".pub")}
		for _, path := range []string{files.SecretKeyFile, files.PublicKeyFile} {
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists; choose another --dir", path)
			}
		}
		generated = append(generated, files)
	}
	for _, files := range generated {
		if err := writeKeyPair(command.Context(), directory, files.Purpose); err != nil {
			return err
		}
	}
	return printResult(command, generated, func(output io.Writer) {
		for _, files := range generated {
			_, _ = fmt.Fprintf(output, "%s:\tsecret key %s\tpublic key %s\n", files.Purpose, files.SecretKeyFile, files.PublicKeyFile)
		}
	})
}

// writeKeyPair stores a new key pair with the directory driver, which syncs and never overwrites.
func writeKeyPair(ctx context.Context, directory, purpose string) error {
	pair, err := keyGenerators[purpose]()
	if err != nil {
		return err
	}
	store, err := driver.Open(ctx, directory)
	if err != nil {
		return err
	}
	err = driver.WriteObject(ctx, store, purpose+".key", pair.Secret)
	if err == nil {
		err = driver.WriteObject(ctx, store, purpose+".pub", pair.Public)
	}
	return errors.Join(err, store.Close())
}
