package pebble

import (
	"encoding/binary"
	"math"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// The first byte of each kind of key. Numbers are big-endian, so that Pebble's
// default comparer puts them in order.
const (
	commitPrefix = 1 // commit number: the Sequence of its batch
	statePrefix  = 2 // group: its State
	entryPrefix  = 3 // group, index: the run that ends with that Entry
)

func key(prefix byte, numbers ...uint64) []byte {
	b := append(make([]byte, 0, 1+8+8), prefix)
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

var commitChain = pebbledb.Chain{commitPrefix}

func commitKey(commit uint64) []byte { return commitChain.Key(commit) }

func stateKey(group backend.GroupID) []byte { return key(statePrefix, uint64(group)) }

func entryKey(group backend.GroupID, index uint64) []byte {
	return key(entryPrefix, uint64(group), index)
}

// endOfEntries sorts after every entry of a group, since no entry has the highest index.
func endOfEntries(group backend.GroupID) []byte { return entryKey(group, math.MaxUint64) }

// decodeState returns nil unless a value is the state that belongs under a key.
func decodeState(key, value []byte) *backend.State {
	if state, err := backend.DecodeState(value); err == nil && string(key) == string(stateKey(state.Group)) {
		return &state
	}
	return nil
}
