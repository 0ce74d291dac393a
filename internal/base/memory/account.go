// Package memory divides a node's memory among its consumers, which reserve bytes before they
// allocate them.
package memory

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
)

// Account bounds the memory of one consumer. Its methods are safe for concurrent use. A nil *Account
// is unlimited.
//
// A reservation of more than half of the limit is granted once half of the limit is free. Every
// legal request can thus proceed, and at most one exceeds the limit at a time.
type Account struct {
	parent     *Account
	limitBytes int64
	usedBytes  atomic.Int64

	// waiterCount is the length of waiters. Without waiters, no method takes the mutex.
	waiterCount atomic.Int32
	mutex       sync.Mutex
	waiters     list.List
}

type waiter struct {
	byteCount int64
	granted   chan struct{}
}

// NewAccount returns an empty account.
func NewAccount(limitBytes int64) *Account { return &Account{limitBytes: limitBytes} }

// NewChild returns an account whose bytes also count in a, such as that of one shard or connection.
func (a *Account) NewChild(limitBytes int64) *Account {
	return &Account{parent: a, limitBytes: limitBytes}
}

// ReserveBytes blocks until byteCount bytes are reserved, in order of arrival, or until ctx ends. A
// caller that waits while it holds an earlier reservation can deadlock with another such caller.
func (a *Account) ReserveBytes(ctx context.Context, byteCount int64) error {
	if a == nil {
		WaitForCollection(byteCount) // Every reservation ends here, above its root account.
		return nil
	}
	if a.waiterCount.Load() > 0 || !a.tryAdd(byteCount) {
		if err := a.waitForGrant(ctx, byteCount); err != nil {
			return err
		}
	}
	err := a.parent.ReserveBytes(ctx, byteCount)
	if err != nil {
		a.subtract(byteCount)
	}
	return err
}

// TryReserveBytes reserves byteCount bytes if ReserveBytes would not block.
func (a *Account) TryReserveBytes(byteCount int64) bool {
	if a == nil {
		return true
	}
	if a.waiterCount.Load() > 0 || !a.tryAdd(byteCount) {
		return false
	}
	if !a.parent.TryReserveBytes(byteCount) {
		a.subtract(byteCount)
		return false
	}
	return true
}

// ChargeBytes counts byteCount bytes that are already allocated, even above the limit.
func (a *Account) ChargeBytes(byteCount int64) {
	for account := a; account != nil; account = account.parent {
		account.usedBytes.Add(byteCount)
	}
}

// ReleaseBytes returns byteCount reserved or charged bytes.
func (a *Account) ReleaseBytes(byteCount int64) {
	for account := a; account != nil; account = account.parent {
		account.subtract(byteCount)
	}
}

// GetUsedBytes returns the reserved and charged bytes.
func (a *Account) GetUsedBytes() int64 {
	if a == nil {
		return 0
	}
	return a.usedBytes.Load()
}

// GetLimitBytes returns the limit.
func (a *Account) GetLimitBytes() int64 {
	if a == nil {
		return math.MaxInt64
	}
	return a.limitBytes
}

// IsFull reports whether the account or one of its ancestors has reached its limit.
func (a *Account) IsFull() bool {
	return a != nil && (a.usedBytes.Load() >= a.limitBytes || a.parent.IsFull())
}

func (a *Account) tryAdd(byteCount int64) bool {
	for {
		usedBytes := a.usedBytes.Load()
		if usedBytes+min(byteCount, a.limitBytes/2) > a.limitBytes {
			return false
		}
		if a.usedBytes.CompareAndSwap(usedBytes, usedBytes+byteCount) {
			return true
		}
	}
}

func (a *Account) subtract(byteCount int64) {
	usedBytes := a.usedBytes.Add(-byteCount)
	if usedBytes < 0 {
		panic(fmt.Sprintf("released %d bytes of an account that held %d", byteCount, usedBytes+byteCount))
	}
	if a.waiterCount.Load() > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.grantLocked()
	}
}

func (a *Account) grantLocked() {
	for front := a.waiters.Front(); front != nil && a.tryAdd(front.Value.(waiter).byteCount); front = a.waiters.Front() {
		close(a.waiters.Remove(front).(waiter).granted)
		a.waiterCount.Add(-1)
	}
}

func (a *Account) waitForGrant(ctx context.Context, byteCount int64) error {
	granted := make(chan struct{})
	a.mutex.Lock()
	element := a.waiters.PushBack(waiter{byteCount, granted})
	a.waiterCount.Add(1)
	a.grantLocked() // A release may have preceded the increment.
	a.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
	}
	a.waiters.Remove(element)
	a.waiterCount.Add(-1)
	a.grantLocked()
	return ctx.Err()
}
