package pebble

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/onebit"
)

// Pebble's log is a series of blocks, and each record is one or more chunks within those. A chunk's header has a
// checksum (4 bytes), the length of the payload (2), the chunk's kind (1), and the log's number (4). The checksum
// covers everything from the kind on.
//
// Kinds 5 to 8 are a whole record, and the first, a middle and the last part of one. Kinds 9 to 12 mean the same, with
// 8 more bytes of header. A database's first log uses 5 to 8. The manifest uses kinds 1 to 4, whose header ends with
// the kind.
const (
	logBlockBytes    = 32 << 10
	bareHeaderBytes  = 7
	shortHeaderBytes = 11
	longHeaderBytes  = 19
	chunkKindAt      = 6
	firstShortKind   = 5
	firstLongKind    = 9
	checksumMask     = 0xa282ead8
	// A batch begins with a sequence number and a count, which Pebble fills in last. The seal at its end is a kind, a
	// length and a checksum.
	batchHeaderBytes = 12
	sealBytes        = 2 + crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal ends a batch with a second checksum, with another polynomial than the log's own, which confirms the repair of a
// flipped bit. The seal goes only to the log, not to the tables.
func seal(changes *pebble.Batch) {
	_ = changes.LogData(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(changes.Repr()[batchHeaderBytes:])), nil)
}

func isSealed(record []byte) bool {
	end := len(record) - sealBytes
	return end >= batchHeaderBytes && bytes.HasPrefix(record[end:], []byte{byte(pebble.InternalKeyKindLogData), crc32.Size}) &&
		crc32.ChecksumIEEE(record[batchHeaderBytes:end]) == binary.BigEndian.Uint32(record[end+2:])
}

// isConfirmed reports whether a record of the write-ahead log passes a second check. A commit must match its second
// checksum, and a record of how many commits were synced (recover.go) must have two equal halves. Neither check covers
// Pebble's sequence number for the batch. But a commit with a wrong number is skipped or hides later commits, which the
// count of commits reveals.
func isConfirmed(record []byte) bool {
	const numberBytes = 8
	stamps, noKeys := bytes.CutPrefix(record[min(numberBytes, len(record)):], []byte{0, 0, 0, 0, byte(pebble.InternalKeyKindLogData), byte(witnessBytes)})
	_, _, isWitness := decodeWitness(stamps)
	return isSealed(record) || noKeys && isWitness && len(stamps) == witnessBytes
}

// mendedByte is the corrected value of a byte in a log or a manifest.
type mendedByte struct {
	offset int64
	value  byte
}

// mendLog finds single flipped bits in the chunks of a log, or of a manifest if number is 0, and has Pebble's reads
// return the corrected bytes. The file is not changed, since recovery copies its contents into tables. mendLog stops at
// a repaired record that confirmed rejects. The commits are counted afterwards as always, so none can go missing
// unnoticed. It returns the offset at which the last sound record ends.
func (b *instance) mendLog(path string, number uint32, confirmed func(record []byte) bool) (end int, _ error) {
	log, err := disk.ReadFile(b.options.FS, path)
	if err != nil {
		return 0, err
	}
	least, most := shortHeaderBytes, longHeaderBytes
	if number == 0 {
		least, most = bareHeaderBytes, bareHeaderBytes
	}
	var record []byte
	var mended []mendedByte // in that record
	for at := 0; at < len(log); {
		nextBlock := at - at%logBlockBytes + logBlockBytes
		rest := log[at:min(nextBlock, len(log))]
		if len(rest) < least || len(rest) < most && !isChunk(rest) { // padding
			at = nextBlock
			continue
		}
		if !isChunk(rest) {
			wrong, ok := mendChunk(rest)
			if !ok {
				break
			}
			mended = append(mended, mendedByte{int64(at + wrong), rest[wrong]})
		}
		if number != 0 && binary.LittleEndian.Uint32(rest[chunkKindAt+1:]) != number { // it is left from the file's last use
			break
		}
		record, at = append(record, rest[headerBytes(rest):chunkBytes(rest)]...), at+chunkBytes(rest)
		if rest[chunkKindAt]%4 > 1 { // the record goes on
			continue
		}
		if len(mended) > 0 {
			if !confirmed(record) {
				break
			}
			b.options.Logger.Error("one bit of the log or the manifest is wrong, and is put right; check the disk", "path", path, "byte", mended[0].offset)
			b.files.mended[path] = append(b.files.mended[path], mended...)
		}
		record, mended, end = record[:0], nil, at
	}
	return end, nil
}

func headerBytes(b []byte) int {
	if b[chunkKindAt] < firstShortKind {
		return bareHeaderBytes
	} else if b[chunkKindAt] < firstLongKind {
		return shortHeaderBytes
	}
	return longHeaderBytes
}

func chunkBytes(b []byte) int { return headerBytes(b) + int(binary.LittleEndian.Uint16(b[4:])) }

// unmask returns the checksum at the front of b, which Pebble stores rotated and masked.
func unmask(b []byte) uint32 {
	return bits.RotateLeft32(binary.LittleEndian.Uint32(b)-checksumMask, 15)
}

// chunkDifference is 0 if the chunk at the front of b passes its checksum.
func chunkDifference(b []byte) uint32 {
	return unmask(b) ^ crc32.Checksum(b[chunkKindAt:chunkBytes(b)], castagnoli)
}

func isChunk(b []byte) bool { return chunkBytes(b) <= len(b) && chunkDifference(b) == 0 }

// mendChunk repairs one flipped bit of the chunk at the front of b, and returns the offset of the repaired byte.
func mendChunk(b []byte) (at int, ok bool) {
	if at, ok = onebit.Try(b[:chunkKindAt+1], func() bool { return isChunk(b) }); ok || chunkBytes(b) > len(b) {
		return at, ok
	}
	at, ok = onebit.Mend(b[chunkKindAt:chunkBytes(b)], chunkDifference(b))
	return chunkKindAt + at, ok && isChunk(b)
}
