package importer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const rdbSignatureBytes = 9

var rdbSignaturePattern = regexp.MustCompile(`^(REDIS\d{4}|VALKEY\d{3})$`)

// transferEndPattern is the marker that ends a diskless transfer. `valkey-cli --rdb -` cannot remove it from a pipe.
var transferEndPattern = regexp.MustCompile(`^[0-9a-f]{40}$`)

// The first byte of an RDB entry is the type of a key's value, or an operation code.
const (
	typeString            = 0
	typeList              = 1
	typeSet               = 2
	typeSortedSet         = 3
	typeHash              = 4
	typeSortedSet2        = 5
	typeModule2           = 7
	typeHashZipmap        = 9
	typeListZiplist       = 10
	typeSetIntset         = 11
	typeSortedSetZiplist  = 12
	typeHashZiplist       = 13
	typeListQuicklist     = 14
	typeStream            = 15
	typeHashListpack      = 16
	typeSortedSetListpack = 17
	typeListQuicklist2    = 18
	typeStream2           = 19
	typeSetListpack       = 20
	typeStream3           = 21
	typeValkeyHashExpiry  = 22
	typeRedisHashExpiry   = 24
	typeRedisHashListpack = 25
	typeRedisStream4      = 26
	typeRedisStream5      = 27
	typeRedisArray        = 28

	codeSlotInfo      = 244
	codeFunction      = 245
	codeModuleData    = 247
	codeIdleTime      = 248
	codeFrequency     = 249
	codeAuxiliary     = 250
	codeResize        = 251
	codeExpiryMillis  = 252
	codeExpirySeconds = 253
	codeDatabase      = 254
	codeEnd           = 255
)

// rdbDecoder reads the strings of database 0 in a dump of Redis or Valkey.
type rdbDecoder struct {
	rdbInput
	signature string
	database  uint64
	keyCount  int
}

func newRDBDecoder(input io.Reader) *rdbDecoder {
	d := &rdbDecoder{rdbInput: rdbInput{input: input}}
	d.signature = string(d.readBytes(rdbSignatureBytes))
	return d
}

func (d *rdbDecoder) getPosition() Position { return Position{"entry", d.keyCount} }

func (d *rdbDecoder) decodeRecord() (Record, error) {
	d.keyCount++
	var expiresAtMillis int64
	for d.err == nil {
		switch code := d.readByte(); code {
		case codeSlotInfo:
			d.skipLengths(3)
		case codeFunction:
			d.skipString()
		case codeModuleData:
			d.skipModuleValue()
		case codeIdleTime:
			d.skipLengths(1)
		case codeFrequency:
			d.skipBytes(1)
		case codeAuxiliary:
			d.skipString()
			d.skipString()
		case codeResize:
			d.skipLengths(2)
		case codeExpiryMillis:
			expiresAtMillis = max(int64(binary.LittleEndian.Uint64(d.readBytes(8))), 1)
		case codeExpirySeconds:
			expiresAtMillis = max(1000*int64(binary.LittleEndian.Uint32(d.readBytes(4))), 1)
		case codeDatabase:
			d.database = d.readLength()
		case codeEnd:
			d.checkTrailer()
			return Record{}, cmp.Or(d.err, io.EOF)
		default:
			return d.decodeEntry(code, expiresAtMillis)
		}
	}
	return Record{}, d.err
}

func (d *rdbDecoder) checkTrailer() {
	if actual := d.checksum; d.signature >= "REDIS0005" {
		// A server with "rdbchecksum no" stores 0.
		if stored := binary.LittleEndian.Uint64(d.readBytes(8)); stored != 0 && stored != actual {
			d.fail("the RDB file has checksum %#x, expected %#x, so the records before this may be corrupt", actual, stored)
		}
	}
	if rest, _ := io.ReadAll(io.LimitReader(d.input, 64)); len(rest) > 0 && !transferEndPattern.Match(rest) {
		d.fail("data follows the end of the RDB file; an append-only file cannot be imported")
	}
}

func (d *rdbDecoder) decodeEntry(valueType byte, expiresAtMillis int64) (Record, error) {
	key, isKeyTooLong := d.readString(kv.MaxKeyBytes)
	record, isValueTooLong, reason := Record{Key: key, ExpiresAtMillis: expiresAtMillis}, false, ""
	if valueType == typeString {
		record.Value, isValueTooLong = d.readString(kv.MaxValueBytes)
	} else {
		reason = "is a " + d.skipValue(valueType, key)
	}
	switch {
	case d.err != nil:
		return Record{}, d.err
	case isKeyTooLong:
		return Record{}, fmt.Errorf("%w: the key exceeds the limit of %s", ErrUnsupported, resp.FormatSize(kv.MaxKeyBytes))
	case isValueTooLong:
		reason = "has a value above the limit of " + resp.FormatSize(kv.MaxValueBytes)
	case d.database != 0:
		reason = fmt.Sprintf("is in database %d", d.database)
	case reason == "":
		return record, nil
	}
	return Record{}, fmt.Errorf("%w: key %q %s", ErrUnsupported, key, reason)
}

