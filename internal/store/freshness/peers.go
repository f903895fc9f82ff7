package freshness

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const peersName, peersMagic = "PEERS", "AFLOATP1"

// Peers keeps the file PEERS. It has this host's notes of how far the stores of other hosts have come, by which
// those hosts can find out that they are old copies: see package runs. It also says when each local replica last caught up.
type Peers struct {
	owner *Owner

	mu       sync.Mutex
	notes    runs.Notes
	catchUps catchUps
	// changes counts the changes to the records in memory, and saved is how many of those the file has.
	changes, saved uint64
}

// NewPeers returns a Peers that cannot record the peers' reports until Begin is called.
func NewPeers(owner *Owner) *Peers { return &Peers{owner: owner} }

func (p *Peers) path() string { return filepath.Join(p.owner.Dir, peersName) }

// Begin loads the file PEERS at a start of the store. run is the id of that start, and replicas are the store's
// replicas. If the file is damaged, Begin starts empty, since the peers soon report their positions again.
//
// With outdated it discards the recorded positions. That is for a disk on which a build has run that records none: a
// peer may have been restored meanwhile, and have caught up long ago.
func (p *Peers) Begin(run uint64, replicas []backend.Replica, outdated bool) error {
	p.notes = runs.Notes{}
	err := p.owner.ReadSealed(peersName, peersMagic, func(in *field.Reader) {
		if p.notes = runs.ReadNotes(in); in.Len() > 0 {
			p.notes.ReadDetails(in)
			p.catchUps = readCatchUps(in)
		}
	})
	if errors.Is(err, folder.ErrUnread) {
		return err
	} else if err != nil {
		p.owner.Log.Error("this host has lost its notes of the other hosts' stores; check the disk", "file", peersName, "err", err)
		p.notes, p.catchUps = runs.Notes{}, catchUps{}
	}
	if outdated {
		clear(p.notes)
		if err := ignoreAbsent(p.owner.FS.Remove(p.path())); err != nil {
			return err
		}
	}
	p.catchUps = p.catchUps.begin(run, replicas)
	return nil
}

// NotesOf returns how far each store of a peer host had come when it last reported its position.
func (p *Peers) NotesOf(peer backend.HostID) []runs.Point {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.notes[peer])
}

// Note records a peer's report of how far its store has come, as [runs.Notes.Take] does. It does no I/O.
func (p *Peers) Note(peer backend.HostID, point runs.Point, shown []runs.Point) runs.Change {
	p.mu.Lock()
	defer p.mu.Unlock()
	change := p.notes.Take(peer, point, shown)
	if change == runs.Advanced || change == runs.NewRun {
		p.changes++
	}
	return change
}

// Save makes the file PEERS durable, if anything has changed. Only one call may run at a time. It is repeated for as
// long as the host runs, so it may not use the space that is reserved for a full disk.
func (p *Peers) Save() error {
	p.mu.Lock()
	changes, content := p.changes, append(p.notes.AppendDetails(p.notes.Append([]byte(peersMagic))), p.catchUps.encode()...)
	p.mu.Unlock()
	if changes == p.saved {
		return nil
	}
	if err := p.owner.Err(); err != nil {
		return err
	}
	if err := disk.ReplaceFile(p.owner.PlainFS, p.path(), record.Seal(content)); err != nil {
		return fmt.Errorf("write %s: %w", peersName, err)
	}
	p.saved = changes
	return nil
}

// NoteCaughtUp records that a local replica has caught up with a leader since the store's latest start. It does no I/O.
func (p *Peers) NoteCaughtUp(group backend.GroupID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := &p.catchUps; c.runOf(group) != c.otherwise {
		c.runs[group], c.encoded = c.otherwise, nil
		p.changes++
	}
}

// CaughtUpIn returns the id of the store's last start after which a local replica is known to have caught up, or 0.
func (p *Peers) CaughtUpIn(group backend.GroupID) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.catchUps.runOf(group)
}
