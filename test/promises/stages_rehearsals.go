package main

// In this stage the next level is wrong: see testdata/mistakes.go. Only forks run it, and the general checks show whether any of that left them.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// forks returns the processes that run forks, on all hosts.
func (r *run) forks() (pids []int) {
	for _, pid := range r.processes(r.hosts...) {
		if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.HasSuffix(string(args), "\x00serve-replay\x00") {
			pids = append(pids, pid)
		}
	}
	return pids
}

// awaitForks returns once a command has had forks started, or has ended.
func (o *operation) awaitForks() {
	for len(o.r.forks()) == 0 {
		select {
		case <-o.done:
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// beginOnce begins a command that the operator does not run again.
func (r *run) beginOnce(line string) *operation {
	o := &operation{r: r, line: line, done: make(chan struct{})}
	r.logf("operator: %s", line)
	go func() {
		defer close(o.done)
		var text string
		text, o.err = r.offline(newProgram, "%s", line)
		o.out.Write([]byte(text))
	}()
	return o
}

func rehearsedPayments(r *run) {
	scratch, mistake := r.scratch()+"/tmp", r.scratch()+"/mistake"
	shell("mkdir %s", scratch)
	must(os.Setenv("TMPDIR", scratch))
	must(os.Setenv("RIG_MISTAKE", mistake))
	plant := func(name string) { must(os.WriteFile(mistake, []byte(name), 0o644)) }

	l := r.foundPayments("payments-mistaken")
	feed := r.followFeed()
	l.startAuditedPayers()
	r.mark("forward to the mistaken build", pOneElection)
	r.insist(pEmbedded, "rollout forward --to-release v3")

	refused := func(commit *operation, why string) {
		if <-commit.done; commit.err == nil || !r.status().Reversible {
			r.giveUp([]promise{pRehearsed}, "the commit was made: %s", tail(commit.out.String()))
		}
		r.expect(pRehearsed, strings.Contains(commit.out.String(), why), "a commit was refused, but not with %q: %s", why, tail(commit.out.String()))
		r.count("refused commit")
	}
	for _, m := range shuffled(r, [][2]string{{"make money", "cents are made"}, {"panic", "divide by zero"}, {"exit", "its process has ended"},
		{"spin", "has not returned"}, {"hoard", "of memory"}, {"vary", "not deterministic"}}...) {
		plant(m[0])
		r.settle()
		r.mark("a commit whose next level would "+m[0], pOneElection, pNoLeak)
		refused(r.beginOnce("rollout commit --yes"), m[1])
	}

	plant("make money")
	for _, f := range shuffled(r, killed, paused, allKilled, blackout) {
		strike := r.ready("a commit whose next level would make money", f, pick(r, r.hosts...), pNoLeak)
		commit := r.beginOnce("rollout commit --yes")
		commit.awaitForks()
		strike()
		refused(commit, "") // Any reason will do.
	}

	plant("divert")
	const rehearse = "rollout rehearse --groups 100% --for 5s"
	forksKilled := fault{name: "kill of the forks", bound: pOneElection, strike: func(r *run, _ *host) {
		for _, pid := range r.forks() {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}}
	for _, f := range shuffled(r, killed, cut, unpowered, wiped, restored, allKilled, forksKilled) {
		strike := r.ready("a rehearsal that diverts money", f, r.anyLeader(), pNoLeak)
		rehearsal := r.beginOnce(rehearse)
		rehearsal.awaitForks()
		time.Sleep(r.between(1, 2))
		strike()
		feed.crash()
		<-rehearsal.done
	}
	r.mark("a rehearsal that diverts money", pOneElection, pNoLeak)
	out, err := r.offline(newProgram, "%s", rehearse)
	r.expect(pOnlyDiffers, err == nil && strings.Contains(out, `next  sends credit to "hole"`), "a rehearsal that only differs gave %v: %s", err, tail(out))

	var left []string
	for deadline := now() + returnLimit; now() < deadline; sleep(0.1) {
		if left, _ = filepath.Glob(scratch + "/afloat-*"); len(left)+len(r.forks()) == 0 {
			break
		}
	}
	r.expect(pForksEnd, len(left)+len(r.forks()) == 0, "after the rehearsals, the processes %v and the files %v are left", r.forks(), left)

	plant("")
	r.mark("the commit of a sound level", pOneElection, pNoLeak)
	r.insist(pEmbedded, "rollout commit --yes")
	r.mark("the last transfers arrive", 0, pMoneyAddsUp, pNoLeak)
	l.stop()
	r.addsUp()
	r.holdsAreRight()
	for _, name := range []string{"hole", "fees"} {
		got := r.untilAnswered(pNoLeak, &request{attempt: attempt{Object: name, Op: opGet}})
		r.expect(pNoLeak, number(got.text) == funds, "only forks have paid %s, and it has %d cents", name, funds-number(got.text))
	}
	feed.check()
	r.expect(pNoLeak, !strings.Contains(feed.out.String(), "hole"), "the feed has an event that only forks have published")
}
