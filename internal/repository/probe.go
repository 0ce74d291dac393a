package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// Prober tests what a repository and its credentials permit.
type Prober struct{ objects objectStore }

// NewProber returns the Prober of source.
func NewProber(source *Repository) Prober { return Prober{source.objectStore} }

// WriteProbe stores a small object and checks that the repository can be read and listed, and that it
// refuses to overwrite. Pass the name to ReadProbe on other nodes, and then to DeleteProbe.
func (p Prober) WriteProbe(ctx context.Context) (name string, err error) {
	name = rand.Text()
	if err := driver.WriteObject(ctx, p.objects.driver, probePrefix+name, []byte(name)); err != nil {
		return "", fmt.Errorf("write to the repository: %w", err)
	}
	err = driver.WriteObject(ctx, p.objects.driver, probePrefix+name, nil)
	switch {
	case err == nil:
		err = errors.New("the repository overwrote an object; an S3 server must support If-None-Match on uploads")
	case errors.Is(err, driver.ErrExists):
		err = p.ReadProbe(ctx, name)
	}
	if err != nil {
		_ = p.DeleteProbe(ctx, name)
		return "", err
	}
	return name, nil
}

// ReadProbe returns an error unless this client can read and list the probe name.
func (p Prober) ReadProbe(ctx context.Context, name string) error {
	if !isObjectName(name) {
		return fmt.Errorf("probe name %.100q is invalid", name)
	}
	if err := p.objects.readExactly(ctx, probePrefix+name, make([]byte, len(name)), 0); err != nil {
		return fmt.Errorf("read a test object; every node must reach the same repository: %w", err)
	}
	isListed := false
	err := p.objects.driver.List(ctx, probePrefix+name, func(string, int64) error {
		isListed = true
		return nil
	})
	if err != nil {
		return fmt.Errorf("list the repository: %w", err)
	}
	if !isListed {
		return errors.New("the repository does not list a new object; its listings must be strongly consistent")
	}
	return nil
}

// DeleteProbe removes a probe. It returns ErrAccessDenied if the credentials may not delete.
func (p Prober) DeleteProbe(ctx context.Context, name string) error {
	if !isObjectName(name) {
		return fmt.Errorf("probe name %.100q is invalid", name)
	}
	return p.objects.deleteObject(ctx, probePrefix+name)
}

// CanDelete reports whether the credentials may delete. If not, it leaves one empty object behind.
func (p Prober) CanDelete(ctx context.Context) (bool, error) {
	const name = probePrefix + "deletion"
	if err := ignoreError(driver.WriteObject(ctx, p.objects.driver, name, nil), driver.ErrExists); err != nil && !base.IsDiskFull(err) {
		return false, err
	}
	err := p.objects.deleteObject(ctx, name)
	return err == nil, ignoreError(err, ErrAccessDenied)
}
