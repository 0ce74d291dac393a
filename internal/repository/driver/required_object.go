package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

type requiredObjectKey struct{}

// WithRequiredObject returns a context in which a directory creates objects only beside the object name.
// A check before the write would miss an unmount in between.
func WithRequiredObject(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, requiredObjectKey{}, name)
}

// openRootForWriting creates the directory, unless ctx requires an object in it.
func (d directory) openRootForWriting(ctx context.Context) (*os.Root, error) {
	name, isRequired := ctx.Value(requiredObjectKey{}).(string)
	if !isRequired {
		if err := CreateDirectory(d.path); err != nil {
			return nil, err
		}
		return d.openRoot(ctx)
	}
	root, err := d.openRoot(ctx)
	if err != nil {
		return nil, err
	}
	if _, err = root.Stat(name); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s has no object %s, so it is not mounted: %w", d.path, name, ErrNoDirectory)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}
