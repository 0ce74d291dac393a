package record

import (
	"cmp"

	"github.com/lirawell/stillpoint/internal/base"
)

// RefuseIntents returns the record data of kind, with a refusal in place of each intent for which isAborted.
func RefuseIntents(kind Kind, data []byte, isAborted func(*Intent) bool) ([]byte, error) {
	switch kind {
	case KindIntent:
		vote, err := DecodeIntent(data)
		if err != nil || vote.State != VotePending || !isAborted(&vote) {
			return data, err
		}
		vote.State, vote.ClockMillis, vote.Effects = VoteRefused, 0, nil
		return AppendIntent(nil, &vote), nil
	case KindVotePage:
		decoder, number := newNumberedDecoder(data)
		page := AppendPageHeader(nil, number)
		for decoder.Len() > 0 {
			vote, err := RefuseIntents(KindIntent, decoder.ReadBytes(), isAborted)
			if err := cmp.Or(decoder.Err(), err); err != nil {
				return nil, err
			}
			page = base.AppendBytes(page, vote)
		}
		return page, decoder.Err()
	default:
		return data, nil
	}
}
