package transport

import (
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
	"github.com/afloat-raft/afloat/internal/wire/wiretest"
)

// BenchmarkRoundTrip has each of some shards send a batch of 128-byte appends and wait
// for the replies, which a goroutine of the other host sends, as a real host's would.
func BenchmarkRoundTrip(b *testing.B) {
	for _, load := range []struct {
		name          string
		shards, batch int
	}{{"single", 1, 1}, {"4x8", 4, 8}, {"4x256", 4, 256}} {
		for _, variant := range []struct {
			name string
			set  setting
		}{
			{"v2", plain},
			{"v2-writer", func(_ *Options, l *limits) { l.directBytes = 0 }},
			{"v1", old},
			{"v2-tls", secured(b, newAuthority(b))},
		} {
			b.Run(load.name+"/"+variant.name, func(b *testing.B) { roundTrips(b, variant.set, load.shards, load.batch) })
		}
	}
}

func roundTrips(b *testing.B, set setting, shards, batch int) {
	var asked, answered []chan struct{}
	for range shards {
		asked, answered = append(asked, make(chan struct{}, 1)), append(answered, make(chan struct{}, 1))
	}
	signalling := func(shard []chan struct{}) setting {
		return both(set, func(o *Options, _ *limits) {
			o.Deliver = func(msgs []raft.Message) {
				for i := range msgs {
					if last := msgs[i].Token; last > 0 {
						shard[last-1] <- struct{}{}
					}
				}
			}
		})
	}
	leader, follower := pair(b, signalling(answered), signalling(asked))
	before := cpuTime(b)
	b.ResetTimer()
	var wg sync.WaitGroup
	for shard := range shards {
		appends := wiretest.Appends(batch, 128)
		appends[batch-1].Token = uint64(shard + 1)
		replies := slices.Clone(appends)
		for i := range replies {
			replies[i].Type, replies[i].Entries, replies[i].Commit = raft.MsgAppendReply, nil, 0
		}
		wg.Go(func() {
			for range b.N {
				leader.Send(2, appends)
				<-answered[shard]
			}
		})
		wg.Go(func() {
			for range b.N {
				<-asked[shard]
				follower.Send(1, replies)
			}
		})
	}
	wg.Wait()
	msgs := float64(2 * b.N * shards * batch)
	b.ReportMetric(msgs/b.Elapsed().Seconds(), "msgs/s")
	b.ReportMetric(float64(cpuTime(b)-before)/msgs, "cpu-ns/msg")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDown times the way from kill -9 to the hint.
func BenchmarkDown(b *testing.B) {
	var times []time.Duration
	for b.Loop() {
		times = append(times, killVictim(b))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "median-µs")
	b.ReportMetric(float64(times[len(times)-1].Microseconds()), "worst-µs")
}

// BenchmarkQuietPeers weighs a host that has two lanes open to each of 120 peers.
func BenchmarkQuietPeers(b *testing.B) {
	const peers = 120
	for b.Loop() {
		hub := newHost(b, 1000)
		for id := range backend.HostID(peers) {
			hub.SetPeer(id+1, newHost(b, id+1).addr)
		}
		before := memoryInUse()
		for id := range backend.HostID(peers) {
			hub.Send(id+1, append(wiretest.Heartbeats(2), wiretest.Appends(1, 128)...))
		}
		eventually(b, "all lanes are up", func() bool {
			return !slices.ContainsFunc(hub.Peers(), func(p PeerStatus) bool { return p.MessagesSent < 3 }) && len(hub.Peers()) == peers
		})
		b.ReportMetric(float64(memoryInUse()-before)/(2*2*peers), "bytes/end")
	}
}

func memoryInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkHeal times the worst case after a cut: the network is back at once, but the
// connection has become a black hole.
func BenchmarkHeal(b *testing.B) {
	var network network
	from, to := pair(b, both(network.use, func(_ *Options, l *limits) { *l = defaultLimits }), plain)
	from.reach(b, to, raft.MsgHeartbeat)
	for b.Loop() {
		network.deadUpTo.Store(network.dials.Load())
		from.reach(b, to, raft.MsgVote)
	}
}

// BenchmarkSaveTallies is one beat of a host with 120 peers, without the file's own cost.
func BenchmarkSaveTallies(b *testing.B) {
	for name, heard := range map[string]uint64{"silent": 0, "talking": 100} {
		b.Run(name, func(b *testing.B) {
			book := openTallyBook(nil, 1)
			var last *tally
			for host := range backend.HostID(120) {
				last = book.meet(&wire.Hello{From: host, Lineage: 1<<63 + uint64(host)})
				last.read.Store(1 << 32)
				last.echoed.Store(1 << 32)
			}
			for b.Loop() {
				last.read.Add(heard)
				must(b, book.save())
			}
			b.ReportMetric(float64(len(book.content)), "file-bytes")
		})
	}
}
