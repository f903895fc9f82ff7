package main

// These stages are about what single clients send, and who may send it.

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

// stalledClients has clients stall at one host, in the middle of a command or of its replies, while other clients of
// that host go on. With door set, all of them use the host's proxy, and otherwise all connect directly.
func stalledClients(door bool) func(*run) { return func(r *run) { r.stallClients(door) } }

func (r *run) stallClients(door bool) {
	r.found(shape{groups: 2, size: 3, voters: 3, start: pick(r, "v1", "v2")})
	l := r.ordinaryLoad(1)
	h := r.leader(1)
	before := r.resident(h)
	c := l.newClient(l.groups[0], h, true, streamBallast)
	defer c.close()
	large, small := c.group.tag+"stalled-large", c.group.tag+"stalled-small"
	c.deliver(c.identify(c.request(opSet, large, c.noise(1<<20-100))))
	c.deliver(c.identify(c.request(opSet, small, c.noise(1000))))
	stall := func(n int, text string) (conns []net.Conn) {
		r.count("stalled clients")
		for range n {
			conn, err := net.Dial("tcp", h.ip()+":7001")
			must(err)
			if !door {
				io.WriteString(conn, directMark)
			}
			conn.SetDeadline(time.Now().Add(50 * time.Millisecond))
			if n, _ := io.WriteString(conn, text); n == 0 { // the host need not take it all, but the rig's own time may have run out first
				r.count("stalled client that began late")
				conn.SetDeadline(time.Now().Add(replyTimeout))
				io.WriteString(conn, text[:strings.Index(text, "\n")+1])
			}
			conns = append(conns, conn)
		}
		return conns
	}
	othersGoOn := func(what string, stallers func() []net.Conn) {
		r.mark(what, pImpaired)
		conns := stallers()
		sleep(1)
		during := interval{now(), now() + 4*time.Second}
		each([]int{100, 100 << 10}, func(bytes int) {
			l.offer(4, offer{group: c.group, through: h, door: door, roams: door, perSecond: 20, bytes: bytes})
		})
		each(conns, func(conn net.Conn) { conn.Close() })
		r.judges = append(r.judges, func(history []*attempt) {
			counts, total := outcomes(history, during, offered)
			r.note("while %s, other writes there ended thus: %s", what, show(counts))
			r.expectInTime(pStalledClients, during, float64(counts["done"]) >= leastDone*float64(total), "while %s, other writes there ended thus: %s", what, show(counts))
		})
		sleep(1)
	}
	header := func(bytes int) string {
		return fmt.Sprintf("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n", len(small), small, bytes)
	}
	othersGoOn("300 clients stall behind the header of a value", func() []net.Conn {
		return append(stall(280, header(1<<20)), stall(20, header(64<<10))...)
	})
	othersGoOn("six clients do not read their replies", func() []net.Conn {
		conns := stall(5, "READONLY\r\n"+strings.Repeat("GET "+large+"\r\n", 100))
		sleep(1.5)
		return append(conns, stall(1, "READONLY\r\n"+strings.Repeat("GET "+small+"\r\n", 20000))...)
	})

	// docs/reference/redis.md allows 256 MiB and 160 KiB a connection, and a sender 30 s of silence. The collector may keep as much again.
	const senders, mostKiB = 1500, 2 * (256<<10 + 1500*160)
	r.mark("many clients stall near the end of a value", pImpaired)
	conns := stall(senders, header(1<<20)+strings.Repeat("x", 1000<<10))
	sleep(1)
	grown := r.resident(h) - before
	r.note("with %d unfinished values of 1 MiB, the host has grown by %d MiB", senders, grown>>10)
	r.expect(pBoundedMemory, grown <= mostKiB, "with %d unfinished values of 1 MiB, the host has grown by %d MiB", senders, grown>>10)
	deadline := time.Now().Add(30*time.Second + replyTimeout)
	kept := 0
	each(conns, func(conn net.Conn) {
		defer conn.Close()
		conn.SetDeadline(deadline)
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			r.locked(func() { kept++ })
		}
	})
	r.expect(pBoundedMemory, kept == 0, "%d clients that had stalled in a command were not dropped after 30 s", kept)
}

