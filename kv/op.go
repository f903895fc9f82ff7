package kv

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// Op is an operation for [Client.Do] or [Client.Submit]. It holds its own copy
// of its arguments. Each submission of it is a separate request.
type Op struct {
	slot  int
	write bool
	// alwaysOK means that the write's reply is always OK, so it is known even if the group has not kept the result.
	alwaysOK bool
	// endsAtOverload says that a refusal for overload is not retried.
	endsAtOverload bool
	// entry is a read or a write, encoded as for the log. Any other command has words instead.
	entry   []byte
	words   []string
	invalid error
}

func (op *Op) request() request {
	req := request{Op: *op, Write: op.write, Bytes: len(op.entry)}
	if op.entry[0] == command.Batch {
		req.ResultBytes = command.MaxBatchResultBytes(op.entry)
	}
	return req
}

// check returns why the operation cannot be sent, if it cannot.
func (op *Op) check() error {
	if op.invalid == nil && op.entry == nil {
		return fmt.Errorf("kv: the Op is empty: %w", afloat.ErrInvalid)
	}
	return op.invalid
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
func Get(key string) Op { return newOp(command.Get, key) }

// Set sets a key.
func Set(key string, value []byte) Op { return newOp(command.Set, key, value) }

// SetNX sets a key if it does not exist.
func SetNX(key string, value []byte) Op { return newOp(command.SetNX, key, value) }

// CompareAndSwap sets a key if it exists and holds old.
func CompareAndSwap(key string, old, value []byte) Op { return newOp(command.SetIfEq, key, value, old) }

// Del deletes a key.
func Del(key string) Op { return newOp(command.Del, key) }

// IncrBy adds to a key that holds a decimal number, or nothing.
func IncrBy(key string, amount int64) Op {
	var digits [20]byte
	return newOp(command.IncrBy, key, strconv.AppendInt(digits[:0], amount, 10))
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
	return newOp(command.MSet, keys[0], rest...)
}

func newOp(code byte, key string, rest ...[]byte) Op {
	size, longest := len(key), len(key)
	for _, arg := range rest {
		size, longest = size+len(arg), max(longest, len(arg))
	}
	if size > resp.MaxCommandBytes || longest > MaxValueBytes {
		return Op{invalid: fmt.Errorf("kv: too large: a value may have %d bytes, and a command %d: %w", MaxValueBytes, resp.MaxCommandBytes, afloat.ErrInvalid)}
	}
	const lengthBytes = 3
	entry := command.AppendArgument(append(make([]byte, 0, 1+size+lengthBytes*(1+len(rest))), code), key)
	for _, arg := range rest {
		entry = command.AppendArgument(entry, arg)
	}
	return opOf(Slot(key), entry)
}

// opOf returns the operation for an entry that is well formed.
func opOf(slot int, entry []byte) Op {
	return Op{slot: slot, entry: entry, write: entry[0] != command.Get, alwaysOK: entry[0] == command.Set || entry[0] == command.MSet}
}

// appendTagged appends the operation as a tagged command, with its request id if it has one. Unless movedTo is 0, the
// tag also names that group as the slot's owner.
func (op *Op) appendTagged(out []byte, tag uint64, movedTo afloat.GroupID, id afloat.RequestID) []byte {
	if op.entry == nil {
		out = appendNumber(redcon.AppendBulkString(redcon.AppendArray(out, 2+len(op.words)), "TAG"), tag)
		return resp.AppendStrings(out, op.words...)
	}
	name, args := command.Words(op.entry, make([][]byte, 0, 4))
	count := 3 + len(args)
	if id.Seq != 0 {
		count += 5
	}
	if out = redcon.AppendBulkString(redcon.AppendArray(out, count), "TAG"); movedTo == 0 {
		out = appendNumber(out, tag)
	} else {
		var text [41]byte
		out = redcon.AppendBulk(out, strconv.AppendUint(append(strconv.AppendUint(text[:0], tag, 10), '@'), uint64(movedTo), 10))
	}
	if id.Seq != 0 {
		out = redcon.AppendBulkString(out, "ONCE")
		for _, n := range [...]uint64{id.Client, id.Seq, id.Done, id.After} {
			out = appendNumber(out, n)
		}
	}
	out = redcon.AppendBulkString(out, name)
	for _, arg := range args {
		out = redcon.AppendBulk(out, arg)
	}
	return out
}

func appendNumber(out []byte, n uint64) []byte {
	var digits [20]byte
	return redcon.AppendBulk(out, strconv.AppendUint(digits[:0], n, 10))
}

// Get runs the operation [Get].
func (c *Client) Get(ctx context.Context, key string) (value []byte, found bool, err error) {
	reply, err := c.Do(ctx, Get(key))
	return reply.Value, reply.OK, err
}

// Set runs the operation [Set].
func (c *Client) Set(ctx context.Context, key string, value []byte) error {
	_, err := c.Do(ctx, Set(key, value))
	return err
}

// SetNX runs the operation [SetNX].
func (c *Client) SetNX(ctx context.Context, key string, value []byte) (set bool, err error) {
	reply, err := c.Do(ctx, SetNX(key, value))
	return reply.OK, err
}

// CompareAndSwap runs the operation [CompareAndSwap].
func (c *Client) CompareAndSwap(ctx context.Context, key string, old, value []byte) (swapped bool, err error) {
	reply, err := c.Do(ctx, CompareAndSwap(key, old, value))
	return reply.OK, err
}

// Del runs the operation [Del].
func (c *Client) Del(ctx context.Context, key string) (deleted bool, err error) {
	reply, err := c.Do(ctx, Del(key))
	return reply.OK, err
}

// IncrBy runs the operation [IncrBy].
func (c *Client) IncrBy(ctx context.Context, key string, amount int64) (sum int64, err error) {
	reply, err := c.Do(ctx, IncrBy(key, amount))
	return reply.N, err
}

// MSet runs the operation [MSet].
func (c *Client) MSet(ctx context.Context, values map[string][]byte) error {
	_, err := c.Do(ctx, MSet(values))
	return err
}
