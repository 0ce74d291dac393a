package frontend

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestClientListAndKillSelectByFilters(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		old := f.connect()
		old.send("CLIENT SETNAME billing", "GET a").expect("+OK", `""`)
		time.Sleep(3 * time.Second)
		recent := f.connect()
		recent.send("CLIENT SETNAME billing").expect("+OK")
		operator := f.connect()
		synctest.Wait()
		for filters, expected := range map[string]int{"": 3, "NAME billing": 2, "ID 1 3 9": 2, "IDLE 2": 1, "TYPE replica": 0, "USER anonymous SKIPME yes": 2} {
			reply, err := operator.send("CLIENT LIST " + filters).replies.ReadReply()
			if count := strings.Count(string(reply.Text), "\n"); count != expected || err != nil {
				t.Errorf("CLIENT LIST %s = %s, %v, expected %d lines", filters, reply, err, expected)
			}
		}
		operator.send("CLIENT LIST ID 1").expect(`"id=1 addr=bufconn laddr=bufconn name=billing age=3 idle=3 `)
		operator.send("CLIENT KILL 192.0.2.1:1", "CLIENT KILL NAME a NAME b", "CLIENT KILL COLOR red", "CLIENT KILL ID 0", "CLIENT KILL NAME billing MAXAGE 2").
			expect("-ERR No such client", "-ERR syntax", "-ERR syntax", "-ERR client-id", ":1")
		old.expectClosed()
		recent.send("PING").expect("+PONG")
		operator.send("CLIENT KILL USER anonymous", "PING", "CLIENT KILL ID 3 SKIPME no").expect(":1", "+PONG", ":1")
		recent.expectClosed()
		operator.expectClosed()
	})
}

func TestSlowLogNamesTheSlowCommandWithoutItsValues(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		client := f.connect()
		client.send("CLIENT SETNAME billing", "SET fast 1").expect("+OK", "+OK")
		var sendTime time.Time
		for range maxSlowLogLength + 2 {
			f.store.hold()
			sendTime = time.Now()
			client.send("SET slow secret", "GET other")
			time.Sleep(70 * time.Millisecond)
			f.store.release()
			client.expect("+OK", `""`)
		}
		entry := fmt.Sprintf(`*[*[:129 :%d :70000 *["SET" "slow" "... (1 more arguments)"] "bufconn" "billing"]]`, sendTime.Unix())
		client.send("SLOWLOG LEN", "SLOWLOG GET 1", "SLOWLOG GET -2", "SLOWLOG RESET", "SLOWLOG GET").expect(":128", entry, "-ERR count", "+OK", "*[]")
	})
}
