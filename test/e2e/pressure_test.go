package e2e

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// The counter is right only after the last entry of the log, so any read that is
// answered while a state machine is still replaying shows a smaller number.
func TestHostsThatReplayALongLogServeNoStaleRead(t *testing.T) {
	const writers, each = 64, 300
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New})
	client := r.dial()
	var work sync.WaitGroup
	for range writers {
		work.Go(func() {
			for range each {
				if _, err := client.IncrBy(r.ctx, "count", 1); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	work.Wait()
	for _, h := range r.Hosts() {
		if st := r.replica(h.ID); st.Snapshot > writers*each/2 {
			t.Fatalf("host %d would have little to replay: %+v", h.ID, st)
		}
	}
	for _, h := range r.Hosts() {
		r.check(r.Kill(r.ctx, h.ID))
	}

	// Each host is asked, both as a leader and as a follower, from before it listens.
	var served atomic.Bool
	var answered [3]atomic.Bool
	defer func() { served.Store(true); work.Wait() }()
	for i, h := range r.Hosts() {
		for _, mode := range []string{"READWRITE", "READONLY"} {
			work.Go(func() {
				for ; !served.Load(); time.Sleep(time.Millisecond) {
					count, ok := r.askCount(h.Client, mode)
					if ok && count != strconv.Itoa(writers*each) {
						t.Errorf("host %d read %q; want %d", h.ID, count, writers*each)
					}
					answered[i].CompareAndSwap(false, ok)
				}
			})
		}
	}
	for _, h := range r.Hosts() {
		work.Go(func() {
			if err := r.Start(r.ctx, h.ID, ""); err != nil {
				t.Error(err)
			}
		})
	}
	r.eventually("every host has answered", func() bool { return answered[0].Load() && answered[1].Load() && answered[2].Load() })
}

// askCount reads over a new connection, with none of a client library's pauses after a failure.
func (r rig) askCount(addr, mode string) (count string, answered bool) {
	conn, err := dialHost(r.ctx, "tcp", addr)
	if err != nil {
		return "", false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	fmt.Fprintf(conn, "*1\r\n$%d\r\n%s\r\n*2\r\n$3\r\nGET\r\n$5\r\ncount\r\n", len(mode), mode)
	lines := bufio.NewScanner(conn)
	lines.Scan() // the reply to mode
	if !lines.Scan() || strings.HasPrefix(lines.Text(), "-") {
		return "", false
	}
	if lines.Text() != "$-1" && !lines.Scan() {
		return "", false
	}
	return lines.Text(), true
}

// With two of three hosts frozen nothing can be committed, so all that is sent piles up in the third.
func TestOverloadGetsTryAgainAndTakesBoundedMemory(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this sends 2 GiB; set AFLOAT_LONG=1")
	}
	const senders, each, allowedMiB = 1024, 2, 1024
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New, HostArgs: []string{"--election-timeout", "5s"}})
	r.operate("group transfer", "--group", 1, "--host", 1)
	signal := func(sig syscall.Signal) {
		for _, id := range []afloat.HostID{2, 3} {
			r.check(r.Signal(id, sig))
		}
	}
	signal(syscall.SIGSTOP)
	client := hostClient(&redis.Options{Addr: r.Hosts()[0].Client, PoolSize: senders, MaxRetries: -1, ReadTimeout: patience})
	defer client.Close()
	value := make([]byte, 1<<20)
	rand.Read(value)
	var refused sync.Map
	var busy atomic.Int64
	var work sync.WaitGroup
	for sender := range senders {
		work.Go(func() {
			for i := range each {
				key := fmt.Sprint("flood-", sender, "-", i)
				if err := client.Set(r.ctx, key, value, 0).Err(); err != nil && strings.HasPrefix(err.Error(), "TRYAGAIN the host is overloaded") {
					refused.Store(key, nil)
					busy.Add(1)
				}
			}
		})
	}
	// These refusals cannot have waited for the group, which is still frozen.
	r.eventually("half of the flood is refused", func() bool { return busy.Load() >= senders*each/2 })
	signal(syscall.SIGCONT)
	peak := r.peakMiB(1)
	work.Wait()
	t.Logf("%d of %d writes were refused, and the host took at most %d MiB", busy.Load(), senders*each, peak)
	if peak > allowedMiB {
		t.Errorf("the host took %d MiB", peak)
	}

	patient := r.dial()
	r.check(patient.Set(r.ctx, "afterwards", value))
	for key := range refused.Range {
		if _, found, err := patient.Get(r.ctx, key.(string)); found || err != nil {
			t.Fatalf("%s was refused, but reading it gives %v, %v", key, found, err)
		}
	}
}

// peakMiB is the most memory that a host's process has had.
func (r rig) peakMiB(id afloat.HostID) int {
	pid, err := r.PID(id)
	r.check(err)
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		r.Skip("this system does not say how much memory a process has had")
	}
	_, rest, _ := strings.Cut(string(text), "VmHWM:")
	var kib int
	_, err = fmt.Sscan(rest, &kib)
	r.check(err)
	return kib >> 10
}
