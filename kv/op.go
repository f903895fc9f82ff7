package kv

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
)

// Op is an operation for [Client.Do] or [Client.Submit]. It holds its own copy
// of its arguments. Each submission of it is a separate request.
type Op struct {
	slot  int
	write bool
	// alwaysOK says that the reply is known, once the write is known to be applied.
	alwaysOK bool
	count    int
	args     []byte // as bulk strings
	invalid  error
}

// Reply is the answer to an Op.
type Reply struct {
	// OK says that Get found the key, that Del deleted it, or that it was set.
	OK bool
	// Value is what Get found.
	Value []byte
	// N is the sum after IncrBy.
	N int64
}

// Get reads a key, linearizably.
func Get(key string) Op {
	op := newOp("GET", key)
	op.write = false
	return op
}

// Set sets a key.
func Set(key string, value []byte) Op {
	op := newOp("SET", key, value)
	op.alwaysOK = true
	return op
}

// SetNX sets a key if it does not exist.
func SetNX(key string, value []byte) Op { return newOp("SET", key, value, []byte("NX")) }

// CompareAndSwap sets a key if it exists and holds old.
func CompareAndSwap(key string, old, value []byte) Op {
	return newOp("SET", key, value, []byte("IFEQ"), old)
}

// Del deletes a key.
func Del(key string) Op { return newOp("DEL", key) }

// IncrBy adds to a key that holds a decimal number, or nothing.
func IncrBy(key string, amount int64) Op {
	var digits [20]byte
	return newOp("INCRBY", key, strconv.AppendInt(digits[:0], amount, 10))
}

// MSet sets keys of one slot, all or none. Until level 2 is active it fails with afloat.ErrLevel.
func MSet(values map[string][]byte) Op {
	keys := slices.Sorted(maps.Keys(values))
	if len(keys) == 0 {
		return Op{invalid: fmt.Errorf("kv: MSet needs a key: %w", afloat.ErrInvalid)}
	}
	rest := [][]byte{values[keys[0]]}
	for _, key := range keys[1:] {
		rest = append(rest, []byte(key), values[key])
	}
	op := newOp("MSET", keys[0], rest...)
	op.alwaysOK = true
	return op
}

func newOp(name, key string, rest ...[]byte) Op {
	const framing = len("$1048576\r\n\r\n")
	size := len(name) + len(key) + 2*framing
	for _, arg := range rest {
		size += len(arg) + framing
	}
	if size > maxCommandBytes {
		return Op{invalid: fmt.Errorf("kv: a command may have %d bytes: %w", maxCommandBytes, afloat.ErrInvalid)}
	}
	args := redcon.AppendBulkString(redcon.AppendBulkString(make([]byte, 0, size), name), key)
	for _, arg := range rest {
		args = redcon.AppendBulk(args, arg)
	}
	return Op{slot: Slot(key), write: true, count: 2 + len(rest), args: args}
}

// appendTagged appends the command, with its request id if it has one.
func (op *Op) appendTagged(out []byte, tag uint64, id afloat.RequestID) []byte {
	count := op.count + 2
	if id.Seq != 0 {
		count += 5
	}
	out = appendNumber(redcon.AppendBulkString(redcon.AppendArray(out, count), "TAG"), tag)
	if id.Seq != 0 {
		out = redcon.AppendBulkString(out, "ONCE")
		for _, n := range [...]uint64{id.Client, id.Seq, id.Done, id.After} {
			out = appendNumber(out, n)
		}
	}
	return append(out, op.args...)
}

func appendNumber(out []byte, n uint64) []byte {
	var digits [20]byte
	return redcon.AppendBulk(out, strconv.AppendUint(digits[:0], n, 10))
}

// Get is Do of [Get].
func (c *Client) Get(ctx context.Context, key string) (value []byte, found bool, err error) {
	reply, err := c.Do(ctx, Get(key))
	return reply.Value, reply.OK, err
}

// Set is Do of [Set].
func (c *Client) Set(ctx context.Context, key string, value []byte) error {
	_, err := c.Do(ctx, Set(key, value))
	return err
}

// SetNX is Do of [SetNX].
func (c *Client) SetNX(ctx context.Context, key string, value []byte) (set bool, err error) {
	reply, err := c.Do(ctx, SetNX(key, value))
	return reply.OK, err
}

// CompareAndSwap is Do of [CompareAndSwap].
func (c *Client) CompareAndSwap(ctx context.Context, key string, old, value []byte) (swapped bool, err error) {
	reply, err := c.Do(ctx, CompareAndSwap(key, old, value))
	return reply.OK, err
}

// Del is Do of [Del].
func (c *Client) Del(ctx context.Context, key string) (deleted bool, err error) {
	reply, err := c.Do(ctx, Del(key))
	return reply.OK, err
}

// IncrBy is Do of [IncrBy].
func (c *Client) IncrBy(ctx context.Context, key string, amount int64) (sum int64, err error) {
	reply, err := c.Do(ctx, IncrBy(key, amount))
	return reply.N, err
}

// MSet is Do of [MSet].
func (c *Client) MSet(ctx context.Context, values map[string][]byte) error {
	_, err := c.Do(ctx, MSet(values))
	return err
}
