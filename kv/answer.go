package kv

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// maxReplyBytes is the largest reply that a client accepts. It has room for the topology of the largest cluster.
const maxReplyBytes = 8 << 20

// answer is the outcome of sending one tagged command to a host.
type answer dispatch.Answer[Reply]

// failure returns the text of an error reply, or "".
func (a *answer) failure() string {
	if a.Refusal == nil {
		return ""
	}
	return a.Refusal.Error()
}

func (a *answer) err() error {
	switch {
	case a.Refusal == nil:
		return a.Lost
	case strings.HasPrefix(a.failure(), "NOAUTH"), strings.HasPrefix(a.failure(), "WRONGPASS"):
		return ErrAuth
	}
	return a.Refusal
}

// readAnswer reads the reply to a tagged command: the tag, an index, the leader, and the reply itself.
func readAnswer(in *bufio.Reader) (tag uint64, a answer, err error) {
	line, err := resp.ReadLine(in)
	switch {
	case err != nil:
		return 0, a, err
	case string(line) != "*4":
		return 0, a, fmt.Errorf("%w: the server said %.80q", resp.ErrProtocol, line)
	}
	var head [3]uint64
	for i := range head {
		if head[i], err = resp.ReadHeader(in, ':', math.MaxUint64); err != nil {
			return 0, a, err
		}
	}
	a.Index, a.Leader = head[1], afloat.HostID(head[2])
	err = a.readReply(in)
	return head[0], a, err
}

func (a *answer) readReply(in *bufio.Reader) error {
	line, err := resp.ReadLine(in)
	if err != nil {
		return err
	}
	if a.readLine(line) {
		return nil
	}
	length, err := resp.ParseHeader(line, '$', maxReplyBytes)
	if err != nil {
		return err
	}
	a.Reply = Reply{OK: true, Value: make([]byte, length)}
	return resp.ReadBody(in, a.Reply.Value)
}

// readLine parses a reply that is a single line, and reports whether line was such a reply.
func (a *answer) readLine(line []byte) (whole bool) {
	switch {
	case len(line) < 2:
		return false
	case line[0] == '+':
		a.Reply.OK = true
	case line[0] == '-':
		a.Refusal = errors.New(string(line[1:]))
	case line[0] == ':':
		a.Reply.N, whole = command.ParseInt(line[1:])
		a.Reply.OK = a.Reply.N != 0
		return whole
	default:
		return string(line) == "$-1"
	}
	return true
}
