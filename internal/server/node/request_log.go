package node

import (
	"encoding/json"
	"sync"

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

const requestLogKey = "admin/requests"

// requestLog keeps the admin server's recent requests in the system group.
type requestLog struct {
	member *cluster.Member
	mutex  sync.Mutex
}

// updateLog implements admin.Options.UpdateRequestLog.
func (l *requestLog) updateLog(edit func([]admin.LoggedRequest) (_ []admin.LoggedRequest, isChanged bool)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	coordinator := l.member.GetCoordinator()
	if coordinator == nil {
		return system.ErrNotCoordinator
	}
	var requests []admin.LoggedRequest
	document, isFound, err := coordinator.Get(requestLogKey)
	if err == nil && isFound {
		err = json.Unmarshal(document.Value, &requests)
	}
	if err != nil {
		return err
	}
	requests, isChanged := edit(requests)
	if !isChanged {
		return nil
	}
	value, err := json.Marshal(requests)
	if err != nil {
		return err
	}
	return coordinator.Update(system.Update{Puts: []system.Put{{Key: requestLogKey, Value: value}}})
}
