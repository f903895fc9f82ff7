package main

// These stages retire a host: with a command that is cut off, and under TLS, after which someone else has its key and its address.

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

type directory struct {
	Version   uint64
	ClusterID string `json:"cluster_id"`
	Retired   []int
	Groups    []struct{ Hosts []int }
}

// directory returns a host's copy of the directory, or an empty one.
func (h *host) directory() (d directory) {
	h.get("directory", &d)
	return d
}

// cutOffReplace kills `host replace` after it has recorded the new placement, and before any group has changed its voters.
// The new host is kept from catching up until it is a learner everywhere. From then on no order to change members arrives.
func (r *run) cutOffReplace(old, with *host) {
	r.blockRaft(with)
	op := r.begin("host replace --host %d --with %d", old.id, with.id)
	r.await("a learner in every group", func(fleetStatus) bool {
		return !slices.ContainsFunc(r.groupIDs()[1:], func(id int) bool { return r.view(id).role(with) != "learner" })
	}, pRepair)
	unblock := blind(fmt.Sprintf("tcp dport 7201 @th,256,128 %#x", "POST /v1/group/change"[:16])) // after a header of 32 bytes
	r.drop()
	r.await("placed on the new host", func(fleetStatus) bool {
		return slices.ContainsFunc(r.all[:3], func(h *host) bool {
			d := h.directory()
			return len(d.Groups) > 0 && slices.Contains(d.Groups[0].Hosts, with.id)
		})
	}, pRepair)
	op.interrupt()
	unblock()
	if groups := r.countOn(old); len(groups) != r.groups {
		r.doubt("`host replace` was cut off too late, and only groups %v count on host %d: %s", groups, old.id, tail(op.out.String()))
		panic(givenUp{})
	}
}

// countOn returns the groups in which a host is a voter, as their leaders say.
func (r *run) countOn(h *host) (groups []int) {
	for _, id := range r.groupIDs()[1:] {
		r.leader(id)
		for _, m := range r.view(id).Members {
			if m.Host == h.id && m.Role != "learner" {
				groups = append(groups, id)
			}
		}
	}
	return groups
}

// replaceAgain cuts `host replace` off, and runs it again while the groups show no leader.
// The directory is on hosts 1 to 3, and the groups are on three others.
func replaceAgain(r *run) {
	r.found(shape{groups: 4, size: 6, voters: 3, spares: 1, start: "committed",
		placement: map[string]any{"directory": []int{1, 2, 3}, "groups": slices.Repeat([][]int{{6, 4, 5}}, 4)}})
	l := r.ordinaryLoad(2)
	hosts, taker := shuffled(r, r.hosts[3:]...), r.all[6]
	old, emptied, behind := hosts[0], hosts[1], hosts[2]
	old.mayDie = true
	r.join(taker, old.zone, "v2")
	line := fmt.Sprintf("host replace --host %d --with %d", old.id, taker.id)
	r.mark(line+" is cut off", pOneElection, pRetiresSafely)
	r.cutOffReplace(old, taker)

	r.mark(fmt.Sprintf("hosts %v and %v are down", behind, taker), pOneElection, pRetiresSafely)
	r.kill(behind, taker)
	sleep(3)
	r.mark(fmt.Sprint("host ", emptied, " loses its disk, and the command is run again"), 0, pRetiresSafely)
	r.kill(emptied)
	r.wipeDisk(emptied)
	sleep(3)
	r.start(taker)
	sleep(1)
	err := r.afloat("%s --timeout 10s", line)
	retired := slices.Contains(r.hosts[0].directory().Retired, old.id)
	r.expect(pRetiresSafely, !retired, "host %d was retired while it had the only copy of saved writes; the command said: %v", old.id, err)

	// One disk of three was lost, so the other two are a majority, and have every write.
	r.start(behind)
	served := l.resumesWithin(returnLimit, func() {})
	r.expect(pSurvives, served, "the groups had lost one disk of three, and did not serve in %v", returnLimit)
	r.start(emptied)
	if r.hosts = without(r.hosts, old); retired && !served { // which leaves only this
		r.kill(old)
		r.insist(pRunAgain, "host accept --yes --timeout 20s --host %d", emptied.id)
		for _, id := range r.groupIDs()[1:] {
			r.insist(pRecovery, "group recover --yes --group %d", id)
		}
		return
	}
	r.insist(pRunAgain, "host accept --yes --timeout 20s --host %d", emptied.id)
	r.insist(pRunAgain, "%s", line)
	r.heal(pRepair)
	r.checkVoters(line)
}

// operatorTLS is how the rig dials every port, or nil without TLS. A stage is one process, so it has one fleet.
var operatorTLS *tls.Config

