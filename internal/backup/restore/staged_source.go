package restore

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// stagedSourceName is the file of a data directory that holds the encodeSource of the last staging job.
const stagedSourceName = "staged-source"

// encodeSource identifies the contents of the staged groups, which their generation alone does not.
func (r StageRequest) encodeSource() []byte {
	source := base.AppendBytes(base.AppendUvarints(nil, uint64(r.Generation), uint64(r.ShardCount)), r.ManifestHash[:])
	if r.TransactionChecksum != nil {
		source = base.AppendUvarints(source, uint64(*r.TransactionChecksum))
	}
	return source
}

func hasStagedSource(directory *datadir.Directory, source []byte) (bool, error) {
	stored, err := directory.ReadFile(stagedSourceName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, base.ErrCorrupt) {
		return false, nil
	}
	return bytes.Equal(stored, source), err
}

// recordStagedSource precedes staging. It drops the groups of request.Generation, unless they are known to
// have the source of request.
func recordStagedSource(directory *datadir.Directory, storage Storage, request StageRequest) error {
	if isRecorded, err := hasStagedSource(directory, request.encodeSource()); isRecorded || err != nil {
		return err
	}
	groups, err := storage.ListGroups()
	for _, group := range groups {
		if err == nil && group.Generation() == request.Generation {
			err = storage.DropGroup(group)
		}
	}
	if err != nil {
		return err
	}
	return directory.WriteFile(stagedSourceName, request.encodeSource())
}
