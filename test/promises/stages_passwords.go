package main

// This stage rotates the clients' password under load, and tries the viewer's role.

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// password is what the rig's clients give as they connect, in the stage that has one.
var password atomic.Pointer[string]

func currentPassword() string {
	if p := password.Load(); p != nil {
		return *p
	}
	return ""
}

func (r *run) passwordFile() string { return r.scratch() + "/password" }

// awaitPasswordFiles waits for as long as the manual says that every process needs to read the password files.
func awaitPasswordFiles() interval {
	from := now()
	sleep(2)
	return interval{from, now()}
}

// ports returns an open connection to each host, and one to its proxy.
func (r *run) ports() (lines []*line) {
	for _, h := range r.hosts {
		for _, door := range []bool{false, true} {
			l := r.lineTo(h)
			l.unmarked = door
			got, err := l.do("DBSIZE")
			r.expect(pRotation, err == nil && !strings.HasPrefix(got.text, "NOAUTH"), "host %d, or its door (%v), refused the password in force: %s %v", h.id, door, got.text, err)
			lines = append(lines, l)
		}
	}
	return lines
}

func passwords(r *run) {
	write := func(file, text string) { must(os.WriteFile(file, []byte(text), 0o600)) }
	secret := func(n int) *string { return new(fmt.Sprint(keyMark, "the-password-number-", n)) } // No log may have that mark.
	password.Store(secret(0))
	write(r.passwordFile(), currentPassword()+"\n")
	r.found(shape{groups: 4, size: 3, voters: 3, tls: true, start: "committed", flags: []string{"--password-file", r.passwordFile()}})
	r.ordinaryLoad(1)
	c, doors := r.openSideDoor(), []string{r.hosts[0].ip(), r.hosts[1].ip(), r.hosts[2].ip()}
	leave := []func(){c.enter(sidePort, sideDoor), c.enter(7001, doors...)}
	// These callers never move, so their connections are closed under them. They ask for the password whenever they connect.
	for _, w := range []route{{"go-redis", false, sideDoor, sidePort, ""}, {"go-redis", false, doors[0], 7001, ""}, {"go-redis", true, doors[1], 7001, ""}} {
		send, ctx := r.goRedis(w), r.load.ctx
		for range 4 {
			r.load.running.Go(func() { c.call(ctx, w, send) })
		}
	}
	for n, meanwhile := range shuffled(r,
		func() {},
		func() { r.inject("in a rotation", hostKilled, r.anyLeader(), pRotation) },
		func() { r.upgradeDoors("in a rotation") },
	) {
		r.mark(fmt.Sprint("rotation ", n+1), pRotation, pRotation)
		r.count("rotation of the password")
		old, open := currentPassword(), r.ports()
		write(r.passwordFile()+".next", *secret(n + 1)+"\n")
		awaitPasswordFiles()
		password.Store(secret(n + 1))
		each(leave, func(leave func()) { leave() })
		leave = []func(){c.enter(sidePort, sideDoor), c.enter(7001, doors...)}
		must(os.Rename(r.passwordFile()+".next", r.passwordFile()))
		withdrawn := now()
		meanwhile()
		waited := awaitPasswordFiles()
		for _, l := range r.ports() {
			got, err := l.do("AUTH", old)
			r.expectInTime(pRotation, waited, err != nil || got.failed, "%s took a password 2 s after it was withdrawn", l.addr)
			l.close()
		}
		closed := r.becomes(max(time.Second, withdrawn+12*time.Second-now()), func(fleetStatus) bool {
			return !slices.ContainsFunc(open, func(l *line) bool { return l.conn != nil && !l.dead() })
		})
		r.expect(pRotation, closed, "a connection is still open 12 s after its password was withdrawn")
	}
	r.mark("the password's file is emptied, and half written", pRotation, pRotation)
	for _, text := range []string{"", currentPassword()[:18], currentPassword() + "\n"} {
		write(r.passwordFile(), text)
		awaitPasswordFiles()
		each(r.ports(), (*line).close)
	}
	r.tryRoles()
}

// tryRoles gives the same orders as a viewer and as an operator with a name, and looks for both in the log.
func (r *run) tryRoles() {
	r.mark("a viewer and a named operator", pOneElection)
	must(r.afloat("certs --dir %s --operator ana --viewer eve", r.certs()))
	h, viewer := r.anyLeader(), " --patience 1s --certs "+r.certs()+"/viewer-eve"
	r.heal()
	for _, line := range []string{"status", fmt.Sprint("host safe-to-stop --host ", h), "rebalance --dry-run"} {
		r.insist(pViewer, "%s --certs %s/viewer-eve", line, r.certs())
	}
	before := r.status().of(h)
	for _, line := range []string{fmt.Sprint("host drain --host ", h), fmt.Sprint("storage migrate --to flat --host ", h), "rollout restart", "grow --yes --groups 5",
		"backup --to " + r.backupFolder(), fmt.Sprintf("storage backup --host %d --out %s/backup", h.id, r.scratch())} {
		err := r.afloat("%s", line+viewer)
		r.expect(pViewer, err != nil && !strings.Contains(err.Error(), "unknown flag"), "a viewer's `%s` said %v", line, err)
	}
	caller := &http.Client{Timeout: replyTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: r.credential("viewer-eve")}}
	for path, want := range map[string]int{"metrics": http.StatusOK, "v1/backup": http.StatusForbidden} {
		got := statusOf(caller, "https://"+h.ip()+":7201/"+path)
		r.expect(pViewer, got == want, "a viewer got %d for /%s", got, path)
	}
	after := r.status().of(h)
	r.expect(pViewer, after.Boot == before.Boot && after.Storage == before.Storage && r.savedBackups() == nil, "a viewer changed host %d from %+v to %+v", h.id, before, after)

	r.insist(pAudit, "host undrain --host %d --certs %s/operator-ana", h.id, r.certs())
	for _, words := range [][]string{{`caller="viewer eve"`, "/v1/drain", "outcome=denied"}, {`caller="operator ana"`, "/v1/undrain", "outcome=done"}} {
		logged := r.becomes(returnLimit, func(fleetStatus) bool {
			log, _ := os.ReadFile(r.logFile(h))
			return slices.ContainsFunc(strings.Split(string(log), "\n"), func(line string) bool {
				return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) })
			})
		})
		r.expect(pAudit, logged, "the log of host %d has no line with %v", h.id, words)
	}
}
