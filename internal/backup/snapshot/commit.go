package snapshot

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// maxPresenceCheckDuration bounds the check, before a snapshot is decided, that the packs that it
// builds on exist. In a repository too large for that, only the scrub checks them.
const maxPresenceCheckDuration = time.Second

// FormatSigningKey returns the form in which the settings hold a public key.
func FormatSigningKey(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// ListTrustedKeys returns the keys whose signatures the cluster accepts on its own records: those
// that may sign, and those that have.
func ListTrustedKeys(settings *catalog.Settings) (keys []ed25519.PublicKey) {
	for _, text := range slices.Concat(settings.SigningKeys, settings.UsedSigningKeys) {
		key, _ := base64.StdEncoding.DecodeString(text) // The settings hold only valid keys.
		keys = append(keys, key)
	}
	return keys
}

// openVerifiedRepository returns a client that checks signatures, for records whose hashes the catalog
// does not know. The caller closes it.
func (c *coordinator) openVerifiedRepository(ctx context.Context, location string) (*repository.Repository, error) {
	options := c.config.Keys
	options.PublicKeys = slices.Concat(options.PublicKeys, ListTrustedKeys(new(c.getHeader().Settings)))
	return repository.Open(ctx, location, options)
}

// checkSigningKey returns this node's public key, or an error if settings require another.
func (c *coordinator) checkSigningKey(settings *catalog.Settings) (string, error) {
	key := FormatSigningKey(c.config.Keys.GetSigningPublicKey())
	if len(settings.SigningKeys) > 0 && !slices.Contains(settings.SigningKeys, key) {
		return "", fmt.Errorf("snapshots of this cluster are signed, and the coordinator (node %d) was not started with one of the signing keys in the snapshot settings", c.member.id)
	}
	return key, nil
}

// openStatement returns the repository of target and the decoded statement.
func (c *coordinator) openStatement(ctx context.Context, target catalog.Target, statement catalog.Statement) (*repository.Repository, repository.Statement, error) {
	store, openErr := c.openRepository(ctx, target.Repository)
	decoded, err := repository.DecodeStatement(statement.Encoded)
	return store, decoded, errors.Join(openErr, err)
}

// getWriter returns the writer of target's sequence, and closes that of any other.
func (c *coordinator) getWriter(store *repository.Repository, target catalog.Target) *repository.SequenceWriter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil || c.writerTarget != target {
		if c.writer != nil {
			go c.writer.Close()
		}
		c.writer, c.writerTarget = store.NewSequenceWriter(target.Series), target
		context.AfterFunc(c.ctx, c.writer.Close)
	}
	return c.writer
}

func (c *coordinator) stage(action catalog.Stage) (result catalog.StageResult, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	result.SigningKey, err = c.checkSigningKey(&action.Settings)
	if err != nil {
		return result, err
	}
	store, previous, err := c.openStatement(ctx, action.Target, action.Previous)
	if err != nil {
		return result, err
	}
	cut := action.Change.Cut
	if cut != nil {
		if err := injectFault(cut.Manifest.Kind == repository.KindPoint, PointCoordinatorStage); err != nil {
			return result, err
		}
	}
	statement, err := c.getWriter(store, action.Target).Stage(ctx, previous, action.Change)
	if err == nil && cut != nil && cut.Manifest.Kind != repository.KindPoint {
		err = c.checkPacksExist(ctx, store, *statement.Manifest)
	}
	if err != nil {
		return result, err
	}
	result.Encoded = statement.Encoded
	if statement.Manifest != nil {
		result.Cut = statement.Manifest.GetLink()
	}
	return result, nil
}

// checkPacksExist returns an error if the repository lacks a pack of manifest, and starts new chains
// for the shards that need one.
func (c *coordinator) checkPacksExist(ctx context.Context, store *repository.Repository, manifest repository.Manifest) error {
	if c.isPresenceCheckSlow.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxPresenceCheckDuration)
	defer cancel()
	missing, err := findMissingPacks(ctx, store, manifest)
	switch {
	case ctx.Err() != nil:
		c.isPresenceCheckSlow.Store(true)
		return nil
	case repository.IsDamage(err):
		return fmt.Errorf("%w: %w", repository.ErrChainDamaged, err)
	case len(missing.packs) == 0:
		return err
	}
	c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.ResetDamagedChains(now, missing.hasShard) })
	go func() { c.logFailure("cannot scrub missing packs", c.scrubPacks(missing.packs)) }()
	return fmt.Errorf("the repository lacks %d packs of earlier cuts, such as %s", len(missing.packs), missing.packs[0].GetPath())
}

func (c *coordinator) publish(action catalog.Publish) error {
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	if _, err := c.checkSigningKey(new(c.getHeader().Settings)); err != nil {
		return err
	}
	store, statement, err := c.openStatement(ctx, action.Target, action.Statement)
	if err != nil {
		return err
	}
	injectCutFault := func(point string) error {
		if manifest := statement.Manifest; manifest != nil && manifest.SequenceNumber == statement.Number {
			return injectFault(manifest.Kind == repository.KindPoint, point)
		}
		return nil
	}
	if err := injectCutFault(PointCoordinatorPublish); err != nil {
		return err
	}
	if err := store.PublishStatement(ctx, statement); err != nil {
		return err
	}
	return injectCutFault(PointCoordinatorPublished)
}
