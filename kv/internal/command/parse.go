package command

import (
	"bytes"
	"fmt"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// Command is a parsed read or write, in the form that is sent to its group.
type Command struct {
	Slot  int
	Entry []byte
	// ID is the request id that the client gave with ONCE, or zero.
	ID afloat.RequestID
	// MovedTo is the group to which the client believes the slot to have moved, as given in its TAG prefix, or 0.
	MovedTo afloat.GroupID
	// Counted says that OK and nil are to be answered as 1 and 0.
	Counted bool
	// Space, unless empty, is a buffer to reuse for Entry.
	Space []byte
}

// Reads reports whether the command changes nothing.
func (c *Command) Reads() bool { return c.Entry[0] == Get }

// Spec describes a read or a write, in the terms of Redis's COMMAND.
type Spec struct {
	// Arity counts the name too. A negative one is a minimum.
	Arity int
	// These say which arguments are keys. A LastKey of -1 means up to the end.
	FirstKey, LastKey, KeyStep int
	Write                      bool

	// parse fills in c, or returns the error reply.
	parse func(c *Command, args [][]byte) []byte
}

// Specs has every read and write, by its name in lower case.
var Specs map[string]*Spec

func init() { // A variable initializer would be a cycle, because ONCE refers back to the table.
	Specs = map[string]*Spec{
		"get":    {2, 1, 1, 1, false, plain(Get)},
		"set":    {-3, 1, 1, 1, true, parseSet},
		"del":    {-2, 1, -1, 1, true, plain(Del)},
		"incr":   {2, 1, 1, 1, true, parseIncr},
		"incrby": {3, 1, 1, 1, true, parseIncrBy},
		"setnx":  {3, 1, 1, 1, true, parseSetNX},
		"mset":   {-3, 1, -1, 2, true, parseMSet},
		"batch":  {-2, 1, 1, 1, true, parseBatch},
		"once":   {-7, 6, 6, 1, true, parseOnce},
	}
}

// These replies refuse a malformed or oversized command.
var (
	ReplySyntax   = resp.Error("ERR syntax error")
	ReplyTooLarge = resp.Error(fmt.Sprintf("ERR too large: a key may have %d bytes, a value %d, and a command %d in %d arguments",
		MaxKeyBytes, resp.MaxArgumentBytes, resp.MaxCommandBytes, resp.MaxArguments))

	replyCrossSlot = resp.Error("CROSSSLOT Keys in request don't hash to the same slot")
)

// Lookup finds a name in a table whose keys are in lower case, or returns nil.
func Lookup[T any](table map[string]*T, name []byte) *T {
	var lower [16]byte
	if len(name) > len(lower) {
		return nil
	}
	for i, b := range name {
		if lower[i] = b; 'A' <= b && b <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return table[string(lower[:len(name)])]
}

// CheckArity returns the error reply for a command with the wrong number of arguments, or nil.
func CheckArity(arity int, args [][]byte) []byte {
	if len(args) < -arity || arity > 0 && len(args) != arity {
		return wrongArity(args[0])
	}
	return nil
}

func wrongArity(name []byte) []byte {
	return resp.Error(fmt.Sprintf("ERR wrong number of arguments for '%s' command", bytes.ToLower(name)))
}

// Parse fills in c from a command's arguments, which it copies. It returns the error reply if they are wrong.
func (s *Spec) Parse(c *Command, args [][]byte) []byte {
	if refusal := CheckArity(s.Arity, args); refusal != nil {
		return refusal
	}
	c.Slot = Slot(args[s.FirstKey])
	for i := s.FirstKey; i <= s.lastKey(args); i += s.KeyStep {
		switch {
		case len(args[i]) > MaxKeyBytes:
			return ReplyTooLarge
		case i > s.FirstKey && Slot(args[i]) != c.Slot:
			return replyCrossSlot
		}
	}
	return s.parse(c, args)
}

func (s *Spec) lastKey(args [][]byte) int {
	if s.LastKey < 0 {
		return len(args) - 1
	}
	return s.LastKey
}

func (c *Command) set(op byte, args ...[]byte) []byte {
	c.Entry = appendEntry(c.Space[:0], op, args)
	return nil
}

func plain(op byte) func(*Command, [][]byte) []byte {
	return func(c *Command, args [][]byte) []byte { return c.set(op, args[1:]...) }
}

func parseSet(c *Command, args [][]byte) []byte {
	switch {
	case len(args) == 3:
		return c.set(Set, args[1], args[2])
	case len(args) == 4 && resp.Is(args[3], "NX"):
		return c.set(SetNX, args[1], args[2])
	case len(args) == 5 && resp.Is(args[3], "IFEQ"):
		return c.set(SetIfEq, args[1], args[2], args[4])
	}
	return resp.Error("ERR syntax error: the only options of SET are NX, or IFEQ old")
}

// parseSetNX is SET NX with an integer for a reply, which is what some clients send for it.
func parseSetNX(c *Command, args [][]byte) []byte {
	c.Counted = true
	return c.set(SetNX, args[1], args[2])
}

func parseIncr(c *Command, args [][]byte) []byte { return c.set(IncrBy, args[1], []byte("1")) }

func parseIncrBy(c *Command, args [][]byte) []byte {
	if _, ok := ParseInt(args[2]); !ok {
		return ReplyNotInteger
	}
	return c.set(IncrBy, args[1], args[2])
}

func parseMSet(c *Command, args [][]byte) []byte {
	if len(args)%2 == 0 {
		return wrongArity(args[0])
	}
	return c.set(MSet, args[1:]...)
}

// parseBatch is BATCH key entry... Every key of every entry must be in the slot of the first key.
func parseBatch(c *Command, args [][]byte) []byte {
	var parts [][]byte
	for _, entry := range args[2:] {
		var op byte
		if op, parts = Split(entry, parts[:0]); op == 0 || op == Batch || op > Get {
			return ReplySyntax
		}
		for i, part := range parts {
			switch isKey := i == 0 || op == Del || op == MSet && i%2 == 0; {
			case isKey && len(part) > MaxKeyBytes:
				return ReplyTooLarge
			case isKey && Slot(part) != c.Slot:
				return replyCrossSlot
			}
		}
	}
	return c.set(Batch, args[1:]...)
}

// parseOnce is ONCE client seq done after write...
func parseOnce(c *Command, args [][]byte) []byte {
	var id [4]uint64
	valid := true
	for i := range id {
		n, ok := resp.ParseUint(args[1+i])
		id[i], valid = n, valid && ok
	}
	inner := Lookup(Specs, args[5])
	if !valid || id[0] == 0 || id[1] == 0 || inner == nil || !inner.Write || resp.Is(args[5], "ONCE") {
		return resp.Error("ERR the form is ONCE client seq done after, then a write; client and seq count from 1")
	}
	c.ID = afloat.RequestID{Client: id[0], Seq: id[1], Done: id[2], After: id[3]}
	return inner.Parse(c, args[5:])
}
