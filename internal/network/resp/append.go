// Package resp encodes and decodes the Redis serialization protocol, versions 2 and 3.
//
// A server reads with CommandReader and writes with the Append functions. A client writes with
// AppendCommand and reads with ReplyReader.
package resp

import "strconv"

// Version is the protocol version that a connection negotiated with HELLO.
type Version uint8

// The supported protocol versions. A connection starts with Version2.
const (
	Version2 Version = 2
	Version3 Version = 3
)

// Text is a byte string in either of Go's representations.
type Text interface{ ~string | ~[]byte }

func appendHeader(buffer []byte, kind Kind, number int64) []byte {
	if 0 <= number && number <= 9 {
		return append(buffer, byte(kind), '0'+byte(number), '\r', '\n')
	}
	return append(strconv.AppendInt(append(buffer, byte(kind)), number, 10), '\r', '\n')
}

// appendLine replaces line breaks in text with spaces, so that text cannot inject a second reply.
func appendLine[T Text](buffer []byte, kind Kind, text T) []byte {
	start := len(buffer) + 1
	buffer = append(append(buffer, byte(kind)), text...)
	for index := start; index < len(buffer); index++ {
		if buffer[index] == '\r' || buffer[index] == '\n' {
			buffer[index] = ' '
		}
	}
	return append(buffer, '\r', '\n')
}

// AppendSimpleString appends a status reply such as OK.
func AppendSimpleString[T Text](buffer []byte, text T) []byte {
	return appendLine(buffer, KindSimpleString, text)
}

// AppendError appends an error reply. The first word of message is the error code, such as ERR.
func AppendError[T Text](buffer []byte, message T) []byte {
	return appendLine(buffer, KindError, message)
}

// AppendInteger appends an integer reply.
func AppendInteger(buffer []byte, value int64) []byte {
	return appendHeader(buffer, KindInteger, value)
}

// AppendBulkString appends a binary-safe string.
func AppendBulkString[T Text](buffer []byte, value T) []byte {
	buffer = appendHeader(buffer, KindBulkString, int64(len(value)))
	return append(append(buffer, value...), '\r', '\n')
}

// AppendBulkHeader starts a bulk string. The caller appends byteCount bytes and CRLF.
func AppendBulkHeader(buffer []byte, byteCount int) []byte {
	return appendHeader(buffer, KindBulkString, int64(byteCount))
}

// AppendVerbatimString appends text that a client should display without quoting.
func AppendVerbatimString[T Text](buffer []byte, version Version, text T) []byte {
	if version == Version2 {
		return AppendBulkString(buffer, text)
	}
	const format = "txt:"
	buffer = appendHeader(buffer, KindVerbatimString, int64(len(format)+len(text)))
	return append(append(append(buffer, format...), text...), '\r', '\n')
}

// AppendNull appends the reply for a missing value.
func AppendNull(buffer []byte, version Version) []byte {
	if version == Version2 {
		return append(buffer, "$-1\r\n"...)
	}
	return append(buffer, "_\r\n"...)
}

// AppendNullArray appends the reply for a missing array.
func AppendNullArray(buffer []byte, version Version) []byte {
	if version == Version2 {
		return append(buffer, "*-1\r\n"...)
	}
	return append(buffer, "_\r\n"...)
}

// AppendArrayHeader starts an array. The caller appends elementCount values.
func AppendArrayHeader(buffer []byte, elementCount int) []byte {
	return appendHeader(buffer, KindArray, int64(elementCount))
}

// AppendSetHeader starts a set, which is an array in Version2.
func AppendSetHeader(buffer []byte, version Version, elementCount int) []byte {
	if version == Version2 {
		return AppendArrayHeader(buffer, elementCount)
	}
	return appendHeader(buffer, KindSet, int64(elementCount))
}

// AppendMapHeader starts a map, which is a flat array in Version2. The caller appends pairCount
// keys, each followed by its value.
func AppendMapHeader(buffer []byte, version Version, pairCount int) []byte {
	if version == Version2 {
		return AppendArrayHeader(buffer, 2*pairCount)
	}
	return appendHeader(buffer, KindMap, int64(pairCount))
}

// AppendCommand appends a request: an array of bulk strings. To mix argument types, call
// AppendArrayHeader and AppendBulkString directly.
func AppendCommand[T Text](buffer []byte, arguments ...T) []byte {
	buffer = AppendArrayHeader(buffer, len(arguments))
	for _, argument := range arguments {
		buffer = AppendBulkString(buffer, argument)
	}
	return buffer
}
