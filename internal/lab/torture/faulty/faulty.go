// Package faulty gives a real host process a disk, a network and state machines that fail on command.
//
// A host that is built with the tag afloat_lab, and started with --faults, calls [Attach]. The test that injects the
// faults holds a [Panel], through which it gives the host [Orders]. The two share only a folder, so orders stay in
// force when the host restarts, on either release.
//
// The store's files are real, but a sync is not: the disk keeps a record of how to undo every change, and a sync
// discards that record. So a killed host keeps all that it wrote, as with a page cache, until [Panel.CutPower] undoes
// the unsynced changes.
package faulty

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// Lag is how often a host looks for new orders.
const Lag = 10 * time.Millisecond

// Orders say what is wrong with one host. The zero value is a healthy one.
type Orders struct {
	// Mute and Deaf are addresses of peers. On a connection that this host dialled
	// to one, nothing is sent, or nothing is received, until the order is lifted.
	Mute, Deaf []string
	// OnlyLarge lets a connection to those peers work until it meets a full-sized packet.
	OnlyLarge bool
	// HangUp has addresses of peers too. The connections that this host has dialled to them are closed, once.
	HangUp []string
	// These are added to every dial, every sync, and every call of a state machine's Apply or Restore.
	SlowDial, SlowSync, SlowApply, SlowRestore time.Duration
	// Full refuses to make or grow a file, and FailSync to sync one, if its path contains Only.
	Full, FailSync bool
	Only           string
	Trap           *Trap
}

// A Trap kills the host in the middle of its work on the disk. It springs once.
type Trap struct {
	// The first change to a path that contains Path sets the trap off. If Authority is set, that change must be the
	// write of a STORE record which names that backend as the authority.
	Path, Authority string
	// Spare is how many changes are let through from then on, before the host is killed. They are counted in that
	// path's folder, or anywhere if Path is empty.
	Spare int
}

// Panel is the folder through which one host is given its faults.
type Panel string

// PanelOf returns a host's panel, within the folder that --faults names.
func PanelOf(dir string, id afloat.HostID) Panel {
	return Panel(filepath.Join(dir, fmt.Sprint("host-", id)))
}

func (p Panel) path(names ...string) string { return filepath.Join(string(p), filepath.Join(names...)) }

// Give replaces the host's orders. A running host obeys within about [Lag].
func (p Panel) Give(o Orders) error {
	b, err := json.Marshal(o)
	if err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(string(p), 0o700), os.WriteFile(p.path("orders.tmp"), b, 0o600)); err != nil {
		return err
	}
	return os.Rename(p.path("orders.tmp"), p.path("orders"))
}

// Obeyed reports whether some process of the host has read the last orders.
func (p Panel) Obeyed() bool {
	given, _ := os.ReadFile(p.path("orders"))
	obeyed, _ := os.ReadFile(p.path("obeyed"))
	return bytes.Equal(given, obeyed)
}

// Sprung returns the change that the host was about to make when a trap killed it, or "" if no trap has.
func (p Panel) Sprung() string {
	b, _ := os.ReadFile(p.path("sprung"))
	return string(b)
}

// Rearm lets a trap spring again.
func (p Panel) Rearm() error { return os.RemoveAll(p.path("sprung")) }

// standing holds a host's present orders.
type standing struct {
	atomic.Pointer[Orders]
	panel Panel
	text  []byte
	conns sync.Map // the open *conn, as keys
}

func (s *standing) refresh() error {
	text, err := os.ReadFile(s.panel.path("orders"))
	if errors.Is(err, fs.ErrNotExist) || bytes.Equal(text, s.text) {
		return nil
	}
	o := new(Orders)
	if err := errors.Join(err, json.Unmarshal(text, o)); err != nil {
		return err
	}
	s.Store(o)
	s.text = text
	s.hangUp(o.HangUp)
	return os.WriteFile(s.panel.path("obeyed"), text, 0o600)
}

// Attach makes a host's disk, network and state machines obey a panel's orders, for the life of the process.
func Attach(c *afloat.Config, p Panel) error {
	orders := &standing{panel: p}
	orders.Store(new(Orders))
	undo, err := openUndo(p)
	if err := errors.Join(err, orders.refresh()); err != nil {
		return fmt.Errorf("attach the faults in %s: %w", p, err)
	}
	go func() {
		for range time.Tick(Lag) {
			_ = orders.refresh() // if this fails, the panel sees that it is not obeyed
		}
	}()
	c.FS, c.Dial = &faultyFS{FS: disk.OS(), orders: orders, undo: undo}, orders.dial
	c.Kinds = orders.slowKinds(c.Kinds)
	return nil
}
