package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

// newPasswordVariable differs from passwordVariable, so that an operator's own password, set for other
// commands, never becomes that of a new user.
const newPasswordVariable = variablePrefix + "NEW_PASSWORD"

type userSummary struct {
	Name        string   `json:"name"`
	Roles       []string `json:"roles"`
	KeyPrefixes []string `json:"key_prefixes,omitempty"`
}

func init() {
	registerCommand("user", newUserAddCommand)
	registerCommand("user", newUserRemoveCommand)
	registerCommand("user", newUserListCommand)
}

func addUsersFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "users-file", "", "the users `file`")
	_ = command.MarkFlagRequired("users-file")
}

func newUserAddCommand() *cobra.Command {
	var usersFile, passwordFile string
	var roleNames, keyPrefixes []string
	var hasAllKeys bool
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a user, or replace a user's password and roles",
		Long: `Add a user to a users file, or replace that user's password and roles.

The password comes from --new-password-file, from ` + newPasswordVariable + `, or from a prompt.
With --key-prefix, any other key or transaction id gets NOPERM, and no listing shows it.
An existing user keeps its key prefixes, unless --key-prefix or --all-keys is given.
Copy the file to every node; each node reloads it within 2 s.`,
		Example: `  stillpoint user add alice --roles admin --users-file users
  stillpoint user add payments --roles read,write --users-file users --new-password-file payments.password
  stillpoint user add loyalty --roles write --key-prefix loyalty: --key-prefix '{loyalty:' --users-file users`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			roles, err := auth.ParseRoles(roleNames)
			if err != nil || roles == 0 {
				return newUsageError("--roles is %q: expected a list out of read, write, snapshot and admin", roleNames)
			}
			password, err := readNewPassword(command, passwordFile)
			if err != nil {
				return err
			}
			account, err := auth.NewAccount(arguments[0], password, roles)
			if err != nil {
				return usageError{err}
			}
			lock, err := auth.LockAccounts(usersFile)
			if err != nil {
				return err
			}
			defer func() { _ = lock.Close() }()
			accounts, err := auth.ReadAccounts(usersFile)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			account.KeyPrefixes = keyPrefixes
			for _, previous := range accounts {
				if previous.Name == account.Name && keyPrefixes == nil && !hasAllKeys {
					account.KeyPrefixes = previous.KeyPrefixes
				}
				// A new hash of the same password would end the user's open sessions.
				if previous.Name == account.Name && previous.HasPassword(password) {
					account.PasswordHash = previous.PasswordHash
				}
			}
			if err := account.KeyPrefixes.Validate(roles); err != nil {
				return newUsageError("key prefixes %q: %v; change --roles or --key-prefix, or give --all-keys", account.KeyPrefixes, err)
			}
			return saveAccounts(command, usersFile, append(removeAccount(accounts, account.Name), account))
		},
	}
	addUsersFileFlag(command, &usersFile)
	command.Flags().StringSliceVar(&roleNames, "roles", nil, "comma-separated `roles`: read, write, snapshot, admin")
	command.Flags().StringVar(&passwordFile, "new-password-file", "", "`file` with the new password (or set "+newPasswordVariable+")")
	command.Flags().StringArrayVar(&keyPrefixes, "key-prefix", nil, "permit only the keys and transaction ids that start with this `text` (repeatable)")
	command.Flags().BoolVar(&hasAllKeys, "all-keys", false, "remove the key prefixes of an existing user")
	command.MarkFlagsMutuallyExclusive("key-prefix", "all-keys")
	_ = command.MarkFlagRequired("roles")
	return command
}

func newUserRemoveCommand() *cobra.Command {
	var usersFile string
	command := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a user",
		Example: "  stillpoint user remove alice --users-file users",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			lock, err := auth.LockAccounts(usersFile)
			if err != nil {
				return err
			}
			defer func() { _ = lock.Close() }()
			accounts, err := auth.ReadAccounts(usersFile)
			if err != nil {
				return err
			}
			remaining := removeAccount(accounts, arguments[0])
			if len(remaining) == len(accounts) {
				return fmt.Errorf("users file %s has no user %q", usersFile, arguments[0])
			}
			if len(remaining) == 0 {
				return fmt.Errorf("%q is the last user in %s, and nodes refuse an empty file; add another user first", arguments[0], usersFile)
			}
			return saveAccounts(command, usersFile, remaining)
		},
	}
	addUsersFileFlag(command, &usersFile)
	return command
}

func newUserListCommand() *cobra.Command {
	var usersFile string
	command := &cobra.Command{
		Use:     "list",
		Short:   "List users and their roles",
		Example: "  stillpoint user list --users-file users",
		RunE: func(command *cobra.Command, _ []string) error {
			accounts, err := auth.ReadAccounts(usersFile)
			if err != nil {
				return err
			}
			return printAccounts(command, accounts)
		},
	}
	addUsersFileFlag(command, &usersFile)
	return command
}

func removeAccount(accounts []auth.Account, name string) []auth.Account {
	return slices.DeleteFunc(slices.Clone(accounts), func(account auth.Account) bool { return account.Name == name })
}

func saveAccounts(command *cobra.Command, usersFile string, accounts []auth.Account) error {
	if err := auth.WriteAccounts(usersFile, accounts); err != nil {
		return err
	}
	return printAccounts(command, accounts)
}

func printAccounts(command *cobra.Command, accounts []auth.Account) error {
	summaries := []userSummary{}
	for _, account := range accounts {
		summaries = append(summaries, userSummary{account.Name, account.Roles.ListNames(), account.KeyPrefixes})
	}
	return printResult(command, summaries, func(output io.Writer) {
		_, _ = fmt.Fprintln(output, "USER\tROLES\tKEY PREFIXES")
		for _, account := range accounts {
			prefixes := "all keys"
			if account.KeyPrefixes != nil {
				prefixes = strings.Trim(fmt.Sprintf("%q", account.KeyPrefixes), "[]")
			}
			_, _ = fmt.Fprintf(output, "%s\t%s\t%s\n", account.Name, account.Roles, prefixes)
		}
	})
}

func readNewPassword(command *cobra.Command, passwordFile string) (string, error) {
	if password, err := loadPassword(passwordFile, newPasswordVariable); err != nil || password != "" {
		return password, err
	}
	descriptor, isTerminal := getTerminal(command.InOrStdin())
	if !isTerminal {
		return "", newUsageError("give the password with --new-password-file or %s, or run on a terminal", newPasswordVariable)
	}
	var entries []string
	for _, prompt := range []string{"Password: ", "Repeat the password: "} {
		command.PrintErr(prompt)
		entry, err := term.ReadPassword(descriptor)
		command.PrintErrln()
		if err != nil {
			return "", fmt.Errorf("read password: %w", err)
		}
		entries = append(entries, string(entry))
	}
	if err := command.Context().Err(); err != nil {
		return "", err
	}
	if entries[0] != entries[1] {
		return "", errors.New("the passwords differ")
	}
	return entries[0], nil
}
