// Package command knows the service's reads and writes in their two forms: as a client
// sends them, and as an entry, which is the form that a group's log holds.
package command

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// An entry is one of these bytes and then its arguments, each with its length. The numbers are on disk, and never change.
const (
	Set     = 1 // key, value
	SetNX   = 2 // key, value
	SetIfEq = 3 // key, value, old
	Del     = 4 // keys
	IncrBy  = 5 // key, amount in decimal
	MSet    = 6 // keys and values in turn
	Batch   = 7 // a key that names the slot, and then entries
	Get     = 8 // key; it reaches a log only within a batch
	Move    = 9 // no arguments, but the bytes of a step of a move; no client can send it
)

// LevelMSet, LevelBatch and LevelMove are the application levels that those entries need.
const LevelMSet, LevelBatch, LevelMove = 2, 3, 5

// MaxKeyBytes is the length of the longest key.
const MaxKeyBytes = 16 << 10

// These two errors come from the state machine. So they are a request's final result, and a retry under the same id
// gets them again.
var (
	ReplyNotInteger = resp.Error("ERR value is not an integer or out of range")
	ReplyOverflow   = resp.Error("ERR increment or decrement would overflow")
)

// Entry returns the entry for an operation and its arguments.
func Entry(op byte, args ...[]byte) []byte { return appendEntry(nil, op, args) }

func appendEntry(space []byte, op byte, args [][]byte) []byte {
	size := 1
	for _, arg := range args {
		size += (bits.Len(uint(len(arg))|1)+6)/7 + len(arg)
	}
	entry := append(slices.Grow(space, size), op)
	for _, arg := range args {
		entry = AppendArgument(entry, arg)
	}
	return entry
}

// AppendArgument appends a string and, before it, its length.
func AppendArgument[S ~string | ~[]byte](entry []byte, arg S) []byte {
	return append(binary.AppendUvarint(entry, uint64(len(arg))), arg...)
}

// Split appends an entry's arguments to args. A malformed entry has none, and its op is 0.
func Split(entry []byte, args [][]byte) (op byte, _ [][]byte) {
	if len(entry) == 0 {
		return 0, nil
	}
	for rest := entry[1:]; len(rest) > 0; {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(min(len(rest)-n, resp.MaxArgumentBytes)) {
			return 0, nil
		}
		args, rest = append(args, rest[n:][:size]), rest[n:][size:]
	}
	return entry[0], args
}

// Key returns the first argument of an entry that is well formed.
func Key(entry []byte) []byte {
	size, n := binary.Uvarint(entry[1:])
	return entry[1+n:][:size]
}

// Level returns the application level that an entry needs, or 0 if any will do.
func Level(entry []byte) uint16 {
	switch entry[0] {
	case MSet:
		return LevelMSet
	case Batch:
		return LevelBatch
	}
	return 0
}

var names = [...]string{Set: "SET", SetNX: "SET", SetIfEq: "SET", Del: "DEL", IncrBy: "INCRBY", MSet: "MSET", Batch: "BATCH", Get: "GET"}

// Name returns the name of an operation, or "" if it has none.
func Name(op byte) string {
	if int(op) < len(names) {
		return names[op]
	}
	return ""
}

// Words appends the arguments of the command that a client sends for an entry, and returns its name.
func Words(entry []byte, args [][]byte) (name string, _ [][]byte) {
	op, args := Split(entry, args)
	switch op {
	case SetNX:
		args = append(args, wordNX)
	case SetIfEq:
		args = append(args[:2], wordIfEq, args[2])
	}
	return names[op], args
}

var wordNX, wordIfEq = []byte("NX"), []byte("IFEQ")

// BatchValueBytes limits the result of a batch of n entries: the replies up to and including its last value may not
// exceed it. The limit is low because the group keeps the result in memory for retries. Replicas must agree on it, so
// it can change only with a new level.
func BatchValueBytes(n int) int { return min(256*n, 32<<10) }

// MaxBatchResultBytes returns roughly the largest size that the result of a batch can have.
func MaxBatchResultBytes(batch []byte) int {
	const longestNumber = len("\x17:-9223372036854775808\r\n")
	_, args := Split(batch, nil)
	entries := args[1:]
	size := longestNumber * len(entries)
	if slices.ContainsFunc(entries, func(entry []byte) bool { return entry[0] == Get }) {
		size += BatchValueBytes(len(entries))
	}
	return size
}

// BatchReplies splits the result of a batch into the replies of the commands that ran. That
// result is a bulk string in the form of an entry, whose arguments are the replies.
func BatchReplies(result []byte) [][]byte {
	_, body, _ := bytes.Cut(result, []byte("\r\n"))
	_, replies := Split(bytes.TrimSuffix(body, []byte("\r\n")), nil)
	return replies
}

// BatchResult is the inverse of BatchReplies, for replies that have been appended to an empty [Batch] entry.
func BatchResult(replies []byte) []byte { return redcon.AppendBulk(nil, replies) }

// ParseInt accepts only the form that INCRBY itself writes, as Redis does.
func ParseInt(b []byte) (int64, bool) {
	var canonical [20]byte
	if len(b) > len(canonical) {
		return 0, false
	}
	n, err := strconv.ParseInt(string(b), 10, 64)
	return n, err == nil && bytes.Equal(b, strconv.AppendInt(canonical[:0], n, 10))
}
