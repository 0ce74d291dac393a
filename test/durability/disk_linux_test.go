package durability

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	// imageBytes is the least that mkfs.xfs accepts. An image is sparse.
	imageBytes = 300 << 20
	// shutdownRequest is EXT4_IOC_SHUTDOWN and XFS_IOC_GOINGDOWN.
	shutdownRequest        = 0x8004587d
	shutdownWithoutFlushes = 2
)

// disk is a file system on a loop device whose image is in memory.
type disk struct {
	t         *testing.T
	image     *os.File
	directory string
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createImage returns a copy of source, or zeros if source is nil.
func createImage(t *testing.T, source *os.File) *os.File {
	descriptor, err := unix.MemfdCreate("image", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	mustSucceed(t, err)
	image := os.NewFile(uintptr(descriptor), "image")
	mustSucceed(t, image.Truncate(imageBytes))
	for end := int64(0); source != nil; {
		start, err := source.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		}
		end, err = source.Seek(start, unix.SEEK_HOLE)
		mustSucceed(t, err)
		_, err = io.Copy(io.NewOffsetWriter(image, start), io.NewSectionReader(source, start, end-start))
		mustSucceed(t, err)
	}
	return image
}

// formatImage returns an image with an empty file system.
func formatImage(t *testing.T) *os.File {
	if *roundCount == 0 {
		t.Skip("needs -rounds, and root for loop devices")
	}
	image := createImage(t, nil)
	t.Cleanup(func() { _ = image.Close() })
	arguments := map[string][]string{"ext4": {"-b", "4096", "-E", "lazy_itable_init=0", "-J", "size=8"}}[*fileSystemType]
	command := exec.Command("mkfs."+*fileSystemType, append(arguments, "-q", "/dev/fd/3")...)
	command.ExtraFiles = []*os.File{image}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", command, err, output)
	}
	return image
}

// mountCopy mounts a copy of image at directory. The caller calls close.
func mountCopy(t *testing.T, image *os.File, directory string) *disk {
	d := &disk{t: t, image: createImage(t, image), directory: directory}
	control, err := os.Open("/dev/loop-control")
	mustSucceed(t, err)
	defer func() { _ = control.Close() }()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		mustSucceed(t, err)
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if errors.Is(err, unix.ENXIO) {
			continue // Another process is detaching the device.
		}
		mustSucceed(t, err)
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(d.image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if errors.Is(err, unix.EBUSY) {
			_ = device.Close() // Another process has taken the device.
			continue
		}
		mustSucceed(t, err)
		options := map[string]string{"xfs": "nouuid"}[*fileSystemType]
		mustSucceed(t, errors.Join(unix.Mount(device.Name(), directory, *fileSystemType, 0, options), device.Close()))
		return d
	}
}

func (d *disk) close() {
	mustSucceed(d.t, errors.Join(unix.Unmount(d.directory, unix.MNT_DETACH), d.image.Close()))
}

// remount recovers the file system from what has reached the image.
func (d *disk) remount() {
	mustSucceed(d.t, unix.Unmount(d.directory, unix.MNT_DETACH))
	defer func(image *os.File) { _ = image.Close() }(d.image)
	*d = *mountCopy(d.t, d.image, d.directory)
}

// failWrites makes the device fail all further writes. It keeps the earlier ones.
func (d *disk) failWrites() error {
	_, err := unix.FcntlInt(d.image.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE)
	return err
}

// shutDown aborts the journal without committing it.
func (d *disk) shutDown() error {
	root, err := os.Open(d.directory)
	if err != nil {
		return err
	}
	return errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownWithoutFlushes), root.Close())
}
