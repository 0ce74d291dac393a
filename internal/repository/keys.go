package repository

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"

	"filippo.io/age"
)

// KeyFiles names the files from which Load builds Options. Every field is optional.
type KeyFiles struct {
	// IdentityFiles hold age secret keys, one per line.
	IdentityFiles []string
	// SigningKeyFile holds an Ed25519 private key in PKCS #8 PEM form.
	SigningKeyFile string
	// PublicKeyFiles hold Ed25519 public keys in PKIX PEM form.
	PublicKeyFiles []string
}

// Load reads the files. Its errors never quote their contents.
func (f KeyFiles) Load() (Options, error) {
	var options Options
	for _, path := range f.IdentityFiles {
		text, err := readKeyFile(path)
		if err != nil {
			return Options{}, err
		}
		identities, err := age.ParseIdentities(strings.NewReader(text))
		if err != nil {
			return Options{}, fmt.Errorf("identity file %s is not a list of age secret keys (AGE-SECRET-KEY-1...)", path)
		}
		options.Identities = append(options.Identities, identities...)
	}
	if f.SigningKeyFile != "" {
		keys, err := readPEMKeys[ed25519.PrivateKey](f.SigningKeyFile, "private", x509.ParsePKCS8PrivateKey)
		if err != nil {
			return Options{}, err
		}
		if len(keys) > 1 {
			return Options{}, fmt.Errorf("signing key file %s has %d keys, expected 1", f.SigningKeyFile, len(keys))
		}
		options.SigningKey = keys[0]
	}
	for _, path := range f.PublicKeyFiles {
		keys, err := readPEMKeys[ed25519.PublicKey](path, "public", x509.ParsePKIXPublicKey)
		if err != nil {
			return Options{}, err
		}
		options.PublicKeys = append(options.PublicKeys, keys...)
	}
	return options, nil
}

// reloadIdentities returns the current contents of IdentityFiles. It returns Identities while one of them
// is unusable, or is a pipe, which can be read only once.
func (o Options) reloadIdentities() []age.Identity {
	for _, path := range o.IdentityFiles {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return o.Identities
		}
	}
	if loaded, err := (KeyFiles{IdentityFiles: o.IdentityFiles}).Load(); err == nil && len(loaded.Identities) > 0 {
		return loaded.Identities
	}
	return o.Identities
}

// ListRecipients returns the public keys of the identities that a newly opened client would have.
func (o Options) ListRecipients() (recipients []string) {
	for _, identity := range o.reloadIdentities() {
		// Packs are encrypted only for this kind of key.
		if identity, isX25519 := identity.(*age.X25519Identity); isX25519 {
			recipients = append(recipients, identity.Recipient().String())
		}
	}
	return recipients
}

// readKeyFile returns the text of a file without a byte-order mark and without spaces around lines.
func readKeyFile(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		if strings.Contains(path, "AGE-SECRET-KEY-") || strings.Contains(path, "PRIVATE KEY") {
			return "", errors.New("a secret key was given where the path of a key file is expected")
		}
		return "", fmt.Errorf("read key file: %w", err)
	}
	var text strings.Builder
	for line := range bytes.Lines(bytes.TrimPrefix(data, []byte("\ufeff"))) {
		text.Write(bytes.TrimSpace(line))
		text.WriteByte('\n')
	}
	return text.String(), nil
}

// readPEMKeys returns the keys in the PEM file at path, of which there must be at least one.
func readPEMKeys[Key ed25519.PrivateKey | ed25519.PublicKey](path, kind string, parse func([]byte) (any, error)) ([]Key, error) {
	text, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	var keys []Key
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := parse(block.Bytes)
		key, isEd25519 := parsed.(Key)
		if !isEd25519 {
			return nil, fmt.Errorf("key %d in %s is not an Ed25519 %s key", len(keys)+1, path, kind)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no Ed25519 %s key in PEM form", path, kind)
	}
	return keys, nil
}

// ReadRecipients returns the age public keys in arguments. Each argument is a public key, or the
// path of a file with one public key per line.
func ReadRecipients(arguments []string) ([]string, error) {
	var recipients []string
	for _, argument := range arguments {
		if strings.HasPrefix(argument, "age1") && !strings.ContainsAny(argument, "./") {
			recipients = append(recipients, argument)
			continue
		}
		text, err := readKeyFile(argument)
		if err != nil {
			return nil, err
		}
		previousCount := len(recipients)
		for line := range strings.SplitSeq(text, "\n") {
			if line != "" && !strings.HasPrefix(line, "#") {
				recipients = append(recipients, line)
			}
		}
		if len(recipients) == previousCount {
			return nil, fmt.Errorf("recipient file %s has no key", argument)
		}
	}
	return recipients, ValidateRecipients(recipients)
}

// KeyPair is the file contents of a new key pair.
type KeyPair struct{ Secret, Public []byte }

// GenerateSigningKey returns a new Ed25519 key pair in the PEM forms that OpenSSL uses.
func GenerateSigningKey() (KeyPair, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return KeyPair{}, err
	}
	secret, secretErr := x509.MarshalPKCS8PrivateKey(privateKey)
	public, publicErr := x509.MarshalPKIXPublicKey(publicKey)
	return KeyPair{
		Secret: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}),
		Public: pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public}),
	}, errors.Join(secretErr, publicErr)
}

// GenerateEncryptionKey returns a new X25519 key pair in the forms that the age program uses.
func GenerateEncryptionKey() (KeyPair, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Secret: fmt.Appendf(nil, "# public key: %s\n%s\n", identity.Recipient(), identity),
		Public: fmt.Appendf(nil, "%s\n", identity.Recipient()),
	}, nil
}
