//go:build !linux

package datadir

// ReadInstanceID returns "", because only Linux can tell a volume from its clone.
func (*Directory) ReadInstanceID() string { return "" }
