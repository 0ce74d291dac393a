package repository

import (
	"context"
	"errors"
	"path"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// policyRecheckInterval is how long a writer of packs assumes that a policy is still not in force.
// The coordinator checks again for each cut.
const policyRecheckInterval = time.Minute

var errUnsignedRefused = errors.New("the cluster signs its snapshots and this node has no signing key; start it with --signing-key-file")

// policyCache remembers the last check of each policy, which would otherwise cost a listing per pack.
type policyCache struct {
	mutex  sync.Mutex
	checks map[string]policyCheck
}

type policyCheck struct {
	isInForce bool
	time      time.Time
}

func (c *policyCache) getCheck(policyPrefix string) policyCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checks[policyPrefix]
}

func (c *policyCache) recordCheck(policyPrefix string, isInForce bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.checks == nil {
		c.checks = make(map[string]policyCheck)
	}
	c.checks[policyPrefix] = policyCheck{isInForce || c.checks[policyPrefix].isInForce, time.Now()}
}

// policyMarkerName names the object of a policy that is found without a listing. Earlier releases wrote random names.
const policyMarkerName = "required"

func (r *Repository) findPolicy(ctx context.Context, policyPrefix string) (isListed, hasMarker bool, err error) {
	var markerRead errgroup.Group
	markerRead.Go(func() (err error) {
		hasMarker, err = r.hasObject(ctx, path.Join(policyPrefix, policyMarkerName))
		return err
	})
	listErr := r.driver.List(ctx, policyPrefix, func(string, int64) error {
		isListed = true
		return nil
	})
	err = errors.Join(ignoreError(listErr, driver.ErrNoDirectory), markerRead.Wait())
	return isListed, hasMarker, err
}

// enforcePolicy keeps a protection from being dropped once it has been used. A policy is in force if
// any object has policyPrefix. If isProtected, it puts the policy in force; otherwise it returns
// refusal if the policy is in force, or was within maxAge.
func (r *Repository) enforcePolicy(ctx context.Context, policyPrefix string, isProtected bool, maxAge time.Duration, refusal error) error {
	check := r.policies.getCheck(policyPrefix)
	if !check.isInForce && (isProtected || time.Since(check.time) >= maxAge) {
		isListed, hasMarker, err := r.findPolicy(ctx, policyPrefix)
		check.isInForce = isListed || hasMarker
		if err == nil && isProtected && !hasMarker {
			// All members arrive here at once, and conditional writes of one name are serialized with seconds of
			// backoff (journal/repository-s3.md). Only a write-once store needs one.
			err = r.driver.Replace(ctx, path.Join(policyPrefix, policyMarkerName), nil)
			if errors.Is(err, ErrAccessDenied) {
				err = ignoreError(driver.WriteObject(ctx, r.driver, path.Join(policyPrefix, policyMarkerName), nil), driver.ErrExists)
			}
		}
		if err != nil {
			return err
		}
		r.policies.recordCheck(policyPrefix, check.isInForce || isProtected)
	}
	if check.isInForce && !isProtected {
		return refusal
	}
	return nil
}

// forkSuffix matches what NewForkID appends.
var forkSuffix = regexp.MustCompile(`\B0[0-9a-f]{8}$`)

// enforceSigning fails if r has no signing key, and the cluster has signed in this series or in one that it may continue.
func (r *Repository) enforceSigning(ctx context.Context, clusterID string) error {
	prefix, isSigning := clusterID+"/", r.options.SigningKey != nil
	if !isSigning && forkSuffix.MatchString(clusterID) {
		prefix = forkSuffix.ReplaceAllString(clusterID, "")
	}
	return r.enforcePolicy(ctx, signedPrefix+prefix, isSigning, 0, errUnsignedRefused)
}

// CheckProtection returns the error with which r would refuse a cut of the series clusterID, for lack of
// encryption or of a signing key. It writes nothing.
func (r *Repository) CheckProtection(ctx context.Context, clusterID string, isEncrypted bool) (err error) {
	if !isEncrypted {
		err = r.enforcePolicy(ctx, encryptedPrefix, false, 0, errPlaintextRefused)
	}
	if err == nil && r.options.SigningKey == nil {
		err = r.enforceSigning(ctx, clusterID)
	}
	return err
}
