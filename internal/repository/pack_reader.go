package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/base"
)

// packReader reads the plaintext of a pack. It is not safe for concurrent use.
type packReader struct {
	ctx    context.Context
	source *PieceReader
	pack   Pack
	// readPackCache is nil if the reads go straight to the repository.
	readPackCache PackCacheFunc

	// The remaining fields are used only if the pack is encrypted.
	decrypter io.ReaderAt
	// window caches the ciphertext at windowOffset, because age reads one chunk at a time.
	window       []byte
	windowOffset int64
	// headerBytes is 0 while the decrypter is being opened. Format 1 does not store it.
	headerBytes int64
	// The current call needs the chunks at the offsets firstChunk to lastChunk.
	firstChunk, lastChunk int64
	// allowance is the number of ciphertext bytes that age may still read in the current call.
	allowance int64
	// readErr is the last driver error. It distinguishes an I/O failure from a decryption failure.
	readErr error
}

// chunkKey names the header or a chunk of an encrypted pack by its offset.
type chunkKey struct {
	pack   Pack
	offset int64
}

func (p *packReader) readPlaintext(buffer []byte, offset int64) error {
	if p.pack.KeyID == "" {
		return p.readStoredBytes(buffer, offset)
	}
	if p.decrypter == nil {
		if err := p.openDecrypter(); err != nil {
			return err
		}
	}
	p.firstChunk = p.headerBytes + offset/agePlaintextBytes*ageChunkBytes
	p.lastChunk = p.headerBytes + (offset+int64(len(buffer))-1)/agePlaintextBytes*ageChunkBytes
	p.allowance = p.lastChunk - p.firstChunk + ageChunkBytes
	if count, err := p.decrypter.ReadAt(buffer, offset); count < len(buffer) {
		return p.classifyError(err)
	}
	return nil
}

func (p *packReader) openDecrypter() error {
	identities := p.source.identities
	if len(identities) == 0 {
		return fmt.Errorf("%w: the pack is encrypted for key id %s; pass --identity-file", ErrWrongKey, p.pack.KeyID)
	}
	p.allowance = maxAgeOpenBytes
	decrypter, plaintextBytes, err := age.DecryptReaderAt(p, p.pack.Size, identities...)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return fmt.Errorf("%w: the pack is encrypted for key id %s, and none of the %d keys from --identity-file matches", ErrWrongKey, p.pack.KeyID, len(identities))
	}
	if err != nil {
		return p.classifyError(err)
	}
	chunkCount := max(1, (plaintextBytes+agePlaintextBytes-1)/agePlaintextBytes)
	p.decrypter, p.headerBytes = decrypter, p.pack.Size-plaintextBytes-chunkCount*(ageChunkBytes-agePlaintextBytes)
	return nil
}

func (p *packReader) classifyError(ageErr error) error {
	if p.readErr != nil {
		return p.readErr
	}
	return fmt.Errorf("decrypt: %w: %w", ageErr, base.ErrCorrupt)
}

// ReadAt gives age the ciphertext. age reads only below the size of the pack. What opens the pack, and the
// chunks at the ends of a read, are cached, because the neighboring reads need them too.
func (p *packReader) ReadAt(buffer []byte, offset int64) (int, error) {
	length := int64(len(buffer))
	p.allowance -= length
	if p.allowance < 0 {
		return 0, fmt.Errorf("age header exceeds %d bytes", maxAgeOpenBytes)
	}
	chunks := p.source.caches.chunks
	isShared := chunks != nil && (p.decrypter == nil || offset == p.firstChunk || offset == p.lastChunk)
	if !isShared {
		data, err := p.readCiphertext(offset, length)
		return copy(buffer, data), err
	}
	data, err := chunks.LoadValue(chunkKey{p.pack, offset}, func() ([]byte, error) {
		data, err := p.readCiphertext(offset, length)
		return slices.Clone(data), err
	})
	if err == nil && len(data) < len(buffer) {
		data, err = p.readCiphertext(offset, length)
	}
	return copy(buffer, data), err
}

// readCiphertext returns stored bytes from the window. It refills that with the rest of the current call.
func (p *packReader) readCiphertext(offset, length int64) ([]byte, error) {
	if offset < p.windowOffset || offset+length > p.windowOffset+int64(len(p.window)) {
		end := p.lastChunk
		if p.decrypter != nil && p.source.caches.chunks.GetValue(chunkKey{p.pack, end}) == nil {
			end += ageChunkBytes
		}
		windowLength := int(max(length, min(end, p.pack.Size)-offset))
		p.window, p.windowOffset = slices.Grow(p.window[:0], windowLength)[:windowLength], offset
		p.readErr = p.readStoredBytes(p.window, offset)
		if p.readErr != nil {
			p.window = nil
			return nil, p.readErr
		}
	}
	return p.window[offset-p.windowOffset:][:length], nil
}