// skipValue returns the name of valueType.
func (d *rdbDecoder) skipValue(valueType byte, key string) string {
	skipLength, skipWord := func() { d.skipLengths(1) }, func() { d.skipBytes(8) }
	// The two projects have given the later numbers different meanings.
	isValkey := strings.HasPrefix(d.signature, "VALKEY")
	name := rdbTypeNames[valueType]
	if name == "" || valueType > typeStream3 && isValkey != (valueType == typeValkeyHashExpiry) {
		d.fail("key %.200q has type %d of format %s, which is unknown; delete the key and save the file again", key, valueType, d.signature)
	}
	switch valueType {
	case typeList, typeSet, typeListQuicklist:
		d.skipList(d.skipString)
	case typeListQuicklist2:
		d.skipList(skipLength, d.skipString)
	case typeSortedSet:
		d.skipList(d.skipString, d.skipDecimalScore)
	case typeSortedSet2:
		d.skipList(d.skipString, skipWord)
	case typeHash:
		d.skipList(d.skipString, d.skipString)
	case typeValkeyHashExpiry:
		d.skipList(d.skipString, d.skipString, skipWord)
	case typeRedisHashExpiry:
		skipWord()
		d.skipList(skipLength, d.skipString, d.skipString)
	case typeRedisHashListpack:
		skipWord()
		d.skipString()
	case typeStream, typeStream2, typeStream3, typeRedisStream4, typeRedisStream5:
		d.skipStream(valueType)
	case typeRedisArray:
		d.skipArray()
	case typeModule2:
		d.skipModuleValue()
	default:
		d.skipString()
	}
	return name
}

var rdbTypeNames = map[byte]string{
	typeList: "list", typeListZiplist: "list", typeListQuicklist: "list", typeListQuicklist2: "list",
	typeSet: "set", typeSetIntset: "set", typeSetListpack: "set",
	typeSortedSet: "sorted set", typeSortedSet2: "sorted set", typeSortedSetZiplist: "sorted set", typeSortedSetListpack: "sorted set",
	typeHash: "hash", typeHashZipmap: "hash", typeHashZiplist: "hash", typeHashListpack: "hash",
	typeValkeyHashExpiry: "hash", typeRedisHashExpiry: "hash", typeRedisHashListpack: "hash",
	typeStream: "stream", typeStream2: "stream", typeStream3: "stream", typeModule2: "module value",
	typeRedisStream4: "stream", typeRedisStream5: "stream", typeRedisArray: "sparse array",
}

func (d *rdbDecoder) skipDecimalScore() {
	// The lengths from 253 stand for NaN and the infinities.
	if length := d.readByte(); length < 253 {
		d.skipBytes(uint64(length))
	}
}

func (d *rdbDecoder) skipStream(valueType byte) {
	const idBytes, timeBytes = 16, 8
	streamLengthCount, groupLengthCount, consumerBytes := 8, 3, uint64(timeBytes)
	switch valueType {
	case typeStream:
		streamLengthCount, groupLengthCount = 3, 2
	case typeStream3, typeRedisStream4, typeRedisStream5:
		consumerBytes += timeBytes
	}
	d.skipList(d.skipString, d.skipString)
	d.skipLengths(streamLengthCount)
	skipPendingEntry := func() {
		d.skipBytes(idBytes + timeBytes)
		d.skipLengths(1)
	}
	skipConsumer := func() {
		d.skipString()
		d.skipBytes(consumerBytes)
		d.skipList(func() { d.skipBytes(idBytes) })
	}
	d.skipList(func() {
		d.skipString()
		d.skipLengths(groupLengthCount)
		d.skipList(skipPendingEntry)
		d.skipList(skipConsumer)
		if valueType == typeRedisStream5 {
			d.skipList(func() { d.skipBytes(idBytes) }) // The entries that XNACK released.
		}
	})
	if valueType >= typeRedisStream4 { // The limits, message ids and counters of idempotent producers.
		d.skipLengths(2)
		d.skipList(d.skipString, func() { d.skipList(d.skipString, func() { d.skipLengths(2) }) })
		d.skipLengths(2)
	}
}

func (d *rdbDecoder) skipArray() {
	const elementInteger, elementFloat = 1, 2
	count := d.readLength()
	if hasInsertIndex := d.readLength() != 0; hasInsertIndex {
		d.skipLengths(1)
	}
	for ; count > 0 && d.err == nil; count-- {
		d.skipLengths(1)
		if kind := d.readLength(); kind == elementInteger || kind == elementFloat {
			d.skipBytes(8)
		} else {
			d.skipString()
		}
	}
}

func (d *rdbDecoder) skipModuleValue() {
	const fieldEnd, fieldSigned, fieldUnsigned, fieldFloat, fieldDouble, fieldString = 0, 1, 2, 3, 4, 5
	d.skipLengths(1)
	for kind := d.readLength(); kind != fieldEnd && d.err == nil; kind = d.readLength() {
		switch kind {
		case fieldSigned, fieldUnsigned:
			d.skipLengths(1)
		case fieldFloat:
			d.skipBytes(4)
		case fieldDouble:
			d.skipBytes(8)
		case fieldString:
			d.skipString()
		default:
			d.fail("the RDB file has a module field of the unknown kind %d", kind)
		}
	}
}
