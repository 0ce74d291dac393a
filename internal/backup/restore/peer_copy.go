package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/replication/transfer"
	"github.com/lirawell/stillpoint/internal/storage"
)

// A replica copies a staged shard over one stream. It sends the group id and flags. The source answers with
// statusPending once a second, until it has staged the group, and then with statusStaged and the records.
const (
	copyMethod = "restore.copy"
	flagPaced  = 1
	// flagHasSource is followed by StageRequest.encodeSource.
	flagHasSource = 2

	statusPending = "pending"
	statusStaged  = "staged"

	// copyTimeout is how long copying may keep failing before a replica reads the repository itself.
	copyTimeout = 5 * time.Second
)

func (s *Service) serveCopy(ctx context.Context, from base.NodeID, connection net.Conn) {
	if err := s.sendStagedGroup(ctx, connection); err != nil {
		s.Logger.Debug("cannot send a staged shard", "node", from, "error", err)
	}
}

func (s *Service) sendStagedGroup(ctx context.Context, connection net.Conn) error {
	request, err := transfer.NewStream(connection, nil).ReadChunk()
	if err != nil {
		return err
	}
	decoder := base.NewDecoder(request)
	group := base.GroupID(decoder.ReadUvarint())
	flags := decoder.ReadFlags("copy flag", flagPaced|flagHasSource)
	source, stream := decoder.ReadRest(), transfer.NewStream(connection, s.selectPacer(flags&flagPaced != 0))
	if err := decoder.Err(); err != nil {
		return err
	}
	for {
		installed := s.installations.Changes()
		hasSource, sourceErr := hasStagedSource(s.Directory, source)
		groups, err := s.Engine.ListGroups()
		if err := cmp.Or(sourceErr, err); err != nil {
			return err
		}
		if slices.Contains(groups, group) && (hasSource || flags&flagHasSource == 0) {
			break
		}
		if err := stream.WriteChunk([]byte(statusPending)); err != nil {
			return err
		}
		waitAtMost(ctx, s.core, time.Second, installed)
	}
	pin, err := s.Engine.Pin([]base.GroupID{group})
	if err != nil {
		return err
	}
	defer pin.Close()
	if applied, _ := pin.GetApplied(group); applied.Index != 0 {
		return fmt.Errorf("%s is live", group)
	}
	if err := stream.WriteChunk([]byte(statusStaged)); err != nil {
		return err
	}
	return stream.SendRecords(ctx, pin.OpenState(group))
}

// copyFromPeer stages the shard from source. It returns a sourceError once that has failed for copyTimeout.
func (s *stagedShard) copyFromPeer(ctx context.Context, source base.NodeID) error {
	s.job.addToCount(&s.job.waitingCount, 1)
	defer s.job.addToCount(&s.job.waitingCount, -1)
	var firstFailureTime time.Time
	for {
		err := s.receiveGroup(ctx, source)
		firstFailureTime = cmp.Or(firstFailureTime, time.Now())
		_, isSourceErr := errors.AsType[sourceError](err)
		if !isSourceErr || time.Since(firstFailureTime) > copyTimeout || syncutil.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

func (s *stagedShard) receiveGroup(ctx context.Context, source base.NodeID) error {
	connection, err := s.job.service.Transport.OpenStream(ctx, source, copyMethod)
	if err != nil {
		return sourceError{err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	stream := transfer.NewStream(connection, s.job.getPacer())
	var flags byte
	if s.job.request.IsPaced {
		flags = flagPaced
	}
	var status []byte
	err = stream.WriteChunk(slices.Concat(base.AppendUvarints(nil, uint64(s.group)), []byte{flags | flagHasSource}, s.job.request.encodeSource()))
	for err == nil && string(status) != statusStaged {
		status, err = stream.ReadChunk()
	}
	if err != nil {
		return sourceError{err}
	}
	return s.runAttempt(func() error {
		return s.loadGroup(func(loader *storage.Loader) (storeErr error) {
			counter := recordCounter{shard: s, slot: s.start}
			defer counter.publishCounts(s.end)
			err := stream.ReceiveRecords(ctx, func(record base.Record) error {
				storeErr = loader.Add(record.Key, record.Value)
				if storeErr == nil && counter.addRecord(record.Key, record.Value) {
					storeErr = s.job.waitForSpace(ctx)
				}
				return storeErr
			})
			if err != nil && storeErr == nil {
				return sourceError{err}
			}
			return storeErr
		})
	})
}
