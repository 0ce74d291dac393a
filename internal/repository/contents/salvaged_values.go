package contents

import (
	"bufio"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

const uncertainField = `,"is_uncertain":true`

// WriteSalvagedValue writes a line in the format of Dump if the record is a value. isUncertain adds the field is_uncertain, which
// means that the replica may have had another value or none. lines.Flush returns the error of the write.
func WriteSalvagedValue(lines *bufio.Writer, recordKey, data []byte, isUncertain bool) {
	_, kind, key, err := record.ParseKey(recordKey)
	if err != nil || kind != record.KindValue {
		return
	}
	value, err := record.DecodeValue(data)
	if err != nil {
		return
	}
	line := appendValue(appendBytesField(append(lines.AvailableBuffer(), '{'), "key", key), value)
	if isUncertain {
		line = append(line, uncertainField...)
	}
	_, _ = lines.Write(append(line, "}\n"...))
}
