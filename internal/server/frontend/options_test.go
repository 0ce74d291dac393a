package frontend

import (
	"strings"
	"testing"
)

func TestUnsupportedOptionIsNamedAndMalformedCommandFailsAloneInMulti(t *testing.T) {
	client := newSingleNodeFixture(t, Limits{}).connect()
	client.send("CLIENT KILL DB 0", "SCAN 0 NOVALUES").expect("-ERR syntax error: the filter 'DB'", "-ERR NOVALUES")
	client.send("MULTI", "SET a 1", "MSETEX 5 a 1", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "*[+OK -ERR syntax error]")
}

func TestMultiAcceptsAsManyArgumentsAsOneRequest(t *testing.T) {
	client, command := newSingleNodeFixture(t, Limits{}).connectTCP(), "DEL"+strings.Repeat(" a", 400_000)
	client.send("MULTI", command, command, command, "DISCARD").expect("+OK", "+QUEUED", "+QUEUED", "-ERR the commands of a MULTI exceed", "+OK")
}
