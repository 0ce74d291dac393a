package record

// StopsClock reports whether an intent of the attempt keeps its keys from expiring. Reads and cuts must
// agree on that, so it depends only on the attempt: a counted one stops the clock until it is committed,
// and any other until its outcome is logged.
func (a Attempt) StopsClock(isCommitted bool) bool { return !isCommitted || !a.IsCounted() }

// KeyClocks has the time of each key of a shard whose clock is stopped by intents: the lowest of their ClockMillis.
type KeyClocks map[string]int64

// AddIntent takes the result of IsIntentCommitted.
func (c KeyClocks) AddIntent(intent *Intent, isCommitted bool) {
	if !intent.Attempt.StopsClock(isCommitted) {
		return
	}
	for index := range intent.Effects {
		key := string(intent.Effects[index].Key)
		if clockMillis, found := c[key]; !found || intent.ClockMillis < clockMillis {
			c[key] = intent.ClockMillis
		}
	}
}

// IsExpired reports whether the resolved value of key has expired in a shard whose clock is at shardClockMillis.
func (c KeyClocks) IsExpired(key []byte, value Value, shardClockMillis int64) bool {
	if !value.IsExpired(shardClockMillis) {
		return false
	}
	clockMillis, isStopped := c[string(key)]
	return !isStopped || value.IsExpired(clockMillis)
}
