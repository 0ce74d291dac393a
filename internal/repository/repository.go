// Package repository reads and writes snapshots in the format of docs/snapshot-format.md.
//
// A snapshot is a manifest, which names a shard table by its hash. That table, with the earlier ones
// that it names, gives each shard a chain of pieces, and names the root of each piece by its hash. A
// root names the blocks of its piece by their hashes. Objects are immutable, and the manifest is
// written last.
//
// Record keys and values are opaque here; package contents interprets them.
package repository

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

var (
	// ErrNotFound means that the repository is reachable and does not have the snapshot or object.
	ErrNotFound = driver.ErrNotFound
	// ErrEmpty means that the repository has no objects at all. An unmounted file system looks the
	// same, so it does not count as damage.
	ErrEmpty = errors.New("repository is empty or not mounted")
	// ErrFailed means that the snapshot has been marked FAILED.
	ErrFailed = errors.New("snapshot is FAILED")
	// ErrWrongKey means that no configured identity decrypts a pack.
	ErrWrongKey = errors.New("wrong or missing decryption key")
	// ErrBadSignature means that a record is not signed by any of Options.PublicKeys.
	ErrBadSignature = errors.New("signature check failed")

	errDeleted = fmt.Errorf("snapshot was deleted: %w", ErrNotFound)
)

// requestParallelism is the number of concurrent requests for small objects.
const requestParallelism = 32

// IsDamage reports whether err proves that stored data is lost or corrupt. Any other error, such as
// an unreachable repository or a wrong key, says nothing about the data.
func IsDamage(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, base.ErrCorrupt)
}

// Options holds the keys of a repository client. The zero value has none.
type Options struct {
	// Identities decrypt packs.
	Identities []age.Identity
	// SigningKey, if set, signs manifests and the records of deletions and failures.
	SigningKey ed25519.PrivateKey
	// PublicKeys, if not empty, makes reading a record fail unless one of these keys signed it.
	PublicKeys []ed25519.PublicKey
}

// GetSigningPublicKey returns the public half of SigningKey, or nil.
func (o Options) GetSigningPublicKey() ed25519.PublicKey {
	if o.SigningKey == nil {
		return nil
	}
	return o.SigningKey.Public().(ed25519.PublicKey)
}

// Repository is a client of one repository. It is safe for concurrent use.
type Repository struct {
	driver  driver.Driver
	options Options
	roots   *rootCache
}

// Open returns a client of the repository at location, which is a directory path, a file:// URL or
// an s3:// URL. It does not contact the repository.
func Open(ctx context.Context, location string, options Options) (*Repository, error) {
	store, err := driver.Open(ctx, location)
	if err != nil {
		return nil, err
	}
	return New(store, options), nil
}

// New returns a client of the repository in store.
func New(store driver.Driver, options Options) *Repository {
	return &Repository{driver: store, options: options}
}

// WithCache returns a client for a reader of many consecutive snapshots, which share most pieces.
// It keeps up to capacityBytes of what it reads, and is closed with r.
func (r *Repository) WithCache(capacityBytes int64) *Repository {
	return New(driver.WithCache(r.driver, capacityBytes), r.options)
}

// NormalizeLocation validates location and returns either an absolute path or an s3:// URL.
func NormalizeLocation(location string) (string, error) { return driver.Normalize(location) }

// JoinLocation returns the location of the subdirectory name of a normalized location.
func JoinLocation(location, name string) string {
	if parsed, err := url.Parse(location); err == nil && parsed.Scheme == "s3" {
		return parsed.JoinPath(name).String()
	}
	return filepath.Join(location, name)
}

// Close releases the connections of the client.
func (r *Repository) Close() error { return r.driver.Close() }

// readExactly fills buffer from offset in the object name. A shorter object is corrupt.
func (r *Repository) readExactly(ctx context.Context, name string, buffer []byte, offset int64) error {
	count, err := r.driver.ReadAt(ctx, name, buffer, offset)
	if err != nil {
		return r.confirmNotFound(ctx, err)
	}
	if count < len(buffer) {
		return fmt.Errorf("%s is truncated: it has less than %d bytes: %w", name, offset+int64(len(buffer)), base.ErrCorrupt)
	}
	return nil
}

// confirmNotFound returns err, except that ErrNotFound becomes ErrEmpty if no object exists at all.
func (r *Repository) confirmNotFound(ctx context.Context, err error) error {
	if !errors.Is(err, ErrNotFound) {
		return err
	}
	if listErr := r.driver.List(ctx, "", func(string, int64) error { return err }); listErr != nil {
		return listErr
	}
	return ErrEmpty
}

// hasObject reports whether the object name exists.
func (r *Repository) hasObject(ctx context.Context, name string) (bool, error) {
	_, err := r.driver.ReadAt(ctx, name, make([]byte, 1), 0)
	if errors.Is(err, ErrNotFound) || errors.Is(err, driver.ErrNoDirectory) {
		return false, nil
	}
	return err == nil, err
}

// enforcePolicy keeps a protection from being dropped once it has been used. A policy is in force if
// any object has policyPrefix. If isProtected, it puts the policy in force; otherwise it returns
// refusal if the policy is in force.
func (r *Repository) enforcePolicy(ctx context.Context, policyPrefix string, isProtected bool, refusal error) error {
	err := r.driver.List(ctx, policyPrefix, func(string, int64) error { return refusal })
	switch isInForce := errors.Is(err, refusal); {
	case isInForce && isProtected:
		return nil
	case err != nil && !errors.Is(err, driver.ErrNoDirectory):
		return err
	case !isProtected:
		return nil
	}
	// All members arrive here at once. The name is random because conditional writes of one name are
	// serialized with seconds of backoff (journal/repository-s3.md).
	return driver.WriteObject(ctx, r.driver, policyPrefix+rand.Text(), nil)
}
