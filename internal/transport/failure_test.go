package transport

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
	"github.com/afloat-raft/afloat/internal/wire/wiretest"
)

func TestDownFollowsTheLastMessageOfEveryLane(t *testing.T) {
	block, release := blocking(dataLane)
	defer release()
	refused := func(o *Options, _ *limits) { // another test may take the port that a gives up
		o.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	}
	a, b := pair(t, plain, both(block, refused))
	a.sendOne(b, raft.MsgHeartbeat)
	a.sendOne(b, raft.MsgAppend)
	eventually(t, "both have been read", func() bool { return b.link().MessagesReceived == 2 })
	must(t, a.Close())
	eventually(t, "the control lane has ended", func() bool {
		p := b.peer(1)
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.readers == 1
	})
	b.sendOne(a, raft.MsgVote)
	eventually(t, "a dial has been refused", func() bool { return b.logCount("connection refused") > 0 })

	release()
	eventually(t, "the hint comes", func() bool { return len(b.hints()) > 0 })
	if b.hints()[0] != 2 || len(a.hints()) > 0 {
		t.Fatalf("hints after %v messages, and %v at the host that closed", b.hints(), a.hints())
	}
}

// TestVictim is the process that killVictim starts. It lasts until its input closes.
func TestVictim(t *testing.T) {
	if os.Getenv("AFLOAT_VICTIM") == "" {
		t.Skip("only as a child process")
	}
	fmt.Println(newHost(t, 2).addr)
	_, _ = io.ReadAll(os.Stdin)
}

// killVictim connects every lane to another process, kills that, and times the hint.
func killVictim(t testing.TB) time.Duration {
	cmd := exec.Command(os.Args[0], "-test.run=^TestVictim$")
	cmd.Env = append(os.Environ(), "AFLOAT_VICTIM=1")
	stdin, err := cmd.StdinPipe()
	must(t, err)
	stdout, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	defer cmd.Wait()
	defer stdin.Close()
	addr, err := bufio.NewReader(stdout).ReadString('\n')
	must(t, err)

	hinted := make(chan time.Time, 1)
	a := newHost(t, 1, func(o *Options, _ *limits) { o.Down = func(backend.HostID) { hinted <- time.Now() } })
	defer a.Close()
	a.SetPeer(2, strings.TrimSpace(addr))
	for _, typ := range laneTypes {
		a.Send(2, []raft.Message{{Type: typ}})
	}
	eventually(t, "all lanes are up", func() bool { return a.link().MessagesSent == 3 })
	killed := time.Now()
	must(t, cmd.Process.Kill())
	eventually(t, "the hint comes", func() bool { return len(hinted) > 0 })
	return (<-hinted).Sub(killed)
}

func TestAKilledProcessGivesAHintWithNothingMoreSent(t *testing.T) { killVictim(t) }

func TestARefusedDialIsAHintAndBacksOffUntilThePeerCalls(t *testing.T) {
	var network network
	a := newHost(t, 1, network.use, func(_ *Options, l *limits) { l.minBackoff, l.maxBackoff = time.Hour, time.Hour })
	b := newHost(t, 2)
	a.SetPeer(2, "127.0.0.1:1")
	a.sendOne(b, raft.MsgAppend)
	eventually(t, "the hint comes", func() bool { return len(a.hints()) == 1 })
	for range 100 {
		a.sendOne(b, raft.MsgAppend)
	}
	if network.dials.Load() != 1 || a.link().MessagesDropped != 101 {
		t.Fatalf("%d dials; %+v", network.dials.Load(), a.link())
	}
	b.SetPeer(1, a.addr)
	b.reach(t, a, raft.MsgHello)
	a.sendOne(b, raft.MsgAppend)
	b.await(t, 1)
}

func TestABlackHoledConnectionIsReplacedAndIsNoHint(t *testing.T) {
	var network network
	a, b := pair(t, both(brisk, network.use), plain)
	a.reach(t, b, raft.MsgHeartbeat)
	network.deadUpTo.Store(network.dials.Load())
	a.reach(t, b, raft.MsgVote)
	b.reach(t, a, raft.MsgVoteReply)
	eventually(t, "the log tells of the silence", func() bool { return a.logCount("gone silent") > 0 })
	if len(a.hints()) > 0 {
		t.Fatalf("hints %v", a.hints())
	}
}

func TestNeitherQuietNorBackPressureIsTakenForDeath(t *testing.T) {
	var network network
	block, release := blocking(bulkLane)
	defer release()
	a, b := pair(t, both(brisk, network.use), both(brisk, block))
	a.sendOne(b, raft.MsgHeartbeat)
	chunk := wiretest.Chunk(false)
	for range 12 {
		a.Send(2, chunk)
	}
	a.awaitTicks(t, 3*a.limits.silenceTicks)
	release()
	if b.await(t, 13); network.dials.Load() != 2 {
		t.Fatalf("%d dials for two lanes", network.dials.Load())
	}
}

