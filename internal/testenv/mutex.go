package testenv

import "sync"

// RWMutex is a sync.RWMutex that may be held while time passes. A goroutine that
// waits for it lets the fake clock move, and one that waits for a sync.RWMutex does not.
type RWMutex struct {
	mu      sync.Mutex
	freed   sync.Cond
	readers int
	writer  bool // a writer holds the lock, or waits for the readers to leave
}

// await waits until a condition on the fields holds, and then changes them.
func (m *RWMutex) await(condition func() bool, change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.freed.L == nil {
		m.freed.L = &m.mu
	}
	for !condition() {
		m.freed.Wait()
	}
	change()
	m.freed.Broadcast()
}

func always() bool { return true }

// Lock keeps new readers out, and waits for the present ones to leave.
func (m *RWMutex) Lock() {
	m.await(func() bool { return !m.writer }, func() { m.writer = true })
	m.await(func() bool { return m.readers == 0 }, func() {})
}

// Unlock undoes Lock.
func (m *RWMutex) Unlock() { m.await(always, func() { m.writer = false }) }

// RLock waits until there is no writer.
func (m *RWMutex) RLock() { m.await(func() bool { return !m.writer }, func() { m.readers++ }) }

// RUnlock undoes RLock.
func (m *RWMutex) RUnlock() { m.await(always, func() { m.readers-- }) }

// Once is a sync.Once whose function may wait for time to pass.
type Once struct {
	mu   RWMutex
	done bool
}

// Do calls f unless Do was called before. It returns when the first call has.
func (o *Once) Do(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.done {
		o.done = true
		f()
	}
}