// plannedClients has go-redis count through transfers and planned rollouts, and then the Go client, in `afloat bench`, through faults.
func plannedClients(r *run) {
	r.found(shape{groups: 4, start: "v1"})
	l := r.ordinaryLoad(1)
	s := r.mark("transfers and planned rollouts", pOneElection, pPlannedStop)
	stock := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{r.hosts[0].ip() + ":7001"}}))
	defer stock.Close()
	ctx, cancel := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			key, length := fmt.Sprint(keyMark, "planned", caller), 1+caller%2*4
			for sum := int64(0); ctx.Err() == nil; time.Sleep(think) {
				var sent []*redis.IntCmd
				if length == 1 {
					sent = append(sent, stock.Incr(context.Background(), key))
				} else {
					pipe := stock.Pipeline()
					for range length {
						sent = append(sent, pipe.Incr(context.Background(), key))
					}
					pipe.Exec(context.Background()) // each command has its own error
				}
				for _, incr := range sent {
					if sum++; incr.Err() != nil {
						r.expectInTime(pStockClients, interval{s.From, now()}, false, "go-redis failed in a pipeline of %d: %v", length, incr.Err())
						return
					} else if incr.Val() != sum {
						r.expect(pStockClients, false, "INCR number %d of go-redis got %d, in a pipeline of %d", sum, incr.Val(), length)
						return
					}
				}
			}
		})
	}
	r.exercise(pStockClients)
	for _, g := range l.groups {
		r.insist(pRunAgain, "group transfer --group %d --host %d", g.id, pick(r, without(r.hosts, r.leader(g.id))...).id)
		sleep(1.2)
	}
	for _, direction := range []string{"forward", "back", "forward"} {
		r.insist(pRunAgain, "rollout %s", direction)
	}
	cancel()
	callers.Wait()

	// `afloat bench` checks each sum against the writes that its client reported as done, and as not applied. With one
	// host hit at a time, no write may fail.
	ended := make(chan error, 1)
	from := now()
	go func() { ended <- r.afloat("bench --for 30s --rate 300 --keys 200 --accounts 50 --watch=false --quiet") }()
	for _, f := range shuffled(r, killed, paused, unpowered, mute, deaf, killed) {
		sleep(1)
		r.inject("the Go client", f, r.leader(pick(r, 1, 2, 3, 4)), pGoClient)
	}
	err := <-ended
	r.expectInTime(pGoClient, interval{from, now()}, err == nil, "under faults, `afloat bench` said: %v", err)
}

