package catalog

import (
	"slices"
	"time"
)

// ChangeTimes holds the time at which each part of RecordedSettings last changed, if that is known.
type ChangeTimes struct {
	Policy      time.Time `json:"policy,omitzero"`
	Recipients  time.Time `json:"recipients,omitzero"`
	SigningKeys time.Time `json:"signing_keys,omitzero"`
}

// RecordedSettings is the part of Settings that a repository.EventPolicy holds. A system group that is
// re-formed from an outdated voter takes it over.
type RecordedSettings struct {
	Policy
	Recipients      []string    `json:"recipients,omitempty"`
	SigningKeys     []string    `json:"signing_keys,omitempty"`
	UsedSigningKeys []string    `json:"used_signing_keys,omitempty"`
	ChangeTimes     ChangeTimes `json:"change_times,omitzero"`
}

func (s *Settings) selectRecorded() RecordedSettings {
	return RecordedSettings{s.Policy, s.Recipients, s.SigningKeys, s.UsedSigningKeys, s.ChangeTimes}
}

// stampChanges updates s.ChangeTimes, and reports whether the RecordedSettings differ from previous.
func (s *Settings) stampChanges(previous *Settings, now time.Time) (hasChanged bool) {
	stampIf := func(isDifferent bool, changeTime *time.Time) {
		if isDifferent {
			// AdoptNewer orders the changes by their times, so those increase even if the clock was set back.
			*changeTime, hasChanged = slices.MaxFunc([]time.Time{now, changeTime.Add(1)}, time.Time.Compare).UTC(), true
		}
	}
	stampIf(s.Policy != previous.Policy, &s.ChangeTimes.Policy)
	stampIf(!slices.Equal(s.Recipients, previous.Recipients), &s.ChangeTimes.Recipients)
	stampIf(!slices.Equal(s.SigningKeys, previous.SigningKeys), &s.ChangeTimes.SigningKeys)
	return hasChanged
}

// AdoptNewer takes over each part of recorded that has changed later than in s. It turns no protection off.
func (s *Settings) AdoptNewer(recorded RecordedSettings) {
	if recorded.ChangeTimes.Policy.After(s.ChangeTimes.Policy) {
		s.Policy, s.ChangeTimes.Policy = recorded.Policy, recorded.ChangeTimes.Policy
	}
	if len(recorded.Recipients) > 0 && recorded.ChangeTimes.Recipients.After(s.ChangeTimes.Recipients) {
		s.Recipients, s.ChangeTimes.Recipients = recorded.Recipients, recorded.ChangeTimes.Recipients
	}
	if len(recorded.SigningKeys) > 0 && (len(s.SigningKeys) == 0 || recorded.ChangeTimes.SigningKeys.After(s.ChangeTimes.SigningKeys)) {
		s.SigningKeys, s.ChangeTimes.SigningKeys = recorded.SigningKeys, recorded.ChangeTimes.SigningKeys
	}
	for _, key := range recorded.UsedSigningKeys {
		s.addUsedSigningKey(key)
	}
}
