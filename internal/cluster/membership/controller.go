package membership

import (
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// Controller makes the changes of membership and placement during one coordinator term.
type Controller struct {
	*system.Coordinator
	monitor *health.Monitor
}

// NewController returns the Controller for the term of monitor.
func NewController(monitor *health.Monitor) *Controller {
	return &Controller{monitor.Coordinator, monitor}
}

// Listen serves registrations on peers. getController returns nil unless this node is the coordinator.
func Listen(peers *transport.Transport, getController func() *Controller) {
	system.HandleAsCoordinator(peers, getController, registerMethod, (*Controller).handleRegister)
}
