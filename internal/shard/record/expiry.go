package record

// GetExpiry returns the expiry time of a stored record, or 0 if it has none. It is storage.Options.GetExpiry.
func GetExpiry(key, value []byte) (expiresAtMillis int64) {
	if len(key) < PrefixLength || Kind(key[PrefixLength-1]) != KindValue {
		return 0
	}
	decoded, _ := DecodeValue(value) // A read of the key reports the error.
	return decoded.ExpiresAtMillis
}
