package main

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat/hashicorp"
)

func handlePayments(node hashicorp.Node, l *ledger) {
	handle("POST /payments/{id}", func(r *http.Request) (int, error) {
		if !utf8.ValidString(r.PathValue("id")) { // A snapshot in JSON would alter it.
			return 0, errors.New("an id must be UTF-8")
		}
		f := node.Apply([]byte(r.PathValue("id")), 5*time.Second)
		if err := f.Error(); err != nil {
			return 0, err
		}
		return f.Response().(int), nil
	})
	handle("GET /payments", func(r *http.Request) (_ numbers, err error) {
		if !r.URL.Query().Has("stale") {
			err = node.Barrier(5 * time.Second).Error()
		}
		return l.copy(), err
	})
}

func handle[T any](pattern string, answer func(*http.Request) (T, error)) {
	http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if value, err := answer(r); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(w).Encode(value) // It fails only if the client has gone.
		}
	})
}

// ledger is the FSM.
type ledger struct {
	mu      sync.Mutex
	numbers numbers
}

// numbers maps each payment's id to its serial number, counted from 1.
type numbers map[string]int

func (l *ledger) Apply(log *raft.Log) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.numbers[string(log.Data)] == 0 {
		l.numbers[string(log.Data)] = len(l.numbers) + 1
	}
	return l.numbers[string(log.Data)]
}

func (l *ledger) copy() numbers {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.numbers)
}

func (l *ledger) Snapshot() (raft.FSMSnapshot, error) { return l.copy(), nil }

func (l *ledger) Restore(from io.ReadCloser) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.numbers)
	return json.NewDecoder(from).Decode(&l.numbers)
}

func (n numbers) Persist(sink raft.SnapshotSink) error { return json.NewEncoder(sink).Encode(n) }
func (n numbers) Release()                             {}
