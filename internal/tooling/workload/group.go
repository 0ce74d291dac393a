package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// JoinTimeout is how long the instances of a run wait for each other.
	JoinTimeout      = 5 * time.Minute
	helloTimeout     = 10 * time.Second
	redialInterval   = 200 * time.Millisecond
	clockSampleCount = 16
)

// Instance identifies this process among the Config.InstanceCount processes of a run.
type Instance struct {
	// Index 0 is the hub: it introduces the instances to each other and takes the snapshots.
	Index int
	// HubAddress is where instance 0 listens. Each other instance listens on that port plus its
	// index. A run with one instance needs none.
	HubAddress string
	// SaveReport, if set, receives the unfinished report on instance 0: after the load, and after each check.
	SaveReport func(*Report) error
}

// Validate checks that the instance can be one of instanceCount.
func (i Instance) Validate(instanceCount int) error {
	if i.Index < 0 || i.Index >= instanceCount {
		return fmt.Errorf("instance index %d is not between 0 and %d", i.Index, instanceCount-1)
	}
	if instanceCount > 1 && i.HubAddress == "" {
		return fmt.Errorf("a run with %d instances needs a hub address", instanceCount)
	}
	return nil
}

// group connects every pair of instances, so that none relays the data of the checks.
// They all make the same sequence of calls.
type group struct {
	index, size int
	// start is the origin of the run's time. The instances' origins differ by about one network
	// delay, whatever their wall clocks say. Only latency windows rely on that; the checks do not.
	start time.Time
	links []*link // by instance index; nil for this instance
	// ctx ends when an instance is lost, unless isFinishing is set, after which any instance may exit.
	ctx         context.Context
	cancel      context.CancelCauseFunc
	isFinishing atomic.Bool
	// cuts answers the queries of the other instances.
	cuts    atomic.Pointer[cutReader]
	queries pendingQueries
}

type link struct {
	encoder   *gob.Encoder
	decoder   *gob.Decoder
	inbox     chan envelope // closed when the connection ends
	sendMutex sync.Mutex
}

// greeting is the first message of the instance that dials, which has the higher index.
type greeting struct {
	Index, InstanceCount int
	ListenAddress        string
}

// envelope carries one step of exchangeParts from one instance to another, or else Query or Answer.
type envelope struct {
	SendTime    time.Duration
	Part        []byte
	Query       *queryMessage
	Answer      *answerMessage
	arrivalTime time.Time
}

// newLink closes socket when ctx ends.
func newLink(ctx context.Context, socket net.Conn) *link {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &link{encoder: gob.NewEncoder(socket), decoder: gob.NewDecoder(socket), inbox: make(chan envelope, 1)}
}

func (l *link) sendEnvelope(sent envelope) error {
	l.sendMutex.Lock()
	defer l.sendMutex.Unlock()
	return l.encoder.Encode(sent)
}

// joinGroup returns once all instances are connected. The connections close when ctx ends, and
// cancel is called as soon as one of them breaks.
func joinGroup(ctx context.Context, cancel context.CancelCauseFunc, instance Instance, size int) (*group, error) {
	g := &group{index: instance.Index, size: size, start: time.Now(), links: make([]*link, size), ctx: ctx, cancel: cancel}
	if size == 1 {
		return g, nil
	}
	if err := g.connectInstances(instance.HubAddress); err != nil {
		return nil, fmt.Errorf("connect the instances at %s: %w", instance.HubAddress, err)
	}
	g.start = time.Now()
	for sampleIndex := range clockSampleCount {
		received, err := g.exchangeParts(make([][]byte, size))
		if err != nil {
			return nil, err
		}
		// Each sample is late by the delay of its message, so the earliest is the best.
		sample := received[0].arrivalTime.Add(-received[0].SendTime)
		if !g.isHub() && (sampleIndex == 0 || sample.Before(g.start)) {
			g.start = sample
		}
	}
	return g, nil
}

func (g *group) isHub() bool { return g.index == 0 }

// connectInstances learns the other instances' addresses from the hub, and connects to all of them.
func (g *group) connectInstances(hubAddress string) error {
	ctx, cancel := context.WithTimeout(g.ctx, JoinTimeout)
	defer cancel()
	if g.isHub() {
		return g.introduceInstances(ctx, hubAddress)
	}
	hubSocket, err := dialUntilConnected(ctx, hubAddress)
	if err != nil {
		return err
	}
	hub := newLink(g.ctx, hubSocket)
	address := net.TCPAddr{IP: hubSocket.LocalAddr().(*net.TCPAddr).IP, Port: hubSocket.RemoteAddr().(*net.TCPAddr).Port + g.index}
	listener, err := listenUntilDone(ctx, address.String())
	if err != nil {
		return err
	}
	hello := greeting{g.index, g.size, address.String()}
	var addresses []string
	if err := errors.Join(hub.encoder.Encode(hello), hub.decoder.Decode(&addresses)); err != nil {
		return fmt.Errorf("instance 0 left the run: %w", err)
	}
	g.addLink(0, hub)
	for index := 1; index < g.index; index++ {
		socket, err := (&net.Dialer{Timeout: helloTimeout}).DialContext(ctx, "tcp", addresses[index])
		if err != nil {
			return fmt.Errorf("dial instance %d: %w", index, err)
		}
		g.addLink(index, newLink(g.ctx, socket))
		if err := g.links[index].encoder.Encode(hello); err != nil {
			return err
		}
	}
	_, err = g.acceptInstances(ctx, listener)
	return err
}

