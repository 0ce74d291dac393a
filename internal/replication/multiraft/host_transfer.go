package multiraft

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
)

// A state transfer is a stream of checksummed chunks: a header, records, and an empty chunk. The
// receiver answers with an empty chunk once it has installed or declined the state.

const (
	transferMethod     = "multiraft.state"
	transferChunkBytes = 256 << 10
	// chunkTimeout bounds the wait for one chunk, and installTimeout that for the receiver's answer.
	chunkTimeout   = 30 * time.Second
	installTimeout = 5 * time.Minute
)

func writeChunk(stream net.Conn, chunk []byte) error {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(chunk)))
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(chunk, castagnoliTable))
	if err := stream.SetWriteDeadline(time.Now().Add(chunkTimeout)); err != nil {
		return err
	}
	_, err := (&net.Buffers{header, chunk}).WriteTo(stream)
	return err
}

func readChunk(stream net.Conn, timeout time.Duration) ([]byte, error) {
	var header [8]byte
	if err := stream.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > transport.MaxPayloadBytes {
		return nil, fmt.Errorf("chunk length %d exceeds %d", length, transport.MaxPayloadBytes)
	}
	chunk := make([]byte, length)
	if _, err := io.ReadFull(stream, chunk); err != nil {
		return nil, err
	}
	if crc32.Checksum(chunk, castagnoliTable) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("checksum mismatch in a chunk of %d bytes", length)
	}
	return chunk, nil
}

func (h *Host) sendState(transfer Transfer) error {
	pin, err := h.config.Engine.Pin([]base.GroupID{transfer.Group})
	if err != nil {
		return err
	}
	defer pin.Close()
	applied, err := pin.GetApplied(transfer.Group)
	if err != nil || !transfer.CanSend(applied) {
		return err
	}
	dialContext, cancel := context.WithTimeout(h.lifetime, chunkTimeout)
	defer cancel()
	stream, err := h.config.Transport.OpenStream(dialContext, transfer.To.Node(), transferMethod)
	if err != nil {
		return err
	}
	defer h.watchStream(stream, transfer.To.Node())()
	header := base.AppendUvarints(nil, uint64(transfer.Group), uint64(transfer.From), uint64(transfer.To), transfer.Term, applied.Index, applied.Term)
	if err := writeChunk(stream, append(header, applied.Configuration...)); err != nil {
		return err
	}
	if err := h.sendRecords(stream, pin.GetReader(transfer.Group)); err != nil {
		return err
	}
	if err := writeChunk(stream, nil); err != nil {
		return err
	}
	_, err = readChunk(stream, installTimeout)
	return err
}

func (h *Host) sendRecords(stream net.Conn, reader storage.Reader) error {
	var chunk []byte
	var sendErr error
	sendChunk := func() {
		if sendErr = h.config.Pacer.Wait(h.lifetime, len(chunk)); sendErr == nil {
			sendErr = writeChunk(stream, chunk)
		}
		transferredBytes.Add(float64(len(chunk)))
		chunk = chunk[:0]
	}
	err := reader.Scan(nil, nil, func(key, value []byte) bool {
		if chunk = base.AppendBytes(base.AppendBytes(chunk, key), value); len(chunk) >= transferChunkBytes {
			sendChunk()
		}
		return sendErr == nil
	})
	if err == nil && len(chunk) > 0 {
		sendChunk()
	}
	return errors.Join(err, sendErr)
}

// watchStream closes stream when the host stops, when peer is down, or when closeStream is called.
// A silent peer would otherwise hold a transfer slot until a chunk times out.
func (h *Host) watchStream(stream net.Conn, peer base.NodeID) (closeStream func()) {
	ctx, cancel := context.WithCancel(h.lifetime)
	go func() {
		for isUp := true; isUp && ctx.Err() == nil; isUp = h.IsPeerUp(peer) {
			select {
			case <-ctx.Done():
			case <-time.After(peerTimeout):
			}
		}
		_ = stream.Close()
	}()
	return cancel
}

func (h *Host) receiveState(_ context.Context, from base.NodeID, stream net.Conn) {
	if !h.run(func(*Core) { h.background.Add(1) }) {
		return
	}
	defer h.background.Done()
	defer h.watchStream(stream, from)()
	err := h.stageAndInstall(from, stream)
	if err == nil {
		err = writeChunk(stream, nil)
	}
	if err != nil {
		h.config.Logger.Warn("receiving a state failed", "peer", from, "error", err)
	}
}

func (h *Host) stageAndInstall(from base.NodeID, stream net.Conn) error {
	header, err := readChunk(stream, chunkTimeout)
	if err != nil {
		return err
	}
	decoder := base.NewDecoder(header)
	offer := &Offer{
		Transfer: Transfer{
			Group: base.GroupID(decoder.ReadUvarint()), From: base.ReplicaID(decoder.ReadUvarint()),
			To: base.ReplicaID(decoder.ReadUvarint()), Term: decoder.ReadUvarint(),
		},
		Applied: storage.Applied{Index: decoder.ReadUvarint(), Term: decoder.ReadUvarint(), Configuration: decoder.ReadRest()},
	}
	if decoder.Err() != nil || offer.From.Node() != from || !offer.CanSend(offer.Applied) {
		return fmt.Errorf("malformed header of %d bytes", len(header))
	}
	loader, err := h.config.Engine.NewLoader(offer.Group)
	if err != nil {
		return err
	}
	defer loader.Discard()
	if err := h.receiveRecords(stream, loader); err != nil {
		return err
	}
	if err := loader.Finish(offer.Applied); err != nil {
		return err
	}
	defer h.replicas.lockLifecycle(offer.Group)()
	err = h.runDurably(func(core *Core, done Completer) error {
		offer.Done = done
		core.OfferState(offer)
		return nil
	})
	if err != nil || !offer.IsAccepted() {
		return err
	}
	if err = h.installState(offer, loader); err != nil {
		h.fail(fmt.Errorf("install the state of %s: %w", offer.Group, err))
	}
	return err
}

func (h *Host) receiveRecords(stream net.Conn, loader *storage.Loader) error {
	for {
		chunk, err := readChunk(stream, chunkTimeout)
		if err != nil || len(chunk) == 0 {
			return err
		}
		if err := h.config.Pacer.Wait(h.lifetime, len(chunk)); err != nil {
			return err
		}
		for decoder := base.NewDecoder(chunk); decoder.Len() > 0; {
			key, value := decoder.ReadBytes(), decoder.ReadBytes()
			if err := decoder.Err(); err != nil {
				return err
			}
			if err := loader.Add(key, value); err != nil {
				return err
			}
		}
	}
}

func (h *Host) installState(offer *Offer, loader *storage.Loader) (err error) {
	hosted := h.replicas.get(offer.Group)
	if err := hosted.pool.waitUntilIdle(hosted); err != nil {
		return err
	}
	if err := loader.Install(); err != nil {
		return err
	}
	if err := h.openStateMachine(hosted); err != nil {
		return err
	}
	h.run(func(core *Core) { err = core.FinishInstall(offer) })
	return err
}
