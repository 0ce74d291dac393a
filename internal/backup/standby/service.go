package standby

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Config connects the package to its node.
type Config struct {
	Member   *cluster.Member
	Admin    *admin.Server
	Follower *follow.Service
	// Certificates is nil without TLS.
	Certificates *auth.Certificates
	Dial         func(ctx context.Context, network, address string) (net.Conn, error)
	Metrics      prometheus.Registerer
	Logger       *slog.Logger
}

type service struct {
	Config
	mutex sync.Mutex
	// coordinator is that of this node's latest term, or nil.
	coordinator *coordinator
}

// Register adds the routes, the metrics and the coordinator's tasks to a node. Call it before Member.Start.
func Register(config Config) {
	s := &service{Config: config}
	handleRoute(s, DescribeRoute, (*coordinator).handleDescribe)
	handleRoute(s, InviteRoute, (*coordinator).handleInvite)
	handleRoute(s, RegisterRoute, (*coordinator).handleRegister)
	handleRoute(s, StartRoute, (*coordinator).handleStart)
	handleRoute(s, PromoteRoute, (*coordinator).handlePromote)
	handleRoute(s, SwitchoverRoute, (*coordinator).handleSwitchover)
	handleRoute(s, DetachRoute, (*coordinator).handleDetach)
	handleRoute(s, StatusRoute, (*coordinator).handleStatus)
	exchangeRoute.HandleWithoutUser(s.Admin, s.authenticatePeer, bindCoordinator(s, (*coordinator).handleExchange))
	s.Metrics.MustRegister(s)
	s.Member.AddStatusSection("standby", func(ctx context.Context, term *cluster.Coordinator) (json.RawMessage, error) {
		status, err := s.getStatus(ctx, term)
		if err != nil {
			return nil, err
		}
		return json.Marshal(status)
	})
	for _, task := range []func(*coordinator, context.Context){(*coordinator).runSteps, (*coordinator).runExchanges, (*coordinator).watchOutcomes, (*coordinator).recordPendingFences} {
		s.Member.RunAsCoordinator(func(ctx context.Context, term *cluster.Coordinator) {
			if c, err := s.getCoordinator(term); err == nil {
				task(c, ctx)
			}
		})
	}
}

// getCoordinator returns the one coordinator of term, which may be nil.
func (s *service) getCoordinator(term *cluster.Coordinator) (*coordinator, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term == nil || term.Context().Err() != nil {
		return nil, system.ErrNotCoordinator
	}
	if s.coordinator == nil || s.coordinator.term != term {
		s.coordinator = &coordinator{Config: s.Config, term: term}
	}
	return s.coordinator, nil
}

func (s *service) getStatus(ctx context.Context, term *cluster.Coordinator) (Status, error) {
	c, err := s.getCoordinator(term)
	if err != nil {
		return Status{}, err
	}
	return c.handleStatus(ctx, admin.Empty{})
}

// authenticatePeer runs on any node, so that only the other site can make one call the coordinator.
func (s *service) authenticatePeer(signed signedMessage) error {
	current := s.Member.GetTopology()
	if current == nil {
		return admin.Errorf(admin.ErrUnavailable, "%w", system.ErrNotInitialized)
	}
	return signed.checkSignature(current.Documents[peerKeyKey])
}

func handleRoute[Request, Response any](s *service, route admin.Route[Request, Response], handle func(*coordinator, context.Context, Request) (Response, error)) {
	route.Handle(s.Admin, bindCoordinator(s, handle))
}

// bindCoordinator confirms the leadership before every answer, so that a deposed coordinator neither grants nor refuses.
func bindCoordinator[Request, Response any](s *service, handle func(*coordinator, context.Context, Request) (Response, error)) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (response Response, err error) {
		c, err := s.getCoordinator(s.Member.GetCoordinator())
		if err != nil {
			return response, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.term.Context(), cancel)()
		response, err = handle(c, ctx, request)
		return response, cmp.Or(c.term.Confirm(), err)
	}
}
