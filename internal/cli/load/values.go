package load

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
)

// stampBytes is the length of every value's header, which has a checksum of the key and the rest of the value, and a
// stamp.
const stampBytes = 16

// stamp says which write a value came from.
type stamp struct {
	run     uint32
	version uint32 // counts the writes to its key, from 1, in the order they began
	// replaces is the lowest version that was still in flight when this write began. Concurrent writes may take effect
	// in either order, but every version below replaces must take effect before this one.
	replaces uint32
}

// values tracks the versions of each key, and makes their contents.
type values struct {
	keys     []keyState
	inFlight map[int][]uint32 // for each key that has any, in order
	failed   map[keyVersion]outcome

	random *rand.ChaCha8
	buffer []byte
}

type keyState struct {
	latest uint32
	floor  uint32 // no read that begins now may find a lower version
}

type keyVersion struct {
	index   int
	version uint32
}

type outcome uint8

const (
	refused outcome = iota + 1
	unknown
)

func newValues(keys int) values {
	// The seed is never repeated, so that no two runs store the same bytes.
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
	return values{
		keys: make([]keyState, keys), inFlight: map[int][]uint32{}, failed: map[keyVersion]outcome{},
		random: rand.NewChaCha8(seed),
	}
}

func (v *values) beginSet(index int, run uint32) stamp {
	k := &v.keys[index]
	k.latest++
	v.inFlight[index] = append(v.inFlight[index], k.latest)
	return stamp{run: run, version: k.latest, replaces: v.inFlight[index][0]}
}

func (v *values) endSet(index int, s stamp, err error) {
	v.inFlight[index] = slices.DeleteFunc(v.inFlight[index], func(version uint32) bool { return version == s.version })
	if len(v.inFlight[index]) == 0 {
		delete(v.inFlight, index)
	}
	switch {
	case err == nil:
		v.keys[index].floor = max(v.keys[index].floor, s.replaces)
	case notApplied(err):
		v.failed[keyVersion{index, s.version}] = refused
	default:
		v.failed[keyVersion{index, s.version}] = unknown
	}
}

func (v *values) check(index int, found stamp, floor uint32) error {
	k, fate := &v.keys[index], v.failed[keyVersion{index, found.version}]
	switch {
	case found.version > k.latest:
		return fmt.Errorf("version %d was never written", found.version)
	case fate == refused:
		return fmt.Errorf("version %d was refused, and yet applied", found.version)
	case found.version < floor && fate != unknown: // an unknown write may take effect at any time
		return fmt.Errorf("the value is version %d, but must be at least %d: a write was lost, or the answer is stale", found.version, floor)
	}
	k.floor = max(k.floor, found.replaces)
	return nil
}

// make returns a fresh, incompressible value that is valid until the next call.
func (v *values) make(key string, s stamp, size int) []byte {
	v.buffer = slices.Grow(v.buffer[:0], size)[:size]
	value := v.buffer
	binary.LittleEndian.PutUint32(value[4:], s.run)
	binary.LittleEndian.PutUint32(value[8:], s.version)
	binary.LittleEndian.PutUint32(value[12:], s.replaces)
	_, _ = v.random.Read(value[stampBytes:]) // it never fails
	binary.LittleEndian.PutUint32(value, checksum(key, value))
	return value
}

func readStamp(key string, value []byte) (s stamp, intact bool) {
	word := func(at int) uint32 { return binary.LittleEndian.Uint32(value[at:]) }
	if len(value) < stampBytes || word(0) != checksum(key, value) {
		return s, false
	}
	return stamp{run: word(4), version: word(8), replaces: word(12)}, true
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value[4:])
}