// stranger connects to h as host 9, and writes whatever it likes.
func stranger(t *testing.T, h *host, handshake bool) net.Conn {
	conn, err := net.Dial("tcp", h.addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	if handshake {
		_, err = conn.Write(wire.AppendHello(nil, &wire.Hello{Cluster: "pay", From: 9, To: h.opts.Host, Dialects: []uint16{1}}))
		must(t, err)
		_, err = wire.ReadHello(conn)
		must(t, err)
	}
	return conn
}

func awaitClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	must(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
	if _, err := io.ReadAll(conn); err != nil && !hungUp(err) {
		t.Fatal(err)
	}
}

func TestBadBytesCloseTheirConnectionAndStayOutOfTheLog(t *testing.T) {
	damaged := wiretest.Frame([]byte("secret"))
	damaged[0]++
	for want, bytes := range map[string][]byte{
		"checksum does not match": damaged,
		"the limit is":            []byte("secret!!"),
		"not a message":           wiretest.Frame([]byte("secret")),
		"no Afloat handshake":     []byte("GET /secret HTTP/1.1\r\n\r\n"),
	} {
		h := newHost(t, 1)
		conn := stranger(t, h, want != "no Afloat handshake")
		_, err := conn.Write(bytes)
		must(t, err)
		awaitClosed(t, conn)
		eventually(t, "the log says "+want, func() bool { return h.logCount(want) == 1 })
		if len(h.messages())+len(h.hints())+h.logCount("secret") > 0 {
			t.Errorf("%s: got %v, hints %v, or the payload in the log", want, h.messages(), h.hints())
		}
	}
}

func TestASenderThatDripsAFrameIsCutOff(t *testing.T) {
	h := newHost(t, 1, func(_ *Options, l *limits) { l.tick, l.frameTicks, l.silenceTicks = time.Millisecond, 20, 1<<30 })
	conn, frame := stranger(t, h, true), wiretest.Frame(make([]byte, 1<<20))
	eventually(t, "it is cut off", func() bool {
		_, _ = conn.Write(frame[:1])
		frame = frame[1:]
		return h.logCount("too long over one frame") > 0
	})
}

func TestStrangersWhoSayNothingCannotKeepAPeerOut(t *testing.T) {
	a, b := pair(t, plain, func(_ *Options, l *limits) { l.handshakes, l.acceptTimeout = 2, time.Hour })
	first := stranger(t, b, false)
	stranger(t, b, false)
	a.reach(t, b, raft.MsgHeartbeat)
	awaitClosed(t, first)

	impatient := newHost(t, 3, func(_ *Options, l *limits) { l.acceptTimeout = time.Millisecond })
	awaitClosed(t, stranger(t, impatient, false))
}

func TestAPeerCannotHoardConnections(t *testing.T) {
	h := newHost(t, 1)
	first := stranger(t, h, true)
	eventually(t, "it is attached", func() bool { return h.link().Connected })
	stranger(t, h, true)
	awaitClosed(t, first)
}

func TestCloseEndsEverythingWhateverIsUnderWay(t *testing.T) {
	for range 20 {
		a, b := pair(t, plain, plain)
		var wg sync.WaitGroup
		wg.Go(func() { sendNumbered(a, 2, 0, 200) })
		wg.Go(func() { sendNumbered(b, 1, 0, 200) })
		wg.Go(func() { must(t, a.Close()) })
		must(t, b.Close())
		delivered := len(b.messages())
		wg.Wait()
		if len(b.messages()) != delivered {
			t.Fatal("a message was delivered after Close")
		}
	}
}

func TestAFailingPathIsDialledAgainOnlyIfTwoMachinesHaveTakenTurnsOnIt(t *testing.T) {
	a, b := pair(t, plain, plain) // no goroutine runs the detector
	a.reach(t, b, raft.MsgVote)
	p := a.allPeers(nil)[0]
	isReplaced := func() bool {
		current := func() *conn {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.lanes[controlLane].current
		}
		before := current()
		p.obey(Verdict{Failing: true})
		return current() != before
	}
	second := newHost(t, 2, plain)
	second.SetPeer(1, a.addr)
	if second.reach(t, a, raft.MsgVote); isReplaced() {
		t.Error("a peer that has only restarted lost its connection")
	}
	if b.reach(t, a, raft.MsgVoteReply); !isReplaced() {
		t.Error("it keeps the connection")
	}
}
