package kv

import (
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/afloat-raft/afloat"
)

const reportWritersEvery = 5 * time.Second

// reportUnmarkedWriters tells the hosts which of this proxy's clients send writes that they might resend, so that the
// fleet's status can list them. It is for a proxy that runs outside any host, and runs until the proxy is shut down.
// Nothing depends on these reports, so each goes to one host at random, and is not retried.
func (d *Door) reportUnmarkedWriters() {
	hostname, _ := os.Hostname() // Without it, the address has to do.
	for {
		select {
		case <-d.client.life.Done():
			return
		case <-time.After(reportWritersEvery):
		}
		writers, hosts := d.front.Stats().UnmarkedWriters, slices.Collect(maps.Values(d.client.Topology().Hosts))
		if len(writers) == 0 || len(hosts) == 0 {
			continue
		}
		host := d.client.linkTo(hosts[rand.IntN(len(hosts))])
		for _, w := range writers {
			if net.ParseIP(w.Machine).IsLoopback() {
				w.Machine += "@" + hostname
			}
			age := strconv.Itoa(int(time.Since(w.Last).Seconds()))
			_ = host.Send(&Op{words: []string{"CLUSTER", "UNMARKED", w.Machine, w.Library, age}}, afloat.RequestID{}, waiterFunc(func(answer) {}))
		}
	}
}
