package kv

// VisitCommandKeys visits the keys that the logged command data names, whatever its outcome is. It visits none if it
// cannot decode data.
func VisitCommandKeys(data []byte, visit func(key []byte)) {
	var err error
	if isCompressedCommand(data) {
		data, err = decompressCommand(new([]byte), data)
	}
	var decoded command
	if err == nil && decoded.decode(data) == nil {
		decoded.visitKeys(visit)
	}
}
