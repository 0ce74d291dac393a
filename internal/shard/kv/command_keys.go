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

// VisitOverwrittenKeys visits the keys of data if it is an unconditional SET, MSET or DEL, whose result depends on no stored value.
func VisitOverwrittenKeys(data []byte, visit func(key []byte)) {
	var err error
	if isCompressedCommand(data) {
		data, err = decompressCommand(new([]byte), data)
	}
	var decoded command
	if err != nil || decoded.decode(data) != nil || !isSetCommand(data) && commandKind(data[1]) != commandOperations || len(decoded.operations) != 1 || len(decoded.watches) > 0 {
		return
	}
	if operation := &decoded.operations[0]; operation.Flags == 0 && (operation.Code == CodeSet || operation.Code == CodeMultiSet || operation.Code == CodeDelete) {
		operation.VisitKeys(visit)
	}
}
