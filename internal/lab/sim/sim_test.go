package sim

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/testenv"
)

var options = Options{Release: afloat.V2()}

func TestMain(m *testing.M) {
	if !long() && !huge() { // the large fleets cannot afford it
		debug.SetGCPercent(800)
	}
	m.Run()
}

func long() bool { return os.Getenv("AFLOAT_LONG") != "" }
func huge() bool { return os.Getenv("AFLOAT_HUGE") != "" }

// required are the situations without which passing seeds would show little.
var required = []string{
	"write acknowledged", "write through a follower", "write with an unknown outcome", "retry is answered without running again",
	"write refused as overload", "write refused for a full disk", "start on a full disk",
	"write refused below its level", "read on a leader", "read on a follower",

	"election won by an unproven replica", "entry replaced", "transfer succeeds", "drain", "false hint", "one-way cut", "pause",
	"snapshot installed", "state machine restored", "state machine opens from its own disk",
	"voter added", "member removed", "joint configuration committed", "tombstone written", "replica added again on one host",
	"group founded in the storm", "group dissolved", "follower falls asleep in the storm", "replica wakes another",

	"stays down", "kill", "power loss", "blackout", "crash at an I/O step", "crash during recovery", "batch in doubt at a start",
	"store stops on an I/O error", "full disk", "stalled disk", "damaged store refuses to open", "damaged store is read for a salvage",
	"damage found", "bad sector found", "snapshot offered to a damaged replica",
	"question of a start shows a disk to be old", "removed replica is set aside",
	"disk wiped", "old disk is noticed", "old disk is not noticed", "stale replica becomes proven", "unproven replica becomes proven",

	"connection between releases", "connection in the new dialect", "floor pinned", "level activated", "compressed entry committed",
	"joint change refused below its level", "old release refuses a pinned store", "old release refuses a switched store",
	"switch to " + newBackend, "switch to " + oldBackend, "offline rollback", "mirror is taken up stale", "mirror is taken up as it is",
	"stale take-up is refused without the flag", "take-up is undone", "replica that was stale counts again after an undo",
	"old release takes up an attached mirror without the flag", "start finds its way back attached",
	"snapshot linked into a mirror", "snapshot copied to a mirror",

	"append cut by its size", "flow control holds entries back", "snapshot of many chunks sent", "state streamed to a new replica",
	"request is older than the session table", "retry finds its result dropped",
	"verification finds that the mirror stored the wrong thing", "volume is proven when it returns",
	"reused id is refused", "After in the future is refused",

	"state machine makes itself durable", "state machine fails in Sync", "state machine that lost its own disk is refilled",
	"voter demoted", "relayed change succeeds", "relayed demotion succeeds", "relayed raise succeeds",
	"batch of several commands", "state machine fails in Apply", "state machine fails in Query",
	"state machine fails in Open", "state machine fails in Restore", "state machine fails in a snapshot", "failed state machine stops its replica",
	"sole founder of a grown group loses its disk", "backup from the time as the only voter is restored",
	"recovery is refused while the group can serve", "group recovered", "survivor waits for the record", "recovery leaves committed entries behind",
	"recovery keeps entries that were not committed", "recovery from files that are ahead of the log", "recovery is given up after a crash",
	"survivor that is on no record yields",
	"replaced replica is set aside", "founding is refused while every volume is missing", "two histories meet", "two clusters meet",

	"empty host joins the cluster", "empty host joins a stranger", "stranger is refused", "connections reset",
	"connection is replaced by one from another machine", "answer outlives a restart or a term",
	"segment arrives after a cut", "silent connection is closed", "peer is suspected", "path is failing", "loss is reported", "goodput is judged",
	"most hosts are without their volumes", "disk beneath a volume is seated", "store that was replaced gets a new seat",
	"empty folder runs on another machine", "imported copy runs on another machine", "byte copy runs on another machine", "second machine is seated",
	"byte copy starts after a vouching", "second vouching is needed",
	"imported store is stale", "seat accepted", "replica waits for another store to be accepted",
	"founding is refused for want of accepted stores", "change is refused for want of accepted stores",

	"founding starts again", "blank replica gives way", "founding outlasts its proposer's disk", "both founders of a grown group lose their disks",
	"group founded at a level", "group founded from a first snapshot", "group founded on the proposer's files",
	"state machine learns of a level", "files outlast their store", "damaged files are set aside", "another history's files are set aside", "files without a stamp are set aside",
	"files that are ahead of a stale store are set aside",
}

