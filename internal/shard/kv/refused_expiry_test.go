package kv

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestReadOfADueKeyIsRefusedIfItsExpiryCannotBeLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.expect("OK", Operation{Code: CodeSet, Key: []byte("{a}due"), Value: []byte("1"), Flags: FlagExpireAfter, Integer: 100})
		h.expect("OK", Operation{Code: CodeSet, Key: []byte("{a}valid"), Value: []byte("1")})
		h.refusesProposals.Store(true)
		time.Sleep(time.Second)
		h.expect(errExpiryNotLogged.Error(), newGet("{a}due"))
		h.expect("1", newGet("{a}valid"))
		scan := &Request{Group: testGroup, Done: multiraft.CompleterFunc(func() {})}
		if h.SubmitPrefixScan(MaxReplyBytes, scan, PrefixScan{Prefix: []byte("{a}"), Count: 10}); !errors.Is(scan.Err, errExpiryNotLogged) {
			t.Errorf("error of PREFIXSCAN = %v, expected errExpiryNotLogged", scan.Err)
		}
		h.refusesProposals.Store(false)
		h.expect("nil", newGet("{a}due"))
	})
}
