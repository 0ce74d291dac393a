package multiraft

import (
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const replicaBucketCount = 4096

// replicaTable is the registry of hosted replicas, as a hash table with chaining. Every request looks
// up several groups, which takes no lock and one cache miss where a sync.Map has four.
type replicaTable struct {
	buckets [replicaBucketCount]atomic.Pointer[hostedReplica]
	// mutex serializes the changes of buckets and of hostedReplica.next.
	mutex sync.Mutex
	// lifecycle holds a *sync.Mutex per group, which orders creation, installation and removal.
	lifecycle sync.Map
	changes   syncutil.Notifier
}

// findLink returns the replica of group or nil, and the pointer from which it was loaded.
func (t *replicaTable) findLink(group base.GroupID) (*hostedReplica, *atomic.Pointer[hostedReplica]) {
	for link := &t.buckets[group%replicaBucketCount]; ; {
		hosted := link.Load()
		if hosted == nil || hosted.group == group {
			return hosted, link
		}
		link = &hosted.next
	}
}

func (t *replicaTable) get(group base.GroupID) *hostedReplica {
	hosted, _ := t.findLink(group)
	return hosted
}

// put replaces any replica of the same group.
func (t *replicaTable) put(hosted *hostedReplica) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	replaced, link := t.findLink(hosted.group)
	if replaced != nil {
		hosted.next.Store(replaced.next.Load())
	}
	link.Store(hosted)
}

func (t *replicaTable) delete(group base.GroupID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hosted, link := t.findLink(group); hosted != nil {
		link.Store(hosted.next.Load())
	}
}

func (t *replicaTable) listReplicas() (replicas []*hostedReplica) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.buckets {
		for hosted := t.buckets[index].Load(); hosted != nil; hosted = hosted.next.Load() {
			replicas = append(replicas, hosted)
		}
	}
	return replicas
}

func (t *replicaTable) lockLifecycle(group base.GroupID) (unlock func()) {
	value, _ := t.lifecycle.LoadOrStore(group, &sync.Mutex{})
	mutex, _ := value.(*sync.Mutex)
	mutex.Lock()
	return mutex.Unlock
}
