package nodesim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

// checkFeed runs `feed` through the listed cuts that are COMPLETE, as far as they are new.
func (a *auditor) checkFeed(ctx context.Context, listed []*cut) error {
	cuts := slices.Compact(slices.DeleteFunc(slices.SortedFunc(slices.Values(listed), compareCutTimes), (*cut).IsPartial))
	for index := 1; index < len(cuts); index++ {
		before, after := cuts[index-1], cuts[index]
		if after.isChecked {
			continue
		}
		lines, err := a.readFeed(ctx, before, after)
		if err := cmp.Or(err, checkFeedLines(lines, before, after, a.hasConfirmedRepair(before, after))); err != nil {
			return fmt.Errorf("the feed from cut %s to %s: %w", before.ID, after.ID, err)
		}
	}
	return nil
}

func (a *auditor) readFeed(ctx context.Context, before, after *cut) ([]byte, error) {
	from, fromErr := contents.OpenManifest(ctx, a.source, before.Manifest)
	to, toErr := contents.OpenManifest(ctx, a.source, after.Manifest)
	if err := errors.Join(fromErr, toErr); err != nil {
		return nil, err
	}
	var lines bytes.Buffer
	err := contents.WriteFeedLines(ctx, from, to, contents.ChangeOptions{IncludesIDs: true}, &lines)
	return lines.Bytes(), err
}

// hasConfirmedRepair reports whether the repair of partial transactions was confirmed between two cuts.
func (a *auditor) hasConfirmedRepair(before, after *cut) bool {
	return slices.ContainsFunc(a.records, func(r *record) bool {
		return r.isPartial() && r.mayBeConfirmedAt(after.CutEndTime.Sub(r.origin)) && !r.isConfirmedAt(before.CutStartTime.Sub(r.origin))
	})
}

// checkFeedLines checks that lines turn before into after, and unless mayBePartial is set, that they name each transfer between them once.
func checkFeedLines(lines []byte, before, after *cut, mayBePartial bool) error {
	applied, transferCounts := maps.Clone(before.state), map[string]int{}
	for text := range bytes.Lines(lines) {
		var line struct{ Type, Key, Value, ID string }
		if err := json.Unmarshal(text, &line); err != nil {
			return err
		}
		switch suffix, isTransfer := strings.CutPrefix(line.ID, "pay:"); {
		case line.Type == "set":
			applied[line.Key] = line.Value
		case line.Type == "delete":
			delete(applied, line.Key)
		case line.Type == "transaction" && isTransfer:
			transferCounts[workload.JournalPrefix+suffix]++
		}
	}
	result := compareStates(applied, after.state)
	if mayBePartial {
		return convertToError(result)
	}
	for key := range after.state {
		if strings.HasPrefix(key, workload.JournalPrefix) && before.state[key] == "" {
			transferCounts[key]--
		}
	}
	for key, excess := range transferCounts {
		// A restore may repeat ids.
		if excess < 0 || excess > 0 && (before.Generation == after.Generation || after.state[key] == "") {
			result.Addf("the transfer of %s has %+d transaction lines", key, excess)
		}
	}
	return convertToError(result)
}
