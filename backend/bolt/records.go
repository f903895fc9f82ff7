package bolt

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// The first byte of each kind of key. Numbers in keys are big-endian.
const (
	headPrefix  = 1 // alone: the head
	statePrefix = 2 // group: its State
	entryPrefix = 3 // group, index: that Entry
)

const entryKeyBytes = 1 + 8 + 8

var (
	bucketName = []byte("afloat")
	headKey    = []byte{headPrefix}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func stateKey(group backend.GroupID) []byte {
	return binary.BigEndian.AppendUint64([]byte{statePrefix}, uint64(group))
}

func entryKey(group backend.GroupID, index uint64) []byte {
	key := append(make([]byte, 0, entryKeyBytes), entryPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(group)), index)
}

func decodeEntryKey(key []byte) (group backend.GroupID, index uint64, ok bool) {
	if len(key) != entryKeyBytes || key[0] != entryPrefix {
		return 0, 0, false
	}
	return backend.GroupID(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:]), true
}

func checksum(key, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, body)
}

// seal returns the value to store for body: body followed by a checksum that also covers the key.
func seal(key, body []byte) []byte { return binary.BigEndian.AppendUint32(body, checksum(key, body)) }

// sealOf returns the checksum that a value ends with, or 0 if there is no value.
func sealOf(value []byte) uint64 {
	if len(value) < crc32.Size {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(value[len(value)-crc32.Size:]))
}

func unseal(key, value []byte) (body []byte, err error) {
	if n := len(value) - crc32.Size; n >= 0 && uint64(checksum(key, value[:n])) == sealOf(value) {
		return value[:n], nil
	}
	return nil, fmt.Errorf("%w: the value of the key %x is missing or fails its checksum", backend.ErrDamaged, key)
}

// head is the record that every commit writes. It counts the commits, and has the sequence number of the last batch.
type head struct {
	commits  uint64
	sequence uint64
	// digest is the sum of the checksums of all other values. It exposes a page that is intact but out of date, as
	// after a lost write.
	digest uint64
}

func (h head) append(b []byte) []byte {
	return field.AppendUint(field.AppendUint(field.AppendUint(b, h.commits), h.sequence), h.digest)
}

func decodeHead(b []byte) (head, error) {
	r := field.NewReader(b)
	h := head{commits: r.Uint(), sequence: r.Uint(), digest: r.Uint()}
	return h, r.End()
}
