package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	witnessPrefix       = "witness/"
	witnessMarkerSuffix = "/created"
	maxWitnessBodyBytes = 256 << 10
)

// WitnessKey names a short value that the nodes of a cluster share through the repository. The value
// is the name of an object, and the highest name counts.
type WitnessKey struct{ ClusterID, Name string }

func (k WitnessKey) getDirectory() string { return witnessPrefix + k.ClusterID + "/" + k.Name + "/" }

// MarkNewCluster lets the nodes of a new cluster use witness values before its first statement.
func (r *Repository) MarkNewCluster(ctx context.Context, clusterID string) error {
	return ignoreError(driver.WriteObject(ctx, r.driver, witnessPrefix+clusterID+witnessMarkerSuffix, nil), driver.ErrExists)
}

// checkMounted fails unless the cluster has written to the repository. An unmounted directory would lack every value.
func (r *Repository) checkMounted(ctx context.Context, clusterID string) error {
	isFound, err := r.hasObject(ctx, witnessPrefix+clusterID+witnessMarkerSuffix)
	if isFound || err != nil {
		return err
	}
	err = r.driver.List(ctx, clusterPrefix+clusterID, func(string, int64) error {
		isFound = true
		return nil
	})
	if err == nil && !isFound {
		return fmt.Errorf("no object of cluster %s: %w", clusterID, ErrEmpty)
	}
	return err
}

func (r *Repository) listWitnessValues(ctx context.Context, key WitnessKey) (values []string, err error) {
	err = r.driver.List(ctx, key.getDirectory(), func(name string, _ int64) error {
		values = append(values, strings.TrimPrefix(name, key.getDirectory()))
		return nil
	})
	return values, err
}

// ReadWitnessValue returns the highest value of key, or "".
func (r *Repository) ReadWitnessValue(ctx context.Context, key WitnessKey) (string, error) {
	values, err := r.listWitnessValues(ctx, key)
	if err != nil {
		return "", err
	}
	values = slices.DeleteFunc(values, func(value string) bool { return strings.HasSuffix(value, ".tmp") })
	if len(values) == 0 {
		return "", r.checkMounted(ctx, key.ClusterID)
	}
	return slices.Max(values), nil
}

// ReadWitnessBody returns the body that WriteWitnessValue has stored with value.
func (r *Repository) ReadWitnessBody(ctx context.Context, key WitnessKey, value string) ([]byte, error) {
	body := make([]byte, maxWitnessBodyBytes)
	count, err := r.driver.ReadAt(ctx, key.getDirectory()+value, body, 0)
	if err != nil {
		return nil, err
	}
	return body[:count], nil
}

// WriteWitnessValue durably adds value to key. body may be empty.
func (r *Repository) WriteWitnessValue(ctx context.Context, key WitnessKey, value string, body []byte) error {
	if err := r.checkMounted(ctx, key.ClusterID); err != nil {
		return err
	}
	return ignoreError(driver.WriteObject(ctx, r.driver, key.getDirectory()+value, body), driver.ErrExists)
}

// DeleteWitnessValues deletes the values of key below kept.
func (r *Repository) DeleteWitnessValues(ctx context.Context, key WitnessKey, kept string) error {
	values, err := r.listWitnessValues(ctx, key)
	values = slices.DeleteFunc(values, func(value string) bool { return value >= kept })
	return errors.Join(err, runParallel(ctx, len(values), func(ctx context.Context, index int) error {
		return r.deleteObject(ctx, key.getDirectory()+values[index])
	}))
}