// commands checks single commands against docs/reference/redis.md, before and after a blackout. The fleet commits on
// flat, which the old release could read.
func commands(r *run) {
	r.found(shape{groups: 1, size: 3, voters: 3, start: "v1"})
	r.insist(pRunAgain, "rollout forward --to-release v2 --to-backend flat")
	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
	l := r.connect()
	g := l.groups[0]
	for _, h := range r.hosts { // these send no ids, which the group would refuse once it has forgotten any
		l.spawn(l.newClient(g, h, false, ""), func(c *client) {
			for c.rest(think) {
				c.send(c.draw(), c.home)
			}
		})
	}
	r.mark("single commands", pOneElection)
	var leader *line
	reconnect := func() { r.settle(); leader = &line{addr: r.leader(1).ip() + ":7001"} }
	answers := func(p promise, command string, want ...string) {
		got, err := leader.do(strings.Fields(strings.ReplaceAll(command, "#", g.tag))...)
		word, _, _ := strings.Cut(got.text, " ")
		r.expect(p, err == nil && slices.Contains(want, word), "%s got %q and %v, and not one of %q", command, got.text, err, want)
	}
	reconnect()
	answers(pAtomic, fmt.Sprint("INCRBY #most ", math.MaxInt64), fmt.Sprint(math.MaxInt64))
	answers(pAtomic, "INCR #most", "ERR")
	answers(pAtomic, "GET #most", fmt.Sprint(math.MaxInt64))
	answers(pAtomic, "MSET #x 1 #y 1", "OK")
	answers(pAtomic, "DEL #x {elsewhere}y", "CROSSSLOT")
	answers(pAtomic, "MULTI", "OK", "ERR")
	answers(pAtomic, "DEL #x", "ERR", "QUEUED")
	answers(pAtomic, "EXEC", "ERR", "EXECABORT")
	answers(pAtomic, "DEL #x #y", "2")
	answers(pForgottenID, "ONCE 7 1 0 0 INCRBY #once 5", "5")
	answers(pForgottenID, "ONCE 7 1 0 0 INCRBY #once 6", "ERR")

	r.inject("three of three", blackout, r.hosts[0], pThreeOfThree)
	reconnect()
	answers(pForgottenID, "ONCE 7 1 0 0 INCRBY #once 5", "5")
	r.mark("the group forgets its clients", pOneElection)
	l.age()
	answers(pForgottenID, "ONCE 7 1 0 0 INCRBY #once 5", "TOOOLD", "5")
	r.inject("after forgetting", wiped, r.leader(1))
	r.inject("after forgetting", blackout, r.hosts[0], pThreeOfThree)
	for _, h := range r.hosts {
		r.insist(pRunAgain, "group transfer --group 1 --host %d", h.id)
		reconnect()
		answers(pForgottenID, "ONCE 7 1 0 0 INCRBY #once 5", "TOOOLD", "5")
		answers(pForgottenID, "GET #once", "5")
	}

	h := pick(r, r.hosts...)
	r.mark(fmt.Sprint("host ", h, " loses power, and meets the old release"), pOneElection, pDurableLevel)
	r.powerOff(h)
	must(os.MkdirAll(h.runtime(), 0o700))
	r.oldReleaseRefuses(h, pDurableLevel)
	r.boot(h)
	r.heal()
}

