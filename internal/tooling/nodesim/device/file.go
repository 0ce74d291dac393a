package device

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is the unit that a power loss leaves either old or new.
const sectorBytes = 512

type byteRange struct{ start, end int }

type inode struct {
	number                       uint64
	isDirectory                  bool
	changeTime, modificationTime time.Time
	data, syncedData             []byte
	// unsynced lists the ranges in which data may differ from syncedData.
	unsynced []byteRange
}

func newInode(isDirectory bool) *inode {
	return &inode{number: rand.Uint64(), isDirectory: isDirectory, changeTime: time.Now(), modificationTime: time.Now()}
}

// clone returns a synced inode that has about keptFraction of the unsynced sectors.
func (i *inode) clone(keptFraction float64) *inode {
	cloned := *i
	cloned.data, cloned.unsynced = bytes.Clone(i.syncedData), nil
	for _, written := range i.unsynced {
		for start := written.start / sectorBytes * sectorBytes; start < written.end; start += sectorBytes {
			if rand.Float64() < keptFraction {
				cloned.data = overwriteBytes(cloned.data, start, i.data[start:min(start+sectorBytes, len(i.data))])
			}
		}
	}
	cloned.syncedData = bytes.Clone(cloned.data)
	return &cloned
}

// overwriteBytes copies source to offset of target, which it extends with zeros if necessary.
func overwriteBytes(target []byte, offset int, source []byte) []byte {
	target = append(target, make([]byte, max(0, offset+len(source)-len(target)))...)
	copy(target[offset:], source)
	return target
}

// file implements vfs.File.
type file struct {
	disk   *Disk
	inode  *inode
	name   string
	offset int64
}

func (*file) Close() error                 { return nil }
func (*file) Preallocate(_, _ int64) error { return nil }
func (*file) Prefetch(_, _ int64) error    { return nil }
func (*file) SyncTo(int64) (bool, error)   { return false, nil }
func (*file) Fd() uintptr                  { return vfs.InvalidFd }
func (f *file) SyncData() error            { return f.Sync() }

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	count := copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.inode.data = overwriteBytes(f.inode.data, int(offset), data)
	f.inode.unsynced = append(f.inode.unsynced, byteRange{int(offset), int(offset) + len(data)})
	f.inode.changeTime, f.inode.modificationTime = time.Now(), time.Now()
	return len(data), nil
}

func (f *file) Sync() error {
	d := f.disk
	d.mutex.Lock()
	delay := max(time.Until(d.stallEndTime), minSyncDelay+rand.N(4*minSyncDelay))
	d.mutex.Unlock()
	time.Sleep(delay)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f.inode.isDirectory {
		for _, change := range d.journal {
			change(d.synced)
		}
		d.journal = nil
	}
	for _, written := range f.inode.unsynced {
		f.inode.syncedData = overwriteBytes(f.inode.syncedData, written.start, f.inode.data[written.start:written.end])
	}
	f.inode.unsynced = nil
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return fileInfo{f.name, *f.inode}, nil
}

type fileInfo struct {
	name string
	inode
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return int64(len(i.data)) }
func (i fileInfo) ModTime() time.Time   { return i.modificationTime }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
