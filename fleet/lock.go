package fleet

import "sync"

// longLock is a mutex that is held while other hosts are waited for. It is made of a channel,
// since the fake clock of testing/synctest stands still while a goroutine waits for a sync.Mutex.
type longLock struct {
	making sync.Once
	held   chan struct{}
}

func (l *longLock) Lock() {
	l.making.Do(func() { l.held = make(chan struct{}, 1) })
	l.held <- struct{}{}
}

func (l *longLock) Unlock() { <-l.held }