// doors tests access control. It sends an operator's commands with every credential but the operator's, and has the
// operator name a command line as a release.
func doors(r *run) {
	r.found(shape{groups: 2, size: 3, spares: 1, voters: 3, tls: true, start: pick(r, "v1", "v2")})
	r.ordinaryLoad(1)
	r.mark("orders from others", pOneElection)
	h := pick(r, r.hosts...)
	before := r.status().of(h)
	post := func(credential *tls.Config, order, body string) int {
		caller := http.Client{Timeout: replyTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: credential}}
		resp, err := caller.Post("https://"+h.ip()+":7201/v1/"+order, "application/json", strings.NewReader(body))
		if err != nil {
			return 0
		}
		resp.Body.Close()
		return resp.StatusCode
	}
	if status := post(operatorTLS, "undrain", "{}"); status/100 != 2 {
		r.doubt("the operator's own order got the status %d", status)
	}
	for party, credential := range map[string]*tls.Config{"nobody": {InsecureSkipVerify: true}, "a client": r.credential("client"),
		"a member": r.credential(fmt.Sprint("host-", pick(r, r.hosts...))), "another host": r.credential("host-4")} {
		for order := range strings.FieldsSeq(`init init/propose init/join accept snapshot drain undrain vouch restart upgrade storage/migrate storage/pause storage/resume
			storage/abort storage/verify storage/drop storage/shed group/transfer group/change group/recover group/create
			group/set-aside group/refill group/withhold group/trust group/reopen probation/end findings group/checksum group/compare`) {
			body := `{"release": "v1", "backend": "bolt", "group": 1}`
			if order == "group/checksum" || order == "group/compare" { // Replicas compare their own groups, so the body decides who may ask.
				if body = `{"group": 1}`; party == "a member" {
					continue
				}
			}
			status := post(credential, order, body)
			r.expect(pOperatorsOnly, status == 0 || status == http.StatusUnauthorized || status == http.StatusForbidden, "the order %s from %s got the status %d", order, party, status)
		}
	}
	witness := r.scratch() + "/ran"
	must(os.WriteFile(witness+".sh", []byte("#!/bin/sh\ntouch "+witness+"\n"), 0o755))
	for _, release := range []string{witness + ".sh", "v1=" + witness + ".sh", "v1; touch " + witness, "../../" + witness + ".sh"} {
		status := post(operatorTLS, "restart", fmt.Sprintf(`{"release": %q}`, release))
		sleep(0.3)
		_, err := os.Stat(witness)
		r.expect(pNoCommandLine, status >= 400 && err != nil, "a restart on %q got the status %d, and ran: %v", release, status, err == nil)
	}
	peer := pick(r, without(r.hosts, h)...)
	knockOnce := func(cluster string, id uint64) bool {
		conn, err := tls.Dial("tcp", h.ip()+":7101", r.credential(fmt.Sprint("host-", peer)))
		must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(replyTimeout))
		// A host of another cluster is answered in full, so that it can report whom it met. Then the connection must
		// end.
		conn.Write(hello(cluster, id, peer, h))
		if !welcomed(conn) {
			return false
		}
		_, err = conn.Read(make([]byte, 1))
		return err == nil || os.IsTimeout(err)
	}
	knock := func(cluster string, id uint64) (kept bool) {
		for range 10 { // the true peer dials again, which ends even a connection that was taken
			kept = kept || knockOnce(cluster, id)
		}
		return kept
	}
	id, err := strconv.ParseUint(h.directory().ClusterID, 16, 64)
	if must(err); !knock(r.tag, id) {
		r.doubt("the rig's handshake is refused even with the cluster's own name and id")
	}
	r.expect(pOtherCluster, !knock("another", id) && !knock(r.tag, id^1), "host %d kept a connection from a host of another cluster", h.id)
	after := r.status().of(h)
	r.expect(pOperatorsOnly, after.Boot == before.Boot && after.Storage.Authority == before.Storage.Authority, "orders that were refused changed host %d from %+v to %+v", h.id, before, after)

	// Two more hosts run beside the operator, without certificates: one would listen on every address, and one on loopback.
	alone := func(name, ip string) error {
		file := fmt.Sprintf("%s/%s.json", r.scratch(), name)
		must(os.WriteFile(file, fmt.Appendf(nil, `{"name": "alone", "groups": 1, "replicas": 1, "hosts": [{"id": 1, "raft": "%[1]s:7101", "client": "%[1]s:7001", "admin": "%[1]s:7201"}]}`, ip), 0o644))
		ctx, cancel := context.WithTimeout(context.Background(), replyTimeout)
		defer cancel()
		err := r.execute(ctx, &output{}, newProgram, fmt.Sprintf("host --cluster %s --id 1 --data %[1]s.data --runtime-dir %s", file, r.scratch()))
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	err = alone("open", "10.6.1.1")
	r.expect(pLoopback, err != nil && strings.Contains(strings.ToLower(err.Error()), "insecure"), "a host without certificates that would listen beyond loopback said: %v", err)
	ended := make(chan error)
	go func() { ended <- alone("loopback", "127.0.0.1") }()
	from := func(name, site string) int {
		request, err := http.NewRequest("POST", "http://127.0.0.1:7201/v1/undrain", strings.NewReader("{}"))
		must(err)
		request.Host, request.Header = name, http.Header{"Content-Type": {"application/json"}, "Sec-Fetch-Site": {site}}
		resp, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		resp.Body.Close()
		return resp.StatusCode
	}
	sleep(2)
	own, crossSite, foreign := from("127.0.0.1:7201", "same-origin"), from("127.0.0.1:7201", "cross-site"), from("example.com:7201", "same-origin")
	if <-ended != nil || own/100 != 2 {
		r.doubt("the host on loopback gave its own site the status %d", own)
	}
	r.expect(pLoopback, crossSite/100 == 4 && foreign/100 == 4, "on loopback, a cross-site order got the status %d, and one to a foreign name %d", crossSite, foreign)
}