func (r *run) certs() string { return r.scratch() + "/certs" }

// credential returns a party's TLS configuration. It does not verify the other end, since these stages test whom the
// hosts admit.
func (r *run) credential(party string) *tls.Config {
	pair, err := tls.LoadX509KeyPair(r.certs()+"/"+party+"/tls.crt", r.certs()+"/"+party+"/tls.key")
	must(err)
	return &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
}

func (r *run) makeCerts() {
	must(r.afloat("certs --dir %s", r.certs()))
	for _, h := range r.all[r.size:] {
		must(r.afloat("certs --dir %s --host %d --address %s", r.certs(), h.id, h.ip()))
	}
	operatorTLS = r.credential("operator")
	admin.Transport = &http.Transport{DisableKeepAlives: true, TLSClientConfig: operatorTLS}
}

// retireOne bootstraps a fleet of three under TLS, and replaces one host. It returns once all other hosts know of the
// retirement.
func (r *run) retireOne(moreGroups int) (retired, taker *host) {
	r.found(shape{groups: 2, size: 3, voters: 3, spares: 1, tls: true, start: pick(r, "v1", "v2-flat", "committed")})
	r.ordinaryLoad(1)
	retired, taker = pick(r, r.hosts...), r.all[3]
	retired.mayDie = true
	r.mark(fmt.Sprint("host ", retired, " is replaced"), pOneElection, pRepair)
	r.join(taker, retired.zone, r.status().of(retired).Release)
	r.insist(pRunAgain, "host replace --host %d --with %d", retired.id, taker.id)
	r.kill(retired)
	r.hosts = without(r.hosts, retired)
	if moreGroups > 0 {
		r.insist(pRunAgain, "group add --total %d", r.groups+moreGroups)
	}
	r.await("told of the retirement", func(fleetStatus) bool {
		return !slices.ContainsFunc(r.hosts, func(h *host) bool { return !slices.Contains(h.directory().Retired, retired.id) })
	}, pRetired)
	r.heal()
	return retired, taker
}

// What follows is written from docs/internals/formats/wire.md.

func frame(body []byte) []byte {
	rest := append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
	return append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(rest, crc32.MakeTable(crc32.Castagnoli))), rest...)
}

const magic = "AFLOAT\r\n"

// hello returns a handshake that offers dialect 1 and level 1, on the control lane.
func hello(cluster string, clusterID uint64, from, to *host) []byte {
	body := append([]byte{byte(len(cluster))}, cluster...)
	body = append(body, byte(from.id), byte(to.id), 0, 0, 0, 1, 1, 1, 0, 0)
	const keepsNotes, boot, notes = 32, 1, 0 // Without that flag it would be refused as a build before 4e5f285d, whatever its key.
	return append([]byte(magic), frame(append(binary.AppendUvarint(body, clusterID), keepsNotes, boot, notes))...)
}

// welcomed reports whether the other end answers a hello, and does not refuse.
func welcomed(conn net.Conn) bool {
	head := make([]byte, len(magic)+8)
	if _, err := io.ReadFull(conn, head); err != nil {
		return false
	}
	body := make([]byte, binary.LittleEndian.Uint32(head[len(magic)+4:]))
	if _, err := io.ReadFull(conn, body); err != nil {
		return false
	}
	fields := bytes.NewBuffer(body)
	number := func() int {
		n, err := binary.ReadUvarint(fields)
		must(err)
		return int(n)
	}
	text := func() []byte { return fields.Next(number()) }
	_, _, _, _, _, _ = text(), number(), number(), number(), text(), text() // the cluster, from, to, the lane, the release and the address
	for range number() {                                                    // the dialects
		number()
	}
	number()             // the protocol level
	for range number() { // the application levels
		_, _ = text(), number()
	}
	return len(text()) == 0 // the refusal
}

// dissolved returns a message which says that a group has been dissolved.
func dissolved(group, incarnation uint64) []byte {
	const removed = 15
	body := make([]byte, 128)
	body[0] = removed
	binary.LittleEndian.PutUint64(body[16:], group)
	binary.LittleEndian.PutUint64(body[40:], math.MaxUint64)
	binary.LittleEndian.PutUint64(body[84:], incarnation)
	return frame(body)
}

