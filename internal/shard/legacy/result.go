package legacy

// Status is the outcome of one applied command.
type Status uint8

// The outcomes, with the fields of Result that each uses.
const (
	// StatusDone means success. For operations, Payload holds the replies.
	StatusDone Status = iota
	// StatusWaiting means that the command is queued behind an intent, with sequence Number. Its
	// final result comes as a Resumed entry of a later command.
	StatusWaiting
	// StatusConflict means that the command could not wait for an intent, and was not applied.
	StatusConflict
	// StatusFenced means that a restore has fenced the shard, and the command was not applied.
	StatusFenced
	// StatusWatchFailed means that a watched key changed, and the command was not applied.
	StatusWatchFailed
	// StatusPrepared means that the intent with sequence Number exists.
	StatusPrepared
	// StatusFailed means that a step failed with the error reply in Payload. Number ranks the
	// failure: the index of a false guard, or MaxStepCount plus the index of a step with an error.
	StatusFailed
	// StatusRecorded means that Payload holds the transaction record in force.
	StatusRecorded
)

// Result is the outcome of one command.
type Result struct {
	Status  Status
	Number  uint64
	Payload []byte
}
