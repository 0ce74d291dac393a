package workload

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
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
	// Index 0 is the hub: it listens, takes the snapshots and relays all messages.
	Index int
	// HubAddress is where instance 0 listens. A run with one instance needs none.
	HubAddress string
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

// group connects the instances of a run. They all make the same sequence of calls.
type group struct {
	index, size int
	// start is the origin of the run's time. The instances' origins differ by about one network
	// delay, whatever their wall clocks say. Only latency windows rely on that; the checks do not.
	start time.Time
	links []*link // on the hub by instance index, with a nil first element; elsewhere only the hub
	// ctx ends when an instance is lost, unless isFinishing is set, after which any instance may exit.
	ctx         context.Context
	cancel      context.CancelCauseFunc
	isFinishing atomic.Bool
}

type link struct {
	encoder *gob.Encoder
	decoder *gob.Decoder
	inbox   chan envelope // closed when the connection ends
}

// envelope carries one part for each instance to the hub, and one part from each instance back.
type envelope struct {
	Index   int
	HubTime time.Duration
	Parts   [][]byte
}

// newLink closes socket when ctx ends.
func newLink(ctx context.Context, socket net.Conn) *link {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &link{gob.NewEncoder(socket), gob.NewDecoder(socket), make(chan envelope, 1)}
}

// joinGroup returns once all instances are connected. The connections close when ctx ends, and
// cancel is called as soon as one of them breaks.
func joinGroup(ctx context.Context, cancel context.CancelCauseFunc, instance Instance, size int) (*group, error) {
	g := &group{index: instance.Index, size: size, start: time.Now(), ctx: ctx, cancel: cancel}
	if size == 1 {
		return g, nil
	}
	connect := g.dialHub
	if g.isHub() {
		connect = g.acceptInstances
	}
	if err := connect(ctx, instance.HubAddress); err != nil {
		return nil, fmt.Errorf("connect the instances at %s: %w", instance.HubAddress, err)
	}
	for sampleIndex := range clockSampleCount {
		received, err := g.exchangeParts(make([][]byte, size))
		if err != nil {
			return nil, err
		}
		// Each sample is late by the delay of its message, so the earliest is the best.
		if sample := time.Now().Add(-received.HubTime); !g.isHub() && (sampleIndex == 0 || sample.Before(g.start)) {
			g.start = sample
		}
	}
	return g, nil
}

func (g *group) isHub() bool { return g.index == 0 }

func (g *group) acceptInstances(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	joinContext, cancel := context.WithTimeout(ctx, JoinTimeout)
	defer cancel()
	context.AfterFunc(joinContext, func() { _ = listener.Close() })
	g.links = make([]*link, g.size)
	for joinedCount := 1; joinedCount < g.size; joinedCount++ {
		socket, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d instances joined: %w", joinedCount, g.size, context.Cause(joinContext))
		}
		accepted := newLink(ctx, socket)
		var hello envelope
		timer := time.AfterFunc(helloTimeout, func() { _ = socket.Close() })
		err = accepted.decoder.Decode(&hello)
		timer.Stop()
		if err != nil {
			return fmt.Errorf("read the greeting of %s: %w", socket.RemoteAddr(), err)
		}
		if hello.Index < 1 || hello.Index >= g.size || g.links[hello.Index] != nil {
			return fmt.Errorf("%s has instance index %d, which is taken or not between 1 and %d", socket.RemoteAddr(), hello.Index, g.size-1)
		}
		g.links[hello.Index] = accepted
		go g.readEnvelopes(hello.Index, accepted)
	}
	g.start = time.Now()
	return nil
}

func (g *group) dialHub(ctx context.Context, address string) error {
	dialer := net.Dialer{Deadline: time.Now().Add(JoinTimeout)}
	for {
		socket, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			g.links = []*link{newLink(ctx, socket)}
			go g.readEnvelopes(0, g.links[0])
			return g.links[0].encoder.Encode(envelope{Index: g.index})
		}
		if ctx.Err() != nil || time.Now().After(dialer.Deadline) {
			return err
		}
		time.Sleep(redialInterval)
	}
}

// exchangeParts sends parts[i] to instance i. It returns only after every instance has called it.
func (g *group) exchangeParts(parts [][]byte) (received envelope, err error) {
	if !g.isHub() {
		if err = g.links[0].encoder.Encode(envelope{Parts: parts}); err == nil {
			received, err = g.receive(0)
		}
		return received, err
	}
	sent := make([]envelope, g.size)
	sent[0].Parts = parts
	if err := g.visitLinks(func(index int) (err error) { sent[index], err = g.receive(index); return err }); err != nil {
		return received, err
	}
	collectParts := func(index int) (result envelope) {
		for _, source := range sent {
			result.Parts = append(result.Parts, source.Parts[index])
		}
		result.HubTime = time.Since(g.start)
		return result
	}
	return collectParts(0), g.visitLinks(func(index int) error { return g.links[index].encoder.Encode(collectParts(index)) })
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
		select {
		case source.inbox <- received:
		case <-g.ctx.Done():
			return
		}
	}
}

func (g *group) receive(index int) (envelope, error) {
	received, isOpen := <-g.links[index].inbox
	if !isOpen {
		return received, fmt.Errorf("instance %d left the run", index)
	}
	if len(received.Parts) != g.size {
		return received, fmt.Errorf("instance %d has instance count %d, expected %d", index, len(received.Parts), g.size)
	}
	return received, nil
}

func (g *group) visitLinks(visit func(index int) error) error {
	var visits errgroup.Group
	for index := 1; index < g.size; index++ {
		visits.Go(func() error { return visit(index) })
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
	for index, part := range received.Parts {
		if len(part) > 0 {
			if err := gob.NewDecoder(bytes.NewReader(part)).Decode(&results[index]); err != nil {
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
