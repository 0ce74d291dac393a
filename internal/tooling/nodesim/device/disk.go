package device

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskBytes    = 100 << 30
	minSyncDelay = 200 * time.Microsecond
)

// namespace maps clean absolute paths to files and directories.
type namespace map[string]*inode

// listTree returns root and the paths below it, in ascending order.
func (n namespace) listTree(root string) (names []string) {
	prefix := strings.TrimSuffix(root, "/") + "/"
	for name := range n {
		if name == root || strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Disk is a vfs.FS that knows what a power loss would leave of it. Changes of directories become
// durable in order, at the latest with a sync of any directory. Data needs a sync of its file.
type Disk struct {
	// mutex guards the disk and its inodes.
	mutex           sync.Mutex
	current, synced namespace
	// journal has the changes that lead from synced to current.
	journal      []func(namespace)
	stallEndTime time.Time
	fullEndTime  time.Time
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return newDiskWith(namespace{"/": newInode(true)}) }

func newDiskWith(names namespace) *Disk { return &Disk{current: names, synced: maps.Clone(names)} }

func cloneDisk(names namespace, cloneInode func(*inode) *inode) *Disk {
	clones, cloned := map[*inode]*inode{}, namespace{}
	for _, name := range names.listTree("/") {
		original := names[name]
		if clones[original] == nil {
			clones[original] = cloneInode(original)
		}
		cloned[name] = clones[original]
	}
	return newDiskWith(cloned)
}

// CloneAfterPowerLoss returns the disk as a power loss or a volume snapshot could leave it now: with
// a prefix of the journal, and with none or a random part of the unsynced sectors.
func (d *Disk) CloneAfterPowerLoss(random *rand.Rand) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names, keptFraction := maps.Clone(d.synced), max(0, 2*random.Float64()-1)
	for _, change := range d.journal[:int(keptFraction*float64(len(d.journal)+1))] {
		change(names)
	}
	return cloneDisk(names, func(original *inode) *inode { return original.clone(keptFraction) })
}

// Clone returns the disk with all its writes, as the end of a process leaves it.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return cloneDisk(d.current, func(original *inode) *inode { return original.clone(1) })
}

// CopyFiles returns a disk with the same contents in new inodes, as cp makes it.
func (d *Disk) CopyFiles() *Disk {
	copied := d.Clone()
	for _, file := range copied.current {
		file.number, file.changeTime, file.modificationTime = rand.Uint64(), time.Now(), time.Now()
	}
	return copied
}

// Stall blocks every sync for duration.
func (d *Disk) Stall(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stallEndTime = time.Now().Add(duration)
}

// ReportNearlyFull makes GetDiskUsage report little free space for duration. Writes still succeed.
func (d *Disk) ReportNearlyFull(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fullEndTime = time.Now().Add(duration)
}

// FlipBit damages a random file that matches pattern, and returns its path, or "" if there is none.
func (d *Disk) FlipBit(random *rand.Rand, pattern string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names := slices.DeleteFunc(d.current.listTree("/"), func(name string) bool {
		isMatch, _ := path.Match(pattern, name)
		return !isMatch || len(d.current[name].syncedData) == 0
	})
	if len(names) == 0 {
		return ""
	}
	name := names[random.IntN(len(names))]
	file := d.current[name]
	offset := random.IntN(len(file.syncedData))
	file.data[offset] ^= 1
	file.syncedData[offset] ^= 1
	return name
}

func (d *Disk) applyChange(change func(namespace)) {
	change(d.current)
	d.journal = append(d.journal, change)
}

func (d *Disk) addEntry(name string, added *inode) error {
	if d.current[path.Dir(name)] == nil {
		return &fs.PathError{Op: "create", Path: name, Err: syscall.ENOENT}
	}
	d.applyChange(func(names namespace) { names[name] = added })
	return nil
}

func (d *Disk) openFile(name string, mayCreate, mustCreate bool) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	name = path.Clean(name)
	if mustCreate || mayCreate && d.current[name] == nil {
		if err := d.addEntry(name, newInode(false)); err != nil {
			return nil, err
		}
	}
	if d.current[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
	}
	return &file{disk: d, inode: d.current[name], name: path.Base(name)}, nil
}

// The following methods implement vfs.FS.

func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openFile(name, true, true)
}

func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(name, false, false)
}

func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(name, true, false)
}

func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }
func (d *Disk) Lock(name string) (io.Closer, error)   { return d.openFile(name, true, false) }
func (*Disk) PathBase(name string) string             { return path.Base(name) }
func (*Disk) PathJoin(elements ...string) string      { return path.Join(elements...) }
func (*Disk) PathDir(name string) string              { return path.Dir(name) }
func (*Disk) Unwrap() vfs.FS                          { return nil }

func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.Open(newName)
}

func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// accessTree calls access with the result of listTree, unless root is absent.
func (d *Disk) accessTree(operation, root string, access func(names []string) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var err error = syscall.ENOENT
	if names := d.current.listTree(path.Clean(root)); len(names) > 0 {
		err = access(names)
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: root, Err: err}
	}
	return nil
}

func (d *Disk) Link(oldName, newName string) error {
	return d.accessTree("link", oldName, func(names []string) error {
		if d.current[path.Clean(newName)] != nil {
			return syscall.EEXIST
		}
		return d.addEntry(path.Clean(newName), d.current[names[0]])
	})
}

func (d *Disk) Rename(oldName, newName string) error {
	return d.accessTree("rename", oldName, func(moved []string) error {
		if d.current[path.Dir(newName)] == nil {
			return syscall.ENOENT
		}
		d.current[moved[0]].changeTime = time.Now()
		d.applyChange(func(names namespace) {
			for _, name := range moved {
				entry := names[name]
				delete(names, name)
				names[path.Join(newName, name[len(moved[0]):])] = entry
			}
		})
		return nil
	})
}

func (d *Disk) Remove(name string) error {
	return d.accessTree("remove", name, func(names []string) error {
		if len(names) > 1 {
			return syscall.ENOTEMPTY
		}
		return d.removeEntries(names)
	})
}

func (d *Disk) RemoveAll(name string) error {
	_ = d.accessTree("remove", name, d.removeEntries) // It fails only if name is absent.
	return nil
}

func (d *Disk) removeEntries(removed []string) error {
	for _, name := range slices.Backward(removed) {
		d.applyChange(func(names namespace) { delete(names, name) })
	}
	return nil
}

func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	directory := "/"
	for element := range strings.SplitSeq(name, "/") {
		if directory = path.Join(directory, element); d.current[directory] == nil {
			_ = d.addEntry(directory, newInode(true)) // Its parent exists.
		}
	}
	return nil
}

func (d *Disk) List(directory string) (children []string, err error) {
	err = d.accessTree("list", directory, func(names []string) error {
		for _, name := range names[1:] {
			if path.Dir(name) == names[0] {
				children = append(children, path.Base(name))
			}
		}
		return nil
	})
	return children, err
}

func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var freeBytes uint64 = diskBytes
	if time.Now().Before(d.fullEndTime) {
		freeBytes = 64 << 20
	}
	return vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: diskBytes, UsedBytes: diskBytes - freeBytes}, nil
}
