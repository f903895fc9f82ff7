package main

import (
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// mirror watches this process's mirror, if it has one. A store detaches a mirror that keeps it waiting, and then runs
// at the speed of the authority alone. So each figure must say whether that happened.
var mirror mirrorWatch

type mirrorWatch struct {
	storage         *afloat.Storage
	looks, attached atomic.Uint64
}

// mirrorReport describes the mirror, with counts since the process began.
type mirrorReport struct {
	// Looks counts the polls of the mirror's status. Attached counts those that found the mirror getting each write,
	// and, if it is the rollback mirror, also syncing each.
	Looks, Attached uint64
	Detaches        uint64
	// Lagging means that the mirror is detached now.
	Lagging bool
}

func (m *mirrorWatch) watch(storage *afloat.Storage) {
	m.storage = storage
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			if now := storage.Status(); now.MirrorAttached && !now.MirrorUnsynced {
				m.attached.Add(1)
			}
			m.looks.Add(1)
		}
	}()
}

func (m *mirrorWatch) report() mirrorReport {
	if m.storage == nil {
		return mirrorReport{}
	}
	now := m.storage.Status()
	return mirrorReport{Looks: m.looks.Load(), Attached: m.attached.Load(), Detaches: now.MirrorDetaches, Lagging: !now.MirrorAttached}
}
