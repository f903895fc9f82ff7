package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

const asServer = "AFLOAT_EXAMPLE_SERVER"

func TestMain(m *testing.M) {
	if os.Getenv(asServer) == "" {
		os.Exit(m.Run())
	}
	go main()
	io.Copy(io.Discard, os.Stdin) // So a server never outlives its test.
}

// service is three processes, and what their clients have been told.
type service struct {
	*testing.T
	dir string
	// addresses has three for Raft, and then three for clients.
	addresses []string
	processes [3]*exec.Cmd

	mu           sync.Mutex
	acknowledged numbers
	highest      int
}

func newService(t *testing.T) *service {
	s := &service{T: t, dir: t.TempDir(), acknowledged: numbers{}}
	for len(s.addresses) < 6 { // The system gives these ports to nobody who does not ask for them, so they stay free across restarts.
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 9000+rand.IntN(1000))); err == nil {
			defer l.Close()
			s.addresses = append(s.addresses, l.Addr().String())
		}
	}
	t.Cleanup(func() {
		for i := range 3 {
			s.kill(i)
			afloat.ForgetMark(afloat.Config{Dir: filepath.Join(s.dir, fmt.Sprint(i), "afloat", "store")})
		}
	})
	return s
}

func (s *service) start(i int, flags ...string) {
	cmd := exec.Command(os.Args[0], append(flags, "-id", fmt.Sprint(i), "-dir", filepath.Join(s.dir, fmt.Sprint(i)), "-http", s.addresses[3+i],
		"-servers", fmt.Sprintf("0=%s,1=%s,2=%s", s.addresses[0], s.addresses[1], s.addresses[2]))...)
	cmd.Env, cmd.Stderr = append(os.Environ(), asServer+"=1"), s.Output()
	cmd.StdinPipe()
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	s.processes[i] = cmd
}

func (s *service) kill(i int) {
	if cmd := s.processes[i]; cmd != nil {
		cmd.Process.Kill()
		cmd.Wait()
	}
}

var client = http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

func call[T any](s *service, i int, method, path string) (value T, err error) {
	request, _ := http.NewRequest(method, "http://"+s.addresses[3+i]+path, nil)
	response, err := client.Do(request)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return value, fmt.Errorf("%s %s (%v)", response.Status, body, err)
	}
	err = json.Unmarshal(body, &value)
	return value, err
}

// pay sends one payment after another, each until some server acknowledges it.
func (s *service) pay(ctx context.Context, client int) {
	for n, server := 0, 0; ctx.Err() == nil; n++ {
		id, before := fmt.Sprint(client, "-", n), s.latest()
		number, err := call[int](s, server, http.MethodPost, "/payments/"+id)
		for ; err != nil; number, err = call[int](s, server, http.MethodPost, "/payments/"+id) {
			if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
				return
			}
			server = (server + 1) % 3
		}
		if number <= before {
			s.Errorf("payment %s got number %d, though %d was given out before it was sent", id, number, before)
		}
		s.mu.Lock()
		s.acknowledged[id], s.highest = number, max(s.highest, number)
		s.mu.Unlock()
	}
}

func (s *service) latest() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.highest
}

func (s *service) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

// read returns the leader and its payments, and checks that those are not stale.
func (s *service) read() (leader int, all numbers) {
	s.Helper()
	before := s.latest()
	s.eventually("a read", func() bool {
		leader = (leader + 1) % 3
		all, _ = call[numbers](s, leader, http.MethodGet, "/payments")
		return all != nil
	})
	if len(all) < before {
		s.Fatalf("a read has %d payments, after number %d was given out", len(all), before)
	}
	return leader, all
}

func (s *service) progress() (leader int) {
	s.Helper()
	want := s.latest() + 300
	s.eventually("more payments", func() bool { return s.latest() >= want })
	leader, _ = s.read()
	return leader
}

func TestTheServiceMovesToAfloatAndThenChangesBackendUnderLoad(t *testing.T) {
	s := newService(t)
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for client := range 8 {
		clients.Go(func() { s.pay(ctx, client) })
	}
	for i := range 3 {
		s.start(i)
	}
	s.kill(s.progress()) // So one log is behind, and may end in entries that the others have replaced.
	s.progress()
	for i := range 3 { // For a moment, servers of both libraries call each other.
		s.kill(i)
		s.start(i, "-afloat")
		s.eventually("the server", func() bool { _, err := call[numbers](s, i, http.MethodGet, "/payments?stale"); return err == nil })
	}
	for i := range 3 {
		s.progress()
		if authority, err := call[string](s, i, http.MethodPost, "/backend/pebble"); authority != "pebble" {
			t.Fatalf("server %d is on %q: %v", i, authority, err)
		}
	}
	leader := s.progress()
	s.kill(leader)
	s.progress()
	s.start(leader, "-afloat")
	s.progress()
	cancel()
	clients.Wait()

	_, all := s.read()
	for id, number := range s.acknowledged {
		if all[id] != number {
			t.Fatalf("payment %s was given number %d, and has %d", id, number, all[id])
		}
	}
	for i := range 3 {
		s.eventually("equal ledgers", func() bool {
			own, _ := call[numbers](s, i, http.MethodGet, "/payments?stale")
			return maps.Equal(own, all)
		})
	}
	t.Logf("all %d acknowledged payments are there", len(s.acknowledged))
}
