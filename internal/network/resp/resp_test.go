package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// readRequests returns a description of each request and error in source, and the peak memory.
func readRequests(source io.Reader, maxRequestBytes int) (results []string, peakBytes int) {
	reader := NewCommandReader()
	reader.MaxRequestBytes = maxRequestBytes
	for {
		arguments, err := reader.Next()
		peakBytes = max(peakBytes, reader.GetMemoryBytes())
		switch {
		case err != nil:
			results = append(results, err.Error())
			if errors.Is(err, ErrProtocol) {
				return results, peakBytes
			}
		case arguments != nil:
			results = append(results, fmt.Sprintf("%.64q", arguments))
		case reader.Fill(source) != nil:
			return results, peakBytes
		}
	}
}

var requestCases = map[string][]string{
	"*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$2\r\n\r\n\r\n": {`["GET" ""]`, `["\r\n"]`},
	"*0\r\n*-1\r\n\r\n  \nPING\n":                       {`["PING"]`},
	`SET "a b\x41\n\"" 'c\'\n' ""` + "\r\n":             {`["SET" "a bA\n\"" "c'\\n" ""]`},
	"GET \"a\r\n":                                       {"Protocol error: unbalanced quotes in request"},
	"GET 'a'b\r\n":                                      {"Protocol error: unbalanced quotes in request"},
	"*x\r\n":                                            {"Protocol error: invalid multibulk length"},
	"*1\r\n:1\r\n":                                      {"Protocol error: expected '$', got ':'"},
	"*1\r\n$-1\r\n":                                     {"Protocol error: invalid bulk length"},
	"*1\r\n$" + strings.Repeat("9", 40):                 {"Protocol error: invalid bulk length"},
	"*1\r\n$1\r\nabc":                                   {"Protocol error: invalid CRLF in request"},
	"*2000000\r\n":                                      {"request too large: 2000000 arguments exceed the limit of 1048576"},
	"*1\r\n$9223372036854775807\r\n":                    {"Protocol error: invalid bulk length (the request limit is 16 MiB (16777216 bytes))"},
	"*1\r\n$3\r\nGE":                                    nil,
}

func TestCommandReaderParsesRequests(t *testing.T) {
	for input, expected := range requestCases {
		if actual, _ := readRequests(strings.NewReader(input), MaxRequestBytes); !slices.Equal(actual, expected) {
			t.Errorf("input %q: results = %q, expected %q", input, actual, expected)
		}
	}
}

func TestOversizedRequestIsDiscardedInBoundedMemory(t *testing.T) {
	input := AppendCommand(nil, "SET", strings.Repeat("x", 3*MaxRequestBytes), "value")
	actual, peakBytes := readRequests(bytes.NewReader(AppendCommand(input, "PING")), MaxRequestBytes)
	expected := []string{"request too large: the limit is 16 MiB (16777216 bytes)", `["PING"]`}
	if !slices.Equal(actual, expected) || peakBytes > 2*retainedBufferBytes {
		t.Fatalf("results = %q with %d bytes of memory, expected %q with at most %d", actual, peakBytes, expected, 2*retainedBufferBytes)
	}
}

func TestRequestAtTheLimitIsAccepted(t *testing.T) {
	input := AppendCommand(nil, strings.Repeat("x", MaxRequestBytes-len("*1\r\n$16777216\r\n\r\n")))
	if actual, _ := readRequests(bytes.NewReader(input), MaxRequestBytes); len(actual) != 1 || !strings.HasPrefix(actual[0], `["x`) {
		t.Fatalf("results = %q, expected one request", actual)
	}
}

func TestAnnouncedLengthsAllocateNothing(t *testing.T) {
	if _, peakBytes := readRequests(strings.NewReader("*1000000\r\n$16000000\r\nx"), MaxRequestBytes); peakBytes > initialBufferBytes {
		t.Fatalf("memory = %d bytes, expected at most %d", peakBytes, initialBufferBytes)
	}
}

func TestRepliesRoundTrip(t *testing.T) {
	for version, expected := range map[Version]string{
		Version2: `*[+OK -ERR a  b :-12 "v\r\n" "text" _ _ *[] *[:1 :2]]`,
		Version3: `*[+OK -ERR a  b :-12 "v\r\n" "txt:text" _ _ ~[] %[:1 :2]]`,
	} {
		buffer := AppendError(AppendSimpleString(AppendArrayHeader(nil, 9), "OK"), "ERR a\r\nb")
		buffer = AppendVerbatimString(AppendBulkString(AppendInteger(buffer, -12), "v\r\n"), version, "text")
		buffer = AppendSetHeader(AppendNullArray(AppendNull(buffer, version), version), version, 0)
		buffer = AppendInteger(AppendInteger(AppendMapHeader(buffer, version, 1), 1), 2)
		reply, err := NewReplyReader(bytes.NewReader(buffer)).ReadReply()
		if err != nil || reply.String() != expected {
			t.Errorf("version %d: reply = %s, %v, expected %s", version, reply, err, expected)
		}
	}
}

// FuzzCommandReader checks that the result does not depend on how the input is split into reads.
func FuzzCommandReader(f *testing.F) {
	for input := range requestCases {
		f.Add([]byte(input), uint8(255))
		f.Add([]byte(input), uint8(12))
	}
	f.Fuzz(func(t *testing.T, input []byte, maxRequestBytes uint8) {
		expected, _ := readRequests(bytes.NewReader(input), int(maxRequestBytes))
		actual, _ := readRequests(iotest.OneByteReader(bytes.NewReader(input)), int(maxRequestBytes))
		if !slices.Equal(actual, expected) {
			t.Fatalf("results of one-byte reads = %q, expected %q", actual, expected)
		}
	})
}

// FuzzReplyReader checks that a truncated reply is never accepted.
func FuzzReplyReader(f *testing.F) {
	f.Add([]byte("%1\r\n$1\r\na\r\n*2\r\n:1\r\n_\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		source := bytes.NewReader(input)
		reader := NewReplyReader(source)
		if _, err := reader.ReadReply(); err != nil {
			return
		}
		truncated := input[:len(input)-source.Len()-reader.source.Buffered()-1]
		if reply, err := NewReplyReader(bytes.NewReader(truncated)).ReadReply(); err == nil {
			t.Fatalf("truncated input %q decoded as %s, expected an error", truncated, reply)
		}
	})
}

func BenchmarkCommandReader(b *testing.B) {
	input := bytes.Repeat(AppendCommand(nil, "SET", "account:123456", strings.Repeat("x", 100)), 1000)
	source, reader := bytes.NewReader(input), NewCommandReader()
	for b.Loop() {
		for {
			if arguments, _ := reader.Next(); arguments != nil {
				break
			}
			if reader.Fill(source) != nil {
				source.Reset(input)
			}
		}
	}
}
