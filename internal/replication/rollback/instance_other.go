//go:build !linux

package rollback

// ReadInstanceID returns "", because only Linux can tell a volume from its clone.
func ReadInstanceID(string) string { return "" }