// retiredCalls dials hosts with the retired key while they restart, and tells them that group 1 is dissolved. The fleet
// has many groups, so that a start takes long.
func retiredCalls(r *run) {
	retired, _ := r.retireOne(400)
	clusterID, err := strconv.ParseUint(r.hosts[0].directory().ClusterID, 16, 64)
	must(err)
	r.leader(1)
	message := dissolved(1, r.view(1).Incarnation)
	knock := func(key *tls.Config, from, at *host, message []byte) bool {
		raw, err := net.DialTimeout("tcp", at.ip()+":7101", time.Second)
		if err != nil {
			time.Sleep(100 * time.Microsecond)
			return false
		}
		defer raw.Close()
		raw.SetDeadline(time.Now().Add(time.Second))
		conn := tls.Client(raw, key)
		if _, err := conn.Write(append(hello(r.tag, clusterID, from, at), message...)); err != nil || !welcomed(conn) {
			return false
		}
		if message != nil {
			io.Copy(io.Discard, conn) // until it hangs up
		}
		return true
	}
	if member := r.hosts[0]; !knock(r.credential(fmt.Sprint("host-", member)), member, r.hosts[1], nil) {
		r.doubt("the rig's handshake is refused even with a member's key")
	}
	key := r.credential(fmt.Sprint("host-", retired))
	var admitted atomic.Int64
	for restarts := 1; restarts <= 9 && admitted.Load() == 0; restarts++ {
		h := r.hosts[restarts%len(r.hosts)]
		r.mark(fmt.Sprint("the retired key knocks while host ", h, " restarts"), pOneElection, pRetiredKey)
		r.count("restart under a retired key's knocks")
		r.kill(h)
		var knocking sync.WaitGroup
		until := now() + 1500*time.Millisecond
		for range 2 {
			knocking.Go(func() {
				for ; now() < until; time.Sleep(time.Millisecond) {
					if knock(key, retired, h, message) {
						admitted.Add(1)
					}
				}
			})
		}
		r.start(h)
		knocking.Wait()
		r.expect(pRetiredKey, admitted.Load() == 0, "host %d admitted the retired host %d at restart %d", h.id, retired.id, restarts)
		r.heal(pRetiredKey)
	}
}

// listenAt takes a port in a host's network namespace.
func (r *run) listenAt(h *host, port string) net.Listener {
	made := make(chan net.Listener)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		namespace, err := os.Open(r.netns(h.ns()))
		must(err)
		defer namespace.Close()
		must(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
		l, err := net.Listen("tcp", h.ip()+port)
		must(err)
		made <- l
	}()
	return <-made
}

// retiredAnswers has the retired machine answer on its admin port, which is still in the cluster file and among the join addresses.
// It gives a made-up directory of a higher version, in which it is not retired.
func retiredAnswers(r *run) {
	retired, taker := r.retireOne(0)
	var forged map[string]any
	must(taker.get("directory", &forged))
	version := taker.directory().Version + 1000
	forged["version"] = version
	delete(forged, "retired")
	hosts := append(forged["hosts"].([]any), map[string]any{"id": float64(retired.id), "zone": retired.zone,
		"raft": retired.ip() + ":7101", "client": retired.ip() + ":7001", "admin": retired.ip() + ":7201"})
	slices.SortFunc(hosts, func(a, b any) int {
		return int(a.(map[string]any)["id"].(float64) - b.(map[string]any)["id"].(float64))
	})
	forged["hosts"], forged["own"].(map[string]any)["hosts"] = hosts, []int{retired.id}

	var asked atomic.Int64
	mux := http.NewServeMux()
	for path, answer := range map[string]any{"/v1/directory": forged,
		"/v1/directory/head": map[string]any{"cluster_id": forged["cluster_id"], "incarnation": forged["incarnation"], "version": version}} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(answer)
		})
	}
	server := &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0)}
	defer server.Close()
	go server.Serve(tls.NewListener(r.listenAt(retired, ":7201"), r.credential(fmt.Sprint("host-", retired))))

	others := without(r.hosts, taker)
	for _, f := range shuffled(r,
		fault{name: "a host gets a new disk", strike: func(r *run, _ *host) { wiped.strike(r, pick(r, others...)) }},
		fault{name: "the host that joined is the first to return", strike: func(r *run, _ *host) {
			r.kill(r.hosts...)
			r.start(taker)
			sleep(4)
			each(others, r.start)
		}},
	) {
		r.mark(f.name, 0, pRetiredKey)
		r.count("retired host answers")
		f.strike(r, nil)
		sleep(5)
		misled := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.directory().Version < version })
		if r.exercise(pRetiredKey, pOwnDirectory); len(misled) > 0 {
			r.broke([]promise{pRetiredKey, pOwnDirectory}, "after %q, hosts %v act on a directory that the retired host %d made up", f.name, misled, retired.id)
			return
		}
		r.heal(pRetiredKey) // the operator's commands have the retired address too
	}
	r.note("the retired host was asked %d times", asked.Load())
}
