package identity

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/witness"
)

func TestConfirmedCopyOfRelease021IsAnIntactWitness(t *testing.T) {
	const originRestored, originBehind = 2, 3
	for name, test := range map[string]struct {
		origin                      uint8
		callErr                     error
		isRecordUnread, isOwnBehind bool
		expected                    answer
	}{
		"caller has run since":      {expected: answerIntact},
		"caller is a late copy":     {origin: originRestored, expected: answerBehind},
		"witness is unconfirmed":    {origin: originBehind, expected: answerBehind},
		"witness has no such call":  {callErr: errors.New("unknown method"), expected: answerBehind},
		"caller's record is unread": {isRecordUnread: true, expected: answerBehind},
		"caller is behind":          {isOwnBehind: true, expected: answerBehind},
	} {
		started := newStart(disk{self: 1, claim: witness.Claim{Number: 7}, isBehind: test.isOwnBehind})
		if !test.isRecordUnread {
			started.handleRecord(1, witness.Record{Start: witness.Claim{Number: 7}})
		}
		response := started.resolveLegacyOrigin(checkResponse{IsOpen: true, IsBehind: true}, func(request legacyOriginRequest) (uint8, error) {
			if request.StartNumber != 7 {
				t.Errorf("%s: StartNumber = %d, expected 7", name, request.StartNumber)
			}
			return test.origin, test.callErr
		})
		if actual := response.getAnswer(); actual != test.expected {
			t.Errorf("%s: answer = %v, expected %v", name, actual, test.expected)
		}
	}
}
