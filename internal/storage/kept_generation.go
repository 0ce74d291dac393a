package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// A kept generation is a checkpoint of all committed state of a replaced generation, which may be its last copy. It is not
// in ListCheckpoints, and neither expires nor gives way when space is short. The name of its directory is no number.
const keptDirectoryPrefix = "kept-"

// ErrNotKept means that the engine keeps nothing of a generation.
var ErrNotKept = errors.New("the generation is not kept")

// lockKeptGeneration returns the directory of generation, and excludes its other users until unlock.
func (s *checkpointStore) lockKeptGeneration(generation base.Generation) (directory string, unlock func()) {
	stored, _ := s.keptMutexes.LoadOrStore(generation, new(sync.Mutex))
	mutex := stored.(*sync.Mutex)
	mutex.Lock()
	return s.engine.options.FileSystem.PathJoin(s.engine.directory, checkpointDirectory, fmt.Sprint(keptDirectoryPrefix, uint64(generation))), mutex.Unlock
}

// KeepGeneration durably links the committed state of the groups of generation, so that it outlasts DropGroup. It does
// nothing if the generation is already kept, or has no group.
func (e *Engine) KeepGeneration(generation base.Generation) error {
	if len(e.listShardGroups(generation)) == 0 {
		return nil
	}
	fileSystem := e.options.FileSystem
	directory, unlock := e.checkpoints.lockKeptGeneration(generation)
	defer unlock()
	descriptionPath := fileSystem.PathJoin(directory, checkpointDescriptionName)
	if _, err := fileSystem.Stat(descriptionPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	kept := &Checkpoint{FormatVersion: checkpointFormatVersion, Generation: generation}
	err := errors.Join(fileSystem.RemoveAll(directory), e.flushGeneration(generation))
	if err == nil {
		// A read that fails now may not have marked its replica as damaged yet. One without a descriptor is marked since the start,
		// so it is saved before its erasure.
		err = e.checkpoints.linkGroups(kept, directory, func(listed listedGroup, _ descriptor, _ error) bool { return !listed.group.IsDescriptorLost() })
	}
	if err == nil {
		data, _ := json.Marshal(kept) // Its only time is a reading of the clock.
		err = datadir.WriteChecksummedFile(fileSystem, descriptionPath, data)
	}
	if err != nil {
		return fmt.Errorf("keep generation %d: %w", generation, err)
	}
	return nil
}

func (e *Engine) flushGeneration(generation base.Generation) error {
	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	return e.flushGroups(e.listShardGroups(generation))
}

// ReadKeptGeneration calls read with the replicas that KeepGeneration has linked, or returns ErrNotKept.
func (e *Engine) ReadKeptGeneration(generation base.Generation, read func(*CheckpointReader) error) error {
	directory, unlock := e.checkpoints.lockKeptGeneration(generation)
	defer unlock()
	reader := &CheckpointReader{Checkpoint: &Checkpoint{}, engine: e}
	data, err := datadir.ReadChecksummedFile(e.options.FileSystem, e.options.FileSystem.PathJoin(directory, checkpointDescriptionName))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotKept
	}
	if err == nil {
		err = json.Unmarshal(data, reader.Checkpoint)
	}
	if err == nil {
		reader.database, err = e.openCheckpointDatabase(directory)
	}
	if err != nil {
		return fmt.Errorf("open the kept generation in %s: %w", directory, err)
	}
	return errors.Join(read(reader), reader.database.Close())
}

// ReleaseKeptGenerations erases each kept generation for which isReleased is true.
func (e *Engine) ReleaseKeptGenerations(isReleased func(base.Generation) bool) error {
	fileSystem := e.options.FileSystem
	names, err := fileSystem.List(fileSystem.PathJoin(e.directory, checkpointDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		digits, isKept := strings.CutPrefix(name, keptDirectoryPrefix)
		if number, parseErr := strconv.ParseUint(digits, 10, 32); isKept && parseErr == nil && isReleased(base.Generation(number)) {
			directory, unlock := e.checkpoints.lockKeptGeneration(base.Generation(number))
			_ = fileSystem.Remove(fileSystem.PathJoin(directory, checkpointDescriptionName)) // RemoveAll reports the error.
			err = errors.Join(err, fileSystem.RemoveAll(directory))
			unlock()
		}
	}
	return err
}
