package device

import "syscall"

func (i fileInfo) Sys() any {
	return &syscall.Stat_t{
		Ino: i.number, Size: i.Size(),
		Ctim: syscall.NsecToTimespec(i.changeTime.UnixNano()), Mtim: syscall.NsecToTimespec(i.modificationTime.UnixNano()),
	}
}
