package sim

import (
	"bytes"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/afloat-raft/afloat"
)

var options = Options{Release: afloat.V2()}

func long() bool { return os.Getenv("AFLOAT_LONG") != "" }

// required are the situations without which passing seeds would show little.
var required = []string{
	"write acknowledged", "write through a follower", "write with an unknown outcome", "retry is answered without running again",
	"write refused as overload", "write refused below its level", "read on a leader", "read on a follower",

	"election won by an unproven replica", "entry replaced", "transfer succeeds", "drain", "false hint", "one-way cut", "pause",
	"snapshot installed", "state machine restored", "state machine opens from its own disk",
	"voter added", "member removed", "joint configuration committed", "tombstone written", "replica added again on one host",
	"group founded in the storm", "group dissolved",

	"stays down", "kill", "power loss", "blackout", "crash at an I/O step", "crash during recovery", "batch in doubt at a start",
	"store stops on an I/O error", "full disk", "stalled disk", "damaged store refuses to open", "damaged replica stops",
	"disk wiped", "old disk is noticed", "old disk is not noticed", "stale replica becomes proven", "unproven replica becomes proven",

	"connection between releases", "connection in the new dialect", "floor pinned", "level activated", "compressed entry committed",
	"joint change refused below its level", "old release refuses a pinned store", "old release refuses a switched store",
	"switch to " + newBackend, "switch to " + oldBackend, "offline rollback",
}

// rare ones are required only of the long run.
var rare = []string{
	"damaged replica deletes itself", "snapshot of several chunks sent", "transport holds a message back from an old release",
}

func TestEverySeedKeepsThePromises(t *testing.T) {
	seeds, wanted, reached := uint64(200), required, Counts{}
	if long() {
		seeds, wanted = 10_000, append(rare, required...)
	}
	err := Sweep(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), options, func(r Result) error {
		reached.Add(r.Reached)
		return r.Err
	})
	if err != nil {
		t.Fatalf("%v\nTo see it, run: go run ./cmd/afloat sim --seed SEED --messages", err)
	}
	for _, situation := range wanted {
		if reached[situation] == 0 {
			t.Errorf("no seed reached %q", situation)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	trace := func(seed uint64) ([]byte, uint64) {
		var text bytes.Buffer
		hash := Run(seed, Options{Release: options.Release, Trace: &text, Messages: true}).Hash
		return text.Bytes(), hash
	}
	seeds := uint64(6)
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
		h.setDisk(h.backups[0].disk, h.backups[0].images)
		h.loss = loss{lost: true, replaced: true}
		w.pass(electionTimeout)
	}).Err
	if err == nil || !strings.Contains(err.Error(), "has lost what it had synced") {
		t.Errorf("the run ended with: %v", err)
	}
}

// quietPlan has no faults but those that a script brings.
func quietPlan(hosts int) plan {
	return plan{
		hostCount: hosts, longestOutage: 50 * ms, latency: ms, syncTime: 2 * ms, roundGap: ms / 2,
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
