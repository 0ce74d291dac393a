package frontend

import (
	"bytes"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The functions in this file are parseFuncs. They check arguments in the same order as Valkey, so
// that a command with two mistakes gets the same error.

func parseInteger(argument []byte) (int64, error) {
	value, ok := base.ParseInteger(argument)
	if !ok {
		return 0, errNotInteger
	}
	return value, nil
}

func parseGetRange(operation *kv.Operation, arguments [][]byte) (err error) {
	if operation.Integer, err = parseInteger(arguments[2]); err == nil {
		operation.End, err = parseInteger(arguments[3])
	}
	return err
}

func parseValue(operation *kv.Operation, arguments [][]byte) error {
	operation.Value = arguments[2]
	return checkValue(operation.Value)
}

func parseGetSet(operation *kv.Operation, arguments [][]byte) error {
	operation.Flags = kv.FlagGet
	return parseValue(operation, arguments)
}

func parsePairs(_ *kv.Operation, arguments [][]byte) error {
	if len(arguments)%2 == 0 {
		return newArityError(string(bytes.ToLower(arguments[0])))
	}
	for index := 2; index < len(arguments); index += 2 {
		if err := checkValue(arguments[index]); err != nil {
			return err
		}
	}
	return nil
}

func parseDeleteIfEqual(operation *kv.Operation, arguments [][]byte) error {
	operation.Flags, operation.Comparison = kv.FlagIfEqual, arguments[2]
	return checkValue(operation.Comparison)
}

func parseDeleteExtended(operation *kv.Operation, arguments [][]byte) error {
	if len(arguments) == 2 {
		return nil
	}
	if len(arguments) != 4 {
		return newArityError("delex")
	}
	var buffer nameBuffer
	switch string(buffer.toLower(arguments[2])) {
	case "ifeq":
		operation.Flags = kv.FlagIfEqual
	case "ifne":
		operation.Flags = kv.FlagIfNotEqual
	default:
		return replyError("ERR Invalid condition. Use IFEQ or IFNE")
	}
	operation.Comparison = arguments[3]
	return checkValue(operation.Comparison)
}

func parseIncrement(operation *kv.Operation, arguments [][]byte) (err error) {
	operation.Integer = 1
	if len(arguments) > 2 {
		operation.Integer, err = parseInteger(arguments[2])
	}
	return err
}

func parseDecrement(operation *kv.Operation, arguments [][]byte) error {
	err := parseIncrement(operation, arguments)
	if operation.Integer == math.MinInt64 {
		return replyError("ERR decrement would overflow")
	}
	operation.Integer = -operation.Integer
	return err
}

func parseSet(operation *kv.Operation, arguments [][]byte) error {
	if err := parseSetOptions(operation, arguments[0], arguments[3:], ^kv.FlagPersist); err != nil {
		return err
	}
	if err := checkValue(operation.Comparison); err != nil {
		return err
	}
	return parseValue(operation, arguments)
}

func parseGetExpire(operation *kv.Operation, arguments [][]byte) error {
	return parseSetOptions(operation, arguments[0], arguments[2:], kv.FlagPersist)
}

func parseMultiSetExpire(operation *kv.Operation, arguments [][]byte) error {
	count, ok := base.ParseInteger(arguments[1])
	if !ok || count < 1 || count > math.MaxInt32 {
		return replyError("ERR invalid numkeys value or out of range")
	}
	end := 2 + 2*int(count)
	if end > len(arguments) {
		return errSyntax
	}
	if err := parseSetOptions(operation, arguments[0], arguments[end:], kv.FlagIfAbsent|kv.FlagIfPresent|kv.FlagKeepExpiry); err != nil {
		return err
	}
	operation.Keys = operation.Keys[1 : end-1]
	return parsePairs(operation, arguments[1:end])
}

func parseCopy(operation *kv.Operation, arguments [][]byte) error {
	operation.Keys, operation.Flags = operation.Keys[:2], kv.FlagIfAbsent
	var buffer nameBuffer
	for options := arguments[3:]; len(options) > 0; options = options[1:] {
		switch option := string(buffer.toLower(options[0])); {
		case option == "replace":
			operation.Flags = 0
		case option == "db" && len(options) > 1:
			options = options[1:]
			if err := checkDatabase(options[0]); err != nil {
				return err
			}
		default:
			return errSyntax
		}
	}
	if bytes.Equal(arguments[1], arguments[2]) {
		return replyError("ERR source and destination objects are the same")
	}
	return nil
}

func parseIfAbsent(operation *kv.Operation, _ [][]byte) error {
	operation.Flags = kv.FlagIfAbsent
	return nil
}

// parseSetOptions parses the options of SET, GETEX or MSETEX: an expiry, and those in allowedFlags.
func parseSetOptions(operation *kv.Operation, commandName []byte, options [][]byte, allowedFlags kv.Flags) error {
	const conditions = kv.FlagIfAbsent | kv.FlagIfPresent | kv.FlagIfEqual
	var buffer nameBuffer
	var format expiryFormat
	var expiry []byte
	for ; len(options) > 0; options = options[1:] {
		option, flags := buffer.toLower(options[0]), operation.Flags
		optionFormat, isExpiry := expiryFormats[string(option)]
		switch {
		case string(option) == "nx" && flags&conditions&^kv.FlagIfAbsent == 0:
			operation.Flags |= kv.FlagIfAbsent
		case string(option) == "xx" && flags&conditions&^kv.FlagIfPresent == 0:
			operation.Flags |= kv.FlagIfPresent
		case string(option) == "ifeq" && flags&conditions == 0 && len(options) > 1:
			options = options[1:]
			operation.Flags, operation.Comparison = flags|kv.FlagIfEqual, options[0]
		case string(option) == "get":
			operation.Flags |= kv.FlagGet
		case string(option) == "keepttl" && format.flag == 0:
			operation.Flags |= kv.FlagKeepExpiry
		case string(option) == "persist" && format.flag == 0:
			operation.Flags |= kv.FlagPersist
		case isExpiry && flags&(kv.FlagKeepExpiry|kv.FlagPersist) == 0 && (format.flag == 0 || format == optionFormat) && len(options) > 1:
			options = options[1:]
			format, expiry = optionFormat, options[0]
		default:
			return errSyntax
		}
	}
	if operation.Flags&^allowedFlags != 0 {
		return errSyntax
	}
	if format.flag == 0 {
		return nil
	}
	return format.setExpiry(operation, commandName, expiry, 1)
}

// expiryFormat is one way to state an expiry: a duration or a Unix time, in some unit.
type expiryFormat struct {
	flag       kv.Flags
	unitMillis int64
}

var (
	afterSeconds = expiryFormat{kv.FlagExpireAfter, 1000}
	afterMillis  = expiryFormat{kv.FlagExpireAfter, 1}
	atSeconds    = expiryFormat{kv.FlagExpireAt, 1000}
	atMillis     = expiryFormat{kv.FlagExpireAt, 1}

	expiryFormats = map[string]expiryFormat{"ex": afterSeconds, "px": afterMillis, "exat": atSeconds, "pxat": atMillis}
)

// setExpiry stores argument in operation as milliseconds. commandName is for the error message.
func (f expiryFormat) setExpiry(operation *kv.Operation, commandName, argument []byte, minimum int64) error {
	value, err := parseInteger(argument)
	if err != nil {
		return err
	}
	maxMillis := int64(math.MaxInt64)
	if f.flag == kv.FlagExpireAfter {
		maxMillis -= time.Now().UnixMilli()
	}
	if value < minimum || value > maxMillis/f.unitMillis {
		return newReplyError("ERR invalid expire time in '%s' command", bytes.ToLower(commandName))
	}
	operation.Flags |= f.flag
	operation.Integer = value * f.unitMillis
	return nil
}

func (f expiryFormat) parseSetWithExpiry(operation *kv.Operation, arguments [][]byte) error {
	if err := f.setExpiry(operation, arguments[0], arguments[2], 1); err != nil {
		return err
	}
	operation.Value = arguments[3]
	return checkValue(operation.Value)
}

var expireOptions = map[string]kv.Flags{"nx": kv.FlagIfAbsent, "xx": kv.FlagIfPresent, "gt": kv.FlagIfLater, "lt": kv.FlagIfEarlier}

func (f expiryFormat) parseExpire(operation *kv.Operation, arguments [][]byte) error {
	var buffer nameBuffer
	for _, option := range arguments[3:] {
		flag, found := expireOptions[string(buffer.toLower(option))]
		if !found {
			return newReplyError("ERR Unsupported option %s", truncate(option))
		}
		operation.Flags |= flag
	}
	switch flags := operation.Flags; {
	case flags&kv.FlagIfAbsent != 0 && flags != kv.FlagIfAbsent:
		return replyError("ERR NX and XX, GT or LT options at the same time are not compatible")
	case flags&kv.FlagIfLater != 0 && flags&kv.FlagIfEarlier != 0:
		return replyError("ERR GT and LT options at the same time are not compatible")
	}
	return f.setExpiry(operation, arguments[0], arguments[2], math.MinInt64/f.unitMillis)
}
