package kv

import (
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/command"
)

// With the headroom that afloat host gives the collector, a quarter of the heap,
// 2.4 GB of values must leave 512 MiB of a 4 GiB machine for everything else.
func TestAFullHostFitsItsMachineThroughOverwritesAndSnapshots(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("it takes 3 GB; set AFLOAT_LONG=1")
	}
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(25))
	}
	for _, valueBytes := range []int{1000, MaxValueBytes} {
		t.Run(strconv.Itoa(valueBytes), func(t *testing.T) {
			debug.FreeOSMemory()
			peak := churn(t, 2_400_000_000/valueBytes, valueBytes)
			t.Logf("the peak was %.2f GB", float64(peak)/1e9)
			if peak > 4<<30-512<<20 {
				t.Fail()
			}
		})
	}
}

// churn fills 33 groups and overwrites twice as much, with one snapshot always open.
func churn(t *testing.T, keys, valueBytes int) (peakBytes uint64) {
	machines := make([]*machine, 33)
	for i := range machines {
		machines[i] = Kind(2).New(1).(*machine)
	}
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	value, write, step := make([]byte, valueBytes), machines[0].Snapshot(afloat.Point{}), keys/33
	for i := range 3 * keys {
		n := i
		if i >= keys {
			n = rand.IntN(keys)
		}
		machines[n%len(machines)].apply(afloat.Command{Data: command.Entry(command.Set, accountKey(nil, n), value)})
		if i%step == 0 {
			if err := write(io.Discard); err != nil {
				t.Fatal(err)
			}
			write = machines[i/step%len(machines)].Snapshot(afloat.Point{})
		}
		if i%100 == 0 {
			metrics.Read(memory)
			peakBytes = max(peakBytes, memory[0].Value.Uint64()-memory[1].Value.Uint64())
		}
	}
	return peakBytes
}
