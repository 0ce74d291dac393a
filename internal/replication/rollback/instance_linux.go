package rollback

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ReadInstanceID returns a value that no copy of the directory statePath shares, not even one on a clone of its volume.
// It changes when the machine restarts or the volume is attached again, and is "" if the kernel offers none.
// The format is that of release 0.2.1.
func ReadInstanceID(statePath string) string {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var status unix.Statx_t
	if err != nil || unix.Statx(unix.AT_FDCWD, statePath, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MNT_ID_UNIQUE, &status) != nil ||
		status.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	prefix := fmt.Sprintf("boot=%s device=%d:%d inode=%d birth_time=%d.%09d",
		bytes.TrimSpace(bootID), status.Dev_major, status.Dev_minor, status.Ino, status.Btime.Sec, status.Btime.Nsec)
	// The kernel reuses device numbers, but neither of the following numbers. Only the first survives a new container.
	for _, name := range [...]string{"diskseq", "../diskseq"} { // A partition has that of its disk.
		if sequence, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/%s", status.Dev_major, status.Dev_minor, name)); err == nil {
			return fmt.Sprintf("%s disk_sequence=%s", prefix, bytes.TrimSpace(sequence))
		}
	}
	if status.Mask&unix.STATX_MNT_ID_UNIQUE != 0 {
		return fmt.Sprintf("%s mount=%d", prefix, status.Mnt_id)
	}
	return ""
}
