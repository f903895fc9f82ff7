// Package kv is Afloat's reference service: a linearizable key-value store that speaks the Redis protocol. It uses only
// Afloat's public API.
//
// [Kind] is the state machine, and [Server] serves one host's replicas. [Client] is a Go client that follows leaders,
// and retries a write without ever running it twice. [Door] is a proxy that does the same on behalf of stock Redis
// clients, and serves them every key.
//
// The Go client and the proxy send tagged commands: each has the prefix TAG and a number, and its reply may come out of
// order. docs/reference/redis.md describes the protocol.
//
// The package assumes that every server is given the same groups in the same order: see [Topology].
package kv

import (
	"bytes"
	"context"
	"math"
	"sync"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/statemachine"
)

const (
	// KindName is the kind to create the service's groups with.
	KindName = "kv"
	// LevelMSet is the application level that MSET needs.
	LevelMSet = command.LevelMSet
	// LevelBatch is the application level from which a proxy puts several commands of one slot in one log entry.
	LevelBatch = command.LevelBatch
	// LevelReserve is the application level from which a group always remembers its last 4,096 clients, however much
	// any one client writes. See [afloat.Kind].ReserveLevel.
	LevelReserve = 4
	// LevelMove is the application level at which slots move between groups.
	LevelMove = command.LevelMove

	// MaxKeyBytes is the length of the longest key.
	MaxKeyBytes = command.MaxKeyBytes
	// MaxValueBytes is the length of the longest value.
	MaxValueBytes = resp.MaxArgumentBytes
)

// Kind returns the state machine, for a release that supports application levels up to level. For slots that move, use [Mover.Kind].
func Kind(level uint16) afloat.Kind { return kind(level, nil) }

// hooks are the methods that [afloat.Kind].Screen and Close call on a machine, including on one that test builds have
// made faulty (planted.go). A machine that a program has wrapped lacks them, and so refuses every step of a slot move.
type hooks interface {
	screen(entry []byte) statemachine.Screening
	close()
}

func kind(level uint16, mover *Mover) afloat.Kind {
	return afloat.Kind{
		Name:           KindName,
		Level:          min(level, LevelMove),
		ReserveLevel:   LevelReserve,
		ReuseData:      true,
		EqualSnapshots: true,
		Explain:        explain,
		Rules:          rules,
		New: func(group afloat.GroupID) afloat.StateMachine {
			return withPlantedFault(&machine{group: group, mover: mover, table: newTable()})
		},
		Screen: func(sm afloat.StateMachine, entry []byte) (s statemachine.Screening) {
			if m, ok := sm.(hooks); ok {
				s = m.screen(entry)
			}
			return s
		},
		Close: func(sm afloat.StateMachine, _ bool) {
			if m, ok := sm.(hooks); ok {
				m.close()
			}
		},
	}
}

// Results are Redis replies, so that the server passes them on as they are.
var (
	replyMalformed = resp.Error("ERR the command in the log is malformed; it changed nothing")
	replyFeature   = resp.Error("FEATURE this needs level 2, which is not active; commit the rollout first")
	replyNoBatches = resp.Error("FEATURE this needs level 3, which is not active; commit the rollout first")
)

// machine is one replica's keys. A query is a key.
type machine struct {
	group afloat.GroupID
	mover *Mover // may be nil
	// mu is held while the table changes, and while a mover scans it.
	mu    sync.Mutex
	table *table
	moving
}

func (m *machine) Query(_ context.Context, key []byte) ([]byte, error) {
	if m.refusal != nil && !m.serves(route.Slot(Slot(key))) {
		return m.refusal, nil
	}
	return m.get(key), nil
}

func (m *machine) get(key []byte) []byte {
	value, found := m.table.get(key)
	if !found {
		return resp.Nil
	}
	return resp.Bulk(value)
}

func (m *machine) Apply(batch []*afloat.Command) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if cmd := batch[0]; cmd.Requests != nil && cmd.Level >= LevelMove { // Only a step of a move runs alone.
		cmd.Result, err = m.step(*cmd)
		return err
	}
	if base := batch[len(batch)-1].Base; base > m.base && m.replica != nil {
		if m.base = base; m.mover != nil {
			m.mover.bases.Store(m.group, base)
		}
	}
	for _, cmd := range batch {
		cmd.Result = m.apply(*cmd)
	}
	return nil
}

// apply decodes the whole command before it changes anything, so a command
// takes effect entirely or not at all.
func (m *machine) apply(cmd afloat.Command) []byte {
	op, args := command.Split(cmd.Data, make([][]byte, 0, 4))
	switch n := len(args); {
	case n == 0:
		return replyMalformed
	case op == command.Set && n == 2:
		return m.setAll(args)
	case op == command.SetNX && n == 2:
		if _, found := m.table.get(args[0]); found {
			return resp.Nil
		}
		return m.setAll(args)
	case op == command.SetIfEq && n == 3:
		if old, found := m.table.get(args[0]); !found || !bytes.Equal(old, args[2]) {
			return resp.Nil
		}
		return m.setAll(args[:2])
	case op == command.Del:
		return m.deleteAll(args)
	case op == command.IncrBy && n == 2:
		return m.incrBy(args[0], args[1])
	case op == command.MSet && cmd.Level < LevelMSet:
		// The application level in the group's log decides, and not this release's highest, so that all replicas agree.
		return replyFeature
	case op == command.MSet && n%2 == 0:
		return m.setAll(args)
	case op == command.Batch && cmd.Level < LevelBatch:
		return replyNoBatches
	case op == command.Batch:
		return m.applyBatch(cmd.Level, args[1:])
	}
	return replyMalformed
}

// applyBatch runs a batch's entries in order. It stops after the first error, and before a read whose value would not
// fit in the result.
func (m *machine) applyBatch(level uint16, entries [][]byte) []byte {
	replies := []byte{command.Batch}
	for _, entry := range entries {
		var reply []byte
		switch op, args := command.Split(entry, make([][]byte, 0, 4)); {
		case op == command.Get && len(args) == 1:
			if value, _ := m.table.get(args[0]); len(replies)+len(value) > command.BatchValueBytes(len(entries)) {
				return command.BatchResult(replies)
			}
			reply = m.get(args[0])
		case op == command.Batch:
			reply = replyMalformed
		default:
			reply = m.apply(afloat.Command{Level: level, Data: entry})
		}
		if replies = command.AppendArgument(replies, reply); reply[0] == '-' {
			break
		}
	}
	return command.BatchResult(replies)
}

func (m *machine) setAll(pairs [][]byte) []byte {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		m.set(pairs[0], pairs[1])
	}
	return resp.OK
}

func (m *machine) deleteAll(keys [][]byte) []byte {
	var deleted int64
	for _, key := range keys {
		if m.delete(key) {
			deleted++
		}
	}
	return redcon.AppendInt(nil, deleted)
}

func (m *machine) incrBy(key, amount []byte) []byte {
	var sum int64
	add, ok := command.ParseInt(amount)
	if old, found := m.table.get(key); ok && found {
		sum, ok = command.ParseInt(old)
	}
	switch {
	case !ok:
		return command.ReplyNotInteger
	case add > 0 && sum > math.MaxInt64-add, add < 0 && sum < math.MinInt64-add:
		return command.ReplyOverflow
	}
	reply := redcon.AppendInt(make([]byte, 0, 24), sum+add)
	m.set(key, reply[1:len(reply)-2])
	return reply
}
