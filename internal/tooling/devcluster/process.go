package devcluster

import (
	"os/exec"
	"runtime"
	"sync"
	"time"
)

// getSpawnQueue returns the queue of a goroutine that owns an operating system thread for the
// life of the process. Linux sends the parent-death signal when the forking thread exits.
var getSpawnQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for spawn := range queue {
			spawn()
		}
	}()
	return queue
})

// StartProcess starts command in a process group of its own, so that a terminal's SIGINT reaches
// only this process. On Linux the child is killed when this process ends for any reason.
func StartProcess(command *exec.Cmd) error { return startWithTimerSlack(command, 0) }

func startWithTimerSlack(command *exec.Cmd, timerSlack time.Duration) error {
	attributes := newProcessAttributes()
	if command.SysProcAttr != nil {
		attributes.Credential = command.SysProcAttr.Credential
	}
	command.SysProcAttr = attributes
	result := make(chan error)
	getSpawnQueue() <- func() {
		setTimerSlack(timerSlack)
		result <- command.Start()
	}
	return <-result
}
