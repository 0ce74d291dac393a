// Package repository reads and writes snapshots in the format of docs/snapshot-format.md.
//
// A cluster appends statements to a numbered, hash-chained sequence. A statement decides a cut, an
// expiry or a deletion, and nothing is deleted without one. A cut, which is a snapshot or a recovery
// point, has a manifest that names shard tables by their hashes. Together the tables give each shard a
// chain of pieces, and name the root of each piece by its hash. A root names the blocks of its piece
// by their hashes. Objects are immutable.
//
// Record keys and values are opaque here; package contents interprets them.
package repository

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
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

	// ErrArchived means that a lifecycle rule has moved an object to where it cannot be read.
	ErrArchived = driver.ErrArchived
	// ErrAccessDenied means that the credentials do not permit the operation.
	ErrAccessDenied = driver.ErrAccessDenied

	errDeleted = fmt.Errorf("snapshot was deleted: %w", ErrNotFound)
)

// requestParallelism is the number of concurrent requests for small objects.
const requestParallelism = 32

// IsDamage reports whether err proves that stored data is lost, corrupt, unreadable or archived. Any other error,
// such as an unreachable repository or a wrong key, says nothing about the data.
func IsDamage(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, base.ErrCorrupt) || errors.Is(err, ErrArchived) || errors.Is(err, errUnreadable)
}

// Options configures a repository client. The zero value has no keys.
type Options struct {
	// Identities decrypt packs.
	Identities []age.Identity
	// IdentityFiles, if set, are the sources of Identities. Open reads them again.
	IdentityFiles []string
	// SigningKey, if set, signs every envelope.
	SigningKey ed25519.PrivateKey
	// PublicKeys, if not empty, makes reading a record fail unless one of these keys signed it.
	PublicKeys []ed25519.PublicKey
	// GetClusterKeys, if set, returns keys that count as PublicKeys for the records of one cluster.
	GetClusterKeys func(clusterID string) []ed25519.PublicKey
	// UploadMemory, if set, bounds the buffers of uploads, and so their parallelism.
	UploadMemory *memory.Account
	// OnDamage, if set, receives the damage that a writer or a collection has met and worked around. It must not block.
	OnDamage func(error)
	// OpenDriver, if set, replaces driver.OpenWithAccount.
	OpenDriver driver.OpenFunc
	// ReadPackCache, if set, precedes the driver in the reads of records from small pieces and shard tables. A PackChecker ignores it.
	ReadPackCache PackCacheFunc
}

// WithoutKeys returns options that reach the same stores, and neither sign, verify nor decrypt.
func (o Options) WithoutKeys() Options { return Options{OpenDriver: o.OpenDriver} }

// getPublicKeys returns the keys of which one must have signed the records of a cluster.
func (o Options) getPublicKeys(clusterID string) []ed25519.PublicKey {
	if o.GetClusterKeys == nil {
		return o.PublicKeys
	}
	return slices.Concat(o.PublicKeys, o.GetClusterKeys(clusterID))
}

// GetSigningPublicKey returns the public half of SigningKey, or nil.
func (o Options) GetSigningPublicKey() ed25519.PublicKey {
	if o.SigningKey == nil {
		return nil
	}
	return o.SigningKey.Public().(ed25519.PublicKey)
}

// Repository reads and writes the manifests, the shard tables and the history of one repository. Selector, Auditor,
// CutChecker, PackChecker, PieceReader, Collector and Prober build on it. All are safe for concurrent use.
type Repository struct {
	objectStore
	options  Options
	caches   readerCaches
	policies *policyCache
	// hasReserve is true for a directory, which can fill up.
	hasReserve bool
	// location is that of Open, or empty.
	location string
}

// Open returns a client of the repository at location, which is a directory path, a file:// URL or
// an s3:// URL. It does not contact the repository.
func Open(ctx context.Context, location string, options Options) (*Repository, error) {
	if options.OpenDriver == nil {
		options.OpenDriver = driver.OpenWithAccount
	}
	store, err := options.OpenDriver(ctx, location, options.UploadMemory)
	if err != nil {
		return nil, err
	}
	options.Identities = options.reloadIdentities()
	opened := New(store, options)
	opened.hasReserve, opened.location = !driver.IsS3(location), location
	return opened, nil
}

// New returns a client of the repository in store.
func New(store driver.Driver, options Options) *Repository {
	return &Repository{objectStore: objectStore{driver: store, failures: new(readFailures)}, options: options, policies: new(policyCache)}
}

// WithCache returns a client for a reader of many consecutive snapshots, which share most pieces.
// It keeps up to capacityBytes of what it reads, and is closed with r.
func (r *Repository) WithCache(capacityBytes int64) *Repository {
	cached := *r
	cached.driver = driver.WithCache(r.driver, capacityBytes)
	return &cached
}

// withoutSignatureChecks returns a client for callers that know the hash of what they read. They
// must keep working when the key that signed it has been rotated out.
func (r *Repository) withoutSignatureChecks() *Repository {
	unchecked := *r
	unchecked.options.PublicKeys, unchecked.options.GetClusterKeys = nil, nil
	return &unchecked
}

// IsSameLocation reports whether two valid locations are spellings of the same repository.
func IsSameLocation(first, second string) bool { return driver.IsSameLocation(first, second) }

// NormalizeLocation validates location and returns either an absolute path or an s3:// URL.
func NormalizeLocation(location string) (string, error) { return driver.Normalize(location) }

// NormalizeRequestLocation is NormalizeLocation for a server. It refuses a relative path, which the sender means from another directory.
func NormalizeRequestLocation(location string) (string, error) {
	if location != "" && !strings.Contains(location, "://") && !filepath.IsAbs(location) {
		return "", fmt.Errorf("repository location is %q, expected an absolute path or a URL", location)
	}
	return NormalizeLocation(location)
}

// JoinLocation returns the location of the subdirectory name of a normalized location.
func JoinLocation(location, name string) string {
	if parsed, err := url.Parse(location); err == nil && parsed.Scheme == "s3" {
		return parsed.JoinPath(name).String()
	}
	return filepath.Join(location, name)
}

// Close releases the connections of the client.
func (r *Repository) Close() error { return r.driver.Close() }

// runParallel calls task for each index below count, requestParallelism at a time, until one fails.
func runParallel(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return task(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// runChecks runs all checks at once, and returns the error that running them in order would. It then cancels the others.
func runChecks(ctx context.Context, checks ...func(context.Context) error) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]chan error, len(checks))
	for index, check := range checks {
		results[index] = make(chan error, 1)
		running.Go(func() { results[index] <- check(ctx) })
	}
	for _, result := range results {
		if err := <-result; err != nil {
			return err
		}
	}
	return nil
}

// ignoreError returns nil if err is ignored, and otherwise err.
func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
