package contents

import (
	"context"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// WriteFeedLines writes the JSON Lines of `feed` that turn the contents of before into those of after. The last one has the
// type "cut", and is written only if all others were.
func WriteFeedLines(ctx context.Context, before, after *Snapshot, options ChangeOptions, output io.Writer) error {
	writer := &lineWriter{output: output}
	followsRollback := options.FollowsRollback || !after.Manifest.RollbackTime.Equal(before.Manifest.RollbackTime)
	if followsRollback || before.Manifest.Generation != after.Manifest.Generation || !before.Manifest.IsOfCluster(after.Manifest.GetSeries()) {
		if err := writer.write([]byte(`{"type":"restore"}` + "\n")); err != nil {
			return err
		}
	}
	options.IncludesIDs, options.MayRepeat = true, true
	err := ScanChanges(ctx, before, after, options, func(changes iter.Seq[*Change]) error { return writer.writeChanges(changes, appendFeedLine) })
	if err != nil {
		return err
	}
	// Ids and times need no escaping.
	return writer.write(fmt.Appendf(nil, `{"type":"cut","id":"%s","cut_time":"%s"}`+"\n", after.Manifest.ID, after.Manifest.CutTime.Format(time.RFC3339Nano)))
}

func appendFeedLine(lines []byte, change *Change) []byte {
	switch {
	case change.IsNewCommit:
		lines = appendBytesField(append(lines, `{"type":"transaction",`...), "id", change.Name)
	case change.Kind != record.KindValue:
		return lines
	case change.After.Exists():
		lines = appendValue(AppendKeyField(append(lines, `{"type":"set",`...), change.Name), change.After.Value)
	default:
		lines = AppendKeyField(append(lines, `{"type":"delete",`...), change.Name)
	}
	return append(lines, '}')
}