// rare ones are required only of the long run.
var rare = []string{
	"snapshot of several stored chunks sent", "transport holds a message back from an old release",
}

// TestEverySeedKeepsThePromises runs some seeds, and then more until every situation
// has been reached. Any change to the code reshuffles which seeds reach which.
func TestEverySeedKeepsThePromises(t *testing.T) {
	t.Parallel()
	seeds, missing := 2000, slices.Clone(required)
	if long() {
		seeds, missing = 20_000, append(missing, rare...)
	}
	for _, i := range impairments {
		missing = append(missing, "impaired: "+i.name)
	}
	if testing.Short() { // a tenth of the seeds cannot reach everything
		seeds, missing = testenv.Sample(seeds), nil
	}
	ran, errEnough := 0, errors.New("enough")
	var failure error
	_ = Sweep(t.Context(), 1, uint64(5*seeds), runtime.GOMAXPROCS(0), options, func(r Result) error {
		missing = slices.DeleteFunc(missing, func(situation string) bool { return r.Reached[situation] > 0 })
		failure = cmp.Or(failure, r.Err)
		if ran++; ran >= seeds && len(missing) == 0 {
			return errEnough
		}
		return failure
	})
	if failure != nil {
		t.Fatalf("%v\nTo see it, run: go run ./cmd/afloat-lab sim --seed SEED --messages", failure)
	}
	if len(missing) > 0 {
		t.Errorf("none of %d seeds reached %q", ran, missing)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	trace := func(seed uint64) ([]byte, uint64) {
		var text bytes.Buffer
		hash := Run(seed, Options{Release: options.Release, Trace: &text, Messages: true}).Hash
		return text.Bytes(), hash
	}
	seeds := uint64(4)
	if long() {
		seeds = 500
	}
	hashes := map[uint64]bool{}
	for seed := range seeds {
		first, hash := trace(seed)
		if again, _ := trace(seed); !bytes.Equal(first, again) {
			t.Fatalf("seed %d has two different traces", seed)
		}
		if untraced := Run(seed, options).Hash; untraced != hash {
			t.Fatalf("tracing changes the run of seed %d", seed)
		}
		hashes[hash] = true
	}
	if uint64(len(hashes)) != seeds {
		t.Errorf("%d seeds gave only %d different runs", seeds, len(hashes))
	}
}

func TestTheHistoryCheckRejectsAnOldRead(t *testing.T) {
	history := func(seen uint64) []porcupine.Operation {
		return []porcupine.Operation{
			{Input: &operation{write: true, value: 7}, Call: 1, Return: 2},
			{Input: &operation{output: seen}, Call: 3, Return: 4},
		}
	}
	if linearizable(history(7)) != nil || linearizable(history(0)) == nil {
		t.Error("only the read that sees the write is linearizable")
	}
}

// TestPlainRaftIsCaughtOnAnOldDisk breaks an assumption on purpose: the disks are trusted, and one is restored.
func TestPlainRaftIsCaughtOnAnOldDisk(t *testing.T) {
	w := newWorld(1, options)
	err := w.judge(func() {
		p := quietPlan(3)
		p.groupCount, p.voters, p.trustDisk = 1, 3, true
		w.populate(p)
		w.await(healingTime, w.amiss)
		h := w.host(1)
		h.backUp()
		w.probe(w.group(1))
		h.crash(rebooted)
		h.putBack(h.backups[0])
		w.pass(w.electionTimeout)
	}).Err
	if err == nil || !strings.Contains(err.Error(), "has lost what it had synced") {
		t.Errorf("the run ended with: %v", err)
	}
}

// quietPlan has no faults but those that a script brings.
func quietPlan(hosts int) plan {
	return plan{
		hostCount: hosts, longestOutage: 50 * ms, latency: ms, syncTime: 2 * ms, roundGap: ms / 2,
		electionTimeout: time.Second, requestTimeout: 3 * time.Second, limits: raft.DefaultLimits(),
		keepLogBytes: 600, segmentBytes: 8 << 10, maxPendingBytes: 1 << 20,
	}
}

// script runs steps in a world of their own.
func script(t *testing.T, steps func(w *world)) {
	t.Helper()
	w := newWorld(1, options)
	if os.Getenv("AFLOAT_TRACE") != "" {
		w.Trace = t.Output()
	}
	if err := w.judge(func() { steps(w) }).Err; err != nil {
		t.Fatal(err)
	}
}
