package fleet

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// wires carries the Raft connections of a test's hosts, and can cut one host off from all others. Its admin port stays
// reachable.
type wires struct {
	mu   sync.Mutex
	off  Host // zero if no host is cut off
	open []cable
}

type cable struct {
	net.Conn
	from afloat.HostID
	to   string
}

func (w cable) touches(h Host) bool { return w.from == h.ID || w.to == h.Raft }

func (w *wires) dialer(from afloat.HostID) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, to string) (net.Conn, error) {
		conn, err := testenv.Dial(ctx, to)
		if err != nil {
			return nil, err
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		made := cable{conn, from, to}
		if made.touches(w.off) {
			return nil, errors.Join(errors.New("no route"), conn.Close())
		}
		w.open = append(w.open, made)
		return conn, nil
	}
}

// cut cuts a host off, and connects the one that was. The zero Host connects all.
func (w *wires) cut(h Host) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.off = h
	for _, open := range w.open {
		if open.touches(h) {
			_ = open.Close()
		}
	}
}
