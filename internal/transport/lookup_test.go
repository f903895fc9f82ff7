package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// answerLate is a name server that gives 127.0.0.1 for any name.
func answerLate(ctx context.Context, c net.Conn, delay time.Duration) {
	const headerBytes, typeA = 12, 1
	defer c.Close()
	var size [2]byte
	_, _ = io.ReadFull(c, size[:])
	question := make([]byte, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(c, question); err != nil || len(question) == 0 {
		return
	}
	end := headerBytes
	for question[end] != 0 {
		end += 1 + int(question[end])
	}
	answer := question[:end+5]
	answer[2], answer[3], answer[11] = 0x81, 0x80, 0
	if answer[end+2] == typeA {
		answer = append(answer, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1)
		answer[7] = 1
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	_, _ = c.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

func TestTheLookupOfANameDoesNotUseUpADialsTime(t *testing.T) {
	t.Parallel()
	a, b := pair(t, func(o *Options, l *limits) {
		const timeout = time.Second
		l.dialTimeout = timeout
		dialer := net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go answerLate(t.Context(), theirs, timeout*6/5)
			return ours, nil
		}}}
		o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			_, port, _ := net.SplitHostPort(addr)
			return dialer.DialContext(ctx, "tcp", "peer.test.:"+port)
		}
	}, plain)
	a.reach(t, b, raft.MsgVote)
}
