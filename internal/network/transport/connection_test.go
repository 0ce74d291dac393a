package transport

import (
	"bufio"
	"strings"
	"testing"
	"testing/iotest"
)

func TestEachPartOfASlowFrameIsReported(t *testing.T) {
	partCount := 0
	source := iotest.OneByteReader(strings.NewReader("\x00\x00\x00\x04\x00abcd"))
	reader := frameReader{source: bufio.NewReader(source), onPartialRead: func() { partCount++ }}
	received, err := reader.readFrame()
	if err != nil || string(received.payload) != "abcd" || partCount != 3 {
		t.Fatalf("payload = %q after %d partial reads, error = %v; expected abcd after 3", received.payload, partCount, err)
	}
}
