package pebble

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/afloat-raft/afloat/backend"
)

// The first byte of each kind of key. Numbers are big-endian, so that Pebble's
// default comparer puts them in order.
const (
	commitPrefix = 1 // commit number: the Sequence of its batch
	statePrefix  = 2 // group: its State
	entryPrefix  = 3 // group, index: that Entry
)

func key(prefix byte, numbers ...uint64) []byte {
	b := append(make([]byte, 0, 1+8+8), prefix)
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func commitKey(commit uint64) []byte { return key(commitPrefix, commit) }

func stateKey(group backend.GroupID) []byte { return key(statePrefix, uint64(group)) }

func entryKey(group backend.GroupID, index uint64) []byte {
	return key(entryPrefix, uint64(group), index)
}

// endOfEntries sorts after every entry of a group, since no entry has the highest index.
func endOfEntries(group backend.GroupID) []byte { return entryKey(group, math.MaxUint64) }

// decodeEntry decodes the value of an entry's key. The entry shares the value's memory.
func decodeEntry(key, value []byte, group backend.GroupID) (backend.Entry, error) {
	e, rest, err := backend.DecodeEntry(value)
	if err != nil || len(rest) > 0 || string(key) != string(entryKey(group, e.Index)) {
		return backend.Entry{}, malformed(key)
	}
	return e, nil
}

// decodeState returns nil unless a value is the state that belongs under a key.
func decodeState(key, value []byte) *backend.State {
	if state, err := backend.DecodeState(value); err == nil && string(key) == string(stateKey(state.Group)) {
		return &state
	}
	return nil
}

func malformed(key []byte) error {
	return fmt.Errorf("%w: the record under the key %x is malformed", backend.ErrDamaged, key)
}
