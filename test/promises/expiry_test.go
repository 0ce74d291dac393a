package promises

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// maxOverdueTime is how long a key of a cut may have been due.
const maxOverdueTime = 200 * time.Millisecond

var checksOverdueKeys = flag.Bool("check-overdue-keys", false, "run no command that can use a due key, and fail if a cut has an overdue key")

// stepUnreadExpiry writes a key with a short TTL, which no client reads.
func (w *workload) stepUnreadExpiry(c *client) {
	key := w.Prefix + "unread:" + w.createToken()
	w.addOperations(w.Expiries, key, w.sendPipeline(c, key, []string{"SET", key, "volatile", "PX", strconv.Itoa(100 + rand.N(1500))})...)
}

// stepExtension writes a key with a short TTL, and extends that beyond the round at about the time when it ends.
func (w *workload) stepExtension(c *client) {
	key, milliseconds := w.Prefix+"extension:"+w.createToken(), 100+rand.N(300)
	operations := w.sendPipeline(c, key, []string{"SET", key, "volatile", "PX", strconv.Itoa(milliseconds)})
	if operations[0].Reply.Text != "OK" {
		return
	}
	time.Sleep(operations[0].Start + time.Duration(milliseconds+10-rand.N(60))*time.Millisecond - getTime())
	command := [][]string{{"PERSIST", key}, {"EXPIRE", key, "86400"},
		{"TXN", w.Prefix + w.createToken(), "IFEXISTS", key, "PEXPIRE", key, "86400000", "SET", "mixed:" + key, "1"}}[rand.N(3)]
	w.addOperations(w.Extensions, key, append(operations, w.sendPipeline(c, command[1], command)...)...)
}

// checkExtension checks that a key outlives its first TTL exactly if it was extended, and that no cut then lacks it.
func (r *record) checkExtension(key string, write, extension operation) {
	exists, isExtended := r.Final[key] != "", extension.Reply.Text == "1" || extension.Reply.Text == "OK"
	if isExtended && !exists || exists && (extension.Reply.Text == "0" || extension.Reply.getErrorCode() == "GUARDFAILED") {
		r.addViolation("extended-key", "%v at %s got %+v; the final state has the key: %t", extension.Command, formatTime(extension.Start), extension.Reply, exists)
	}
	for _, cut := range slices.Concat(r.Snapshots, r.Points) {
		if exists && write.Reply.Text == "OK" && cut.Start > write.End && cut.Contents[key] == "" {
			r.addViolation("extended-key", "cut %s at %s lacks %s, which %v extended at %s", cut.ID, formatTime(cut.Start), key, extension.Command, formatTime(extension.Start))
		}
	}
}

// checkExpiryInCuts checks that each cut after write has its key until that is due and no client or cut sees it again.
func (r *record) checkExpiryInCuts(write operation, timeToLive time.Duration, operations []operation) {
	key, cuts, lastLiveTime := write.Command[1], slices.Concat(r.Snapshots, r.Points), write.Start+timeToLive-*clockError
	for _, read := range operations {
		if read.Command[0] == "GET" && read.Reply.Text != "" {
			lastLiveTime = max(lastLiveTime, read.Start)
		}
	}
	for _, cut := range cuts {
		if cut.Contents[key] == "" {
			continue
		}
		lastLiveTime = max(lastLiveTime, cut.Start)
		if overdueTime := cut.Start - write.End - timeToLive; r.UsesNoDueKeys && overdueTime > maxOverdueTime+*clockError {
			r.addViolation("overdue-key", "cut %s at %s has %s of shard %d, which was due for %v", cut.ID, formatTime(cut.Start), key, computeShardID(key), overdueTime)
		}
	}
	for _, cut := range cuts {
		if cut.Start > write.End && cut.End < lastLiveTime && cut.Contents[key] == "" {
			r.addViolation("early-expiry", "cut %s at %s lacks %s, which existed %v later", cut.ID, formatTime(cut.End), key, lastLiveTime-cut.End)
		}
	}
}