func (g *group) introduceInstances(ctx context.Context, hubAddress string) error {
	listener, err := listenUntilDone(ctx, hubAddress)
	if err != nil {
		return err
	}
	addresses, err := g.acceptInstances(ctx, listener)
	if err != nil {
		return err
	}
	return g.visitLinks(func(_ int, peer *link) error { return peer.encoder.Encode(addresses) })
}

func listenUntilDone(ctx context.Context, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = listener.Close() })
	}
	return listener, err
}

func dialUntilConnected(ctx context.Context, address string) (net.Conn, error) {
	for {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil || syncutil.Sleep(ctx, redialInterval) != nil {
			return socket, err
		}
	}
}

// acceptInstances accepts the instances with higher indexes, and returns their addresses by index.
func (g *group) acceptInstances(ctx context.Context, listener net.Listener) ([]string, error) {
	addresses := make([]string, g.size)
	for joinedCount := g.index + 1; joinedCount < g.size; joinedCount++ {
		socket, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("%d of %d instances joined: %w", joinedCount, g.size, cmp.Or(context.Cause(ctx), err))
		}
		accepted := newLink(g.ctx, socket)
		var hello greeting
		timer := time.AfterFunc(helloTimeout, func() { _ = socket.Close() })
		err = accepted.decoder.Decode(&hello)
		timer.Stop()
		switch {
		case err != nil:
			return nil, fmt.Errorf("read the greeting of %s: %w", socket.RemoteAddr(), err)
		case hello.InstanceCount != g.size:
			return nil, fmt.Errorf("instance %d has instance count %d, expected %d", hello.Index, hello.InstanceCount, g.size)
		case hello.Index <= g.index || hello.Index >= g.size || g.links[hello.Index] != nil:
			return nil, fmt.Errorf("%s has instance index %d, which is taken or not between %d and %d", socket.RemoteAddr(), hello.Index, g.index+1, g.size-1)
		}
		addresses[hello.Index] = hello.ListenAddress
		g.addLink(hello.Index, accepted)
	}
	return addresses, nil
}

func (g *group) addLink(index int, peer *link) {
	g.links[index] = peer
	go g.readEnvelopes(index, peer)
}

// exchangeParts sends parts[i] to instance i. It returns only after every instance has called it.
func (g *group) exchangeParts(parts [][]byte) ([]envelope, error) {
	received := make([]envelope, g.size)
	received[g.index].Part = parts[g.index]
	return received, g.visitLinks(func(index int, peer *link) error {
		if err := peer.sendEnvelope(envelope{SendTime: time.Since(g.start), Part: parts[index]}); err != nil {
			return fmt.Errorf("instance %d left the run: %w", index, err)
		}
		next, isOpen := <-peer.inbox
		if !isOpen {
			return fmt.Errorf("instance %d left the run", index)
		}
		received[index] = next
		return nil
	})
}

func (g *group) readEnvelopes(index int, source *link) {
	defer close(source.inbox)
	for {
		var received envelope
		if err := source.decoder.Decode(&received); err != nil {
			if !g.isFinishing.Load() {
				g.cancel(fmt.Errorf("instance %d left the run: %w", index, err))
			}
			return
		}
		if received.Query != nil {
			go g.serveQuery(source, received.Query)
			continue
		}
		if received.Answer != nil {
			g.queries.deliverAnswer(received.Answer)
			continue
		}
		received.arrivalTime = time.Now()
		select {
		case source.inbox <- received:
		case <-g.ctx.Done():
			return
		}
	}
}

func (g *group) visitLinks(visit func(index int, peer *link) error) error {
	var visits errgroup.Group
	for index, peer := range g.links {
		if peer != nil {
			visits.Go(func() error { return visit(index, peer) })
		}
	}
	return visits.Wait()
}

// exchange sends values[i] to instance i, where values is long enough, and returns the value that
// each instance sent to this one. Missing values are zero.
func exchange[T any](g *group, values []T) ([]T, error) {
	if g.size == 1 {
		return append(values, make([]T, 1-len(values))...), nil
	}
	parts := make([][]byte, g.size)
	for index, value := range values {
		var buffer bytes.Buffer
		if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
			return nil, err
		}
		parts[index] = buffer.Bytes()
	}
	received, err := g.exchangeParts(parts)
	if err != nil {
		return nil, err
	}
	results := make([]T, g.size)
	for index, message := range received {
		if len(message.Part) > 0 {
			if err := gob.NewDecoder(bytes.NewReader(message.Part)).Decode(&results[index]); err != nil {
				return nil, fmt.Errorf("decode a message of instance %d: %w", index, err)
			}
		}
	}
	return results, nil
}

// broadcast returns the hub's value on every instance.
func broadcast[T any](g *group, value T) (T, error) {
	var values []T
	for len(values) < g.size && g.isHub() {
		values = append(values, value)
	}
	results, err := exchange(g, values)
	if err != nil {
		return value, err
	}
	return results[0], nil
}

// gather returns every instance's value on the hub, and zero values elsewhere.
func gather[T any](g *group, value T) ([]T, error) { return exchange(g, []T{value}) }

// synchronize returns once every instance has called it.
func (g *group) synchronize() error {
	_, err := exchange[bool](g, nil)
	return err
}
