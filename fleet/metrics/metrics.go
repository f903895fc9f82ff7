// Package metrics exports a host's metrics to Prometheus, and its pprof profiles to an operator.
//
// It keeps no state: each scrape reads the host's [fleet.Report]. No label names a group or a peer, so the number of
// series does not grow with either. Nothing that an application stores appears in a metric, except the names of a
// service's consumers.
package metrics

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	model "github.com/prometheus/client_model/go"
	"golang.org/x/sync/singleflight"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

const scrapeTimeout = 5 * time.Second

// hotRanks is how many of its busiest groups a host shows.
const hotRanks = 5

// Mount serves /metrics, and the list of hosts at /metrics/targets, on an agent's admin port to the given callers, and
// /debug/pprof/ to operators alone. An application can add its own metrics to
// the registry that is returned.
func Mount(agent *fleet.Agent, scrapers fleet.Access) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(Collector(agent), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	agent.Mount("GET /metrics", scrapers, sharedScrapes(registry))
	agent.Mount("GET /metrics/targets", scrapers, serveTargets(agent))
	agent.Mount("GET /debug/pprof/{profile...}", fleet.OperatorsOnly, http.HandlerFunc(serveProfile))
	return registry
}

// sharedScrapes returns a handler in which concurrent scrapes share one reading. Any number of scrapes then cost the
// host little, and none has to be refused, which would let an unauthorized caller make the host look down. Replies are
// not compressed, since that takes a MiB for each.
func sharedScrapes(registry prometheus.Gatherer) http.Handler {
	var reading singleflight.Group
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case read := <-reading.DoChan("", func() (any, error) { return registry.Gather() }):
			shared := prometheus.GathererFunc(func() ([]*model.MetricFamily, error) { return read.Val.([]*model.MetricFamily), read.Err })
			promhttp.HandlerFor(shared, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
		case <-r.Context().Done(): // a caller whose connection was closed frees its place at once
		}
	})
}

// Collector returns a host's metrics, for an application that serves its own registry.
func Collector(agent *fleet.Agent) prometheus.Collector { return collector{agent} }

type collector struct{ agent *fleet.Agent }

// Describe sends nothing, which tells a registry to take whatever Collect sends.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	s := scrape(out)
	r, err := c.agent.Report(ctx)
	if err != nil { // the scrape fails, so that a stuck host shows as down
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	s.gauge("host_info", "The host's id, zone, release and build. Always 1.", 1,
		"id", fmt.Sprint(r.ID), "zone", c.agent.Self().Zone, "release", r.Release, "build", r.Build)
	s.traffic(&r)
	s.service(r.Service)
	s.latency(r.Latency)
	s.replicas(r.Replicas)
	s.gauge("groups_differing", "Groups in which this host's replica has diverged, or in which it has found replicas to differ.", float64(len(r.Findings.Differences)))
	s.groups(r.Led)
	s.spread(c.agent.Directory(), r.Led)
	s.gauge("groups_diverged", "Groups of this host whose replicas differed when they were last compared.", float64(len(r.Diverged)))
	s.peers(r.Peers)
	s.identity(&r.HostStatus)
	s.certificate(r.Certificate)
	s.backup(c.agent.LastBackup())
	s.archive(c.agent.ArchivedUpTo(), c.agent.ArchiveWaitsFor())
	s.storage(r.Storage)
	s.mirror(r.Storage)
	s.rollout(r.Claim)
	s.gauge("repair_held_back", "1 while automatic repair holds back, because much of the fleet is out of reach.", truth(r.Healing.HeldBack))
	s.gauge("repair_blocked", "1 while a dead host's replicas are due to be made again, and some cannot be.", truth(r.Healing.Blocked))
}

func (s scrape) traffic(r *fleet.Report) {
	for kind, n := range r.Requests.Writes {
		s.counter("writes_total", "Commands that this host has appended as a leader, by the kind of their group.", float64(n), "kind", kind)
	}
	for kind, n := range r.Requests.Reads {
		s.counter("reads_total", "Queries that this host's replicas have taken on, by the kind of their group.", float64(n), "kind", kind)
	}
	for cause, n := range r.Requests.Errors {
		s.counter("request_errors_total", "Writes and reads that failed through no fault of the caller's, by cause.", float64(n), "cause", cause)
	}
	if open := r.Traffic.Connections; open != nil {
		s.gauge("client_connections", "Connections that the application's clients have open.", float64(*open))
	}
	// A group's id is a value, because as a label it would begin a new series whenever the ranking changed.
	var hottest [hotRanks]fleet.ReplicaRates
	copy(hottest[:], r.Active)
	for i, g := range hottest {
		s.gauge("hot_group_id", "The group that has this rank among the host's busiest, or 0.", float64(g.Group), "rank", strconv.Itoa(i+1))
		s.gauge("hot_group_requests_per_second", "That group's writes and reads on this host, in the last five to ten seconds.", g.Total(), "rank", strconv.Itoa(i+1))
	}
}

func (s scrape) latency(l fleet.Latency) {
	s.histogram("commit_seconds", "Time from proposal to commit, for one write of each batch.", l.Commit)
	s.histogram("sync_seconds", "Time that a sync of the log took.", l.Sync)
	s.counter("synced_bytes_total", "Bytes written to the log.", float64(l.SyncedBytes))
}

func (s scrape) replicas(c afloat.ReplicaCounts) {
	for standing, n := range map[string]int{"proven": c.Total - c.Unproven - c.Stale, "unproven": c.Unproven, "stale": c.Stale} {
		s.gauge("replicas", "Replicas on this host, by standing.", float64(n), "standing", standing)
	}
	s.gauge("replicas_leading", "Replicas that lead their group.", float64(c.Leading))
	s.gauge("replicas_leaderless", "Replicas that know of no leader.", float64(c.Leaderless))
	s.gauge("replicas_asleep", "Replicas of idle groups, which send no heartbeats.", float64(c.Asleep))
	s.gauge("replicas_stopped", "Replicas that have stopped for a fault.", float64(c.Stopped))
	s.gauge("replicas_on_probation", "Replicas of a new build that have not been compared with the others yet.", float64(c.OnProbation))
	s.gauge("apply_lag_entries", "Entries that are committed and not yet applied.", float64(c.ApplyLag))
	s.gauge("draining", "1 while the host gives its leadership away.", truth(c.Draining))
	for cause, n := range c.Elections {
		s.counter("elections_total", "Terms that this host has campaigned in, by cause.", float64(n), "cause", cause)
	}
}

// groups counts only the groups that this host leads, so that a sum over the fleet counts each group once.
func (s scrape) groups(led []fleet.Replica) {
	levels := map[afloat.Level]int{}
	var degraded, short, raising float64
	for _, g := range led {
		levels[g.Level]++
		degraded += truth(len(g.Unhealthy) > 0)
		short += truth(len(g.Voters)-len(g.Unhealthy) < g.Wanted)
		raising += truth(g.Pending != g.Level)
	}
	for l, n := range levels {
		s.gauge("groups", "Groups that this host leads, by active level.", float64(n),
			"protocol_level", strconv.Itoa(int(l.Protocol)), "app_level", strconv.Itoa(int(l.App)))
	}
	s.gauge("groups_degraded", "Groups that this host leads, with a voter that is down or behind.", degraded)
	s.gauge("groups_under_replicated", "Groups that this host leads, with fewer healthy voters than they should have.", short)
	s.gauge("groups_raising", "Groups that this host leads, with a raise of their level under way.", raising)
}

// spread counts the groups that this host leads, and that are badly spread over the zones. dir may be nil.
func (s scrape) spread(dir *fleet.Directory, led []fleet.Replica) {
	var spread fleet.Spread
	if dir != nil {
		spread = dir.SpreadOf(led)
	}
	s.gauge("groups_narrow", "Groups that this host leads, and that are spread worse than the fleet's zones allow.", float64(len(spread.Narrow)))
	s.gauge("groups_exposed", "Groups that this host leads, and that the loss of some one zone would stop.", float64(len(spread.Exposed)))
}

func (s scrape) peers(peers []afloat.PeerStatus) {
	dialects := map[uint16]int{}
	var sum afloat.PeerStatus
	var away float64
	for _, p := range peers {
		if away += truth(!p.Connected); p.Connected {
			dialects[p.Dialect]++
		}
		sum.BytesSent += p.BytesSent
		sum.BytesReceived += p.BytesReceived
		sum.MessagesSent += p.MessagesSent
		sum.MessagesDropped += p.MessagesDropped
	}
	for dialect, n := range dialects {
		s.gauge("peers_connected", "Peers that are connected, by the dialect in use.", float64(n), "dialect", strconv.Itoa(int(dialect)))
	}
	s.gauge("peers_disconnected", "Peers that this host has talked to or tried to, and is not connected to.", away)
	s.counter("peer_sent_bytes_total", "Bytes sent to peers.", float64(sum.BytesSent))
	s.counter("peer_received_bytes_total", "Bytes received from peers.", float64(sum.BytesReceived))
	s.counter("peer_sent_messages_total", "Messages sent to peers.", float64(sum.MessagesSent))
	s.counter("peer_dropped_messages_total", "Messages dropped because a peer was away or slow.", float64(sum.MessagesDropped))
}

// identity exports whether an operator has confirmed that the store is on its intended volume, and whether the host has
// met hosts of another cluster or replicas of another history.
func (s scrape) identity(h *afloat.HostStatus) {
	s.gauge("store_accepted", "1 if an operator has accepted the store.", truth(h.Accepted))
	s.gauge("replicas_awaiting_acceptance", "Replicas that wait until the stores of other hosts are accepted.", float64(h.Replicas.Waiting))
	s.gauge("replicas_other_history", "Replicas that have lately met another history of their group.", float64(h.Replicas.OtherHistory))
	var refusals uint64
	for _, stranger := range h.Strangers {
		refusals += stranger.Refusals
	}
	s.counter("stranger_refusals_total", "Handshakes that were refused, with hosts of another cluster of the same name.", float64(refusals))
}

func (s scrape) certificate(c fleet.Certificate) {
	left := math.Inf(1)
	if !c.Ends.IsZero() {
		left = time.Until(c.Ends).Seconds()
	}
	s.gauge("certificate_remaining_seconds", "The time until the host's certificate, or its authority's, ends. Infinite without TLS.", left)
	s.gauge("certificate_unusable", "1 if the files of the host's certificate cannot be loaded, so that it goes on with earlier ones.", truth(c.Error != ""))
}

func (s scrape) backup(began time.Time) {
	age := math.Inf(1)
	if !began.IsZero() {
		age = time.Since(began).Seconds()
	}
	s.gauge("backup_age_seconds", "The time since the last good backup of the fleet began, or infinite if this host knows of none. Take the minimum over the fleet.", age)
}

func (s scrape) archive(upTo time.Time, waitsFor afloat.GroupID) {
	lag := math.NaN() // Prometheus leaves it out of a minimum, and no comparison holds for it.
	if !upTo.IsZero() {
		lag = time.Since(upTo).Seconds()
	}
	s.gauge("archive_lag_seconds", "The age of the last cut that the continuous archive can restore, or NaN if this host knows of no archive. Take the minimum over the fleet.", lag)
	s.gauge("archive_waits_for_group", "The id of a group whose lack of a quorum holds the archive up, or 0.", float64(waitsFor))
}

func (s scrape) storage(st afloat.StorageStatus) {
	s.gauge("store_info", "The store's authority and mirror. Always 1.", 1, "authority", st.Authority, "mirror", st.Mirror)
	s.gauge("store_bytes", "Disk space that the authority uses.", float64(st.DiskBytes))
	s.gauge("store_free_bytes", "Free space on the store's disk.", float64(st.FreeBytes))
	s.gauge("store_reserve_bytes", "Disk space held in the reserve file, which is given up when the disk is full.", float64(st.ReserveBytes))
	s.gauge("store_space_pressure", "From 0 to 1: how much of their usual log the replicas do without, for want of room.", st.SpacePressure)
	s.gauge("store_full", "1 while the host takes no more data, because its disk is full.", truth(st.DiskFull))
	s.gauge("store_protocol_floor", "The protocol level below which no release may open this store.", float64(st.ProtocolFloor))
	s.gauge("budget_bytes_per_second", "What bulk work may now use of the disk, or 0 if it is not paced.", float64(st.BudgetBytesPerSecond))
}

func (s scrape) mirror(st afloat.StorageStatus) {
	s.gauge("mirror_stage", "What is being done to the mirror. Always 1.", 1, "stage", string(st.Stage))
	s.gauge("mirror_bytes", "Disk space that the mirror uses.", float64(st.MirrorBytes))
	s.gauge("mirror_attached", "1 while each write goes to the mirror too before it is acknowledged.", truth(st.MirrorAttached))
	s.counter("mirror_detaches_total", "Times that the mirror was detached because it was slow or lacked a snapshot.", float64(st.MirrorDetaches))
	s.gauge("mirror_lag_bytes", "Bytes that a detached mirror lacks; an estimate.", float64(st.MirrorLagBytes))
	s.gauge("mirror_dirty_groups", "Groups that wait to be reconciled in the mirror.", float64(st.DirtyGroups))
	s.gauge("mirror_mismatch", "1 if verification found that the backends differ.", truth(st.Mismatch != ""))
	s.gauge("mirror_evicted", "1 if the mirror was deleted to make room, so that a switch needs a new copy.", truth(st.Evicted != ""))
	s.gauge("copy_done_bytes", "Work done of the present copy and its verification.", float64(st.DoneBytes))
	s.gauge("copy_planned_bytes", "All the work of the present copy and its verification; an estimate.", float64(st.TotalBytes))
	s.counter("copied_bytes_total", "Bytes copied to a mirror.", float64(st.CopiedBytes))
	s.counter("verified_bytes_total", "Bytes compared between the backends.", float64(st.VerifiedBytes))
	s.gauge("damaged", "Snapshots and entries that cannot be read, and are not yet replaced.", float64(st.Damaged))
	s.counter("damage_found_total", "Snapshots and entries that were found unreadable.", float64(st.DamageFound))
	s.counter("scrubbed_bytes_total", "Bytes that the scrub has read back.", float64(st.ScrubbedBytes))
	s.counter("scrub_passes_total", "Times that the scrub has read the whole store.", float64(st.ScrubPasses))
	s.counter("switches_total", "Switches of authority.", float64(st.Switches))
	s.gauge("switch_hold_seconds", "How long the last switch held writes.", st.SwitchHold.Seconds())
}

// rollout exports the state of the fencing lock. The metrics are zero on a host without a replica of the directory, so
// take the maximum over the fleet.
func (s scrape) rollout(c *fleet.Claim) {
	if c == nil {
		c = new(fleet.Claim)
	}
	s.gauge("rollout_active", "1 while a driver holds the claim to change the fleet.", truth(c.Held))
	s.gauge("rollout_halted", "1 if the last driver stopped short, and was not paused.", truth(c.Halted != "" && !c.Paused))
	s.gauge("rollout_wave", "The wave that the last rollout reached.", float64(c.Wave))
	s.gauge("rollout_waves", "How many waves the last rollout has.", float64(c.Waves))
	s.counter("rollout_beats_total", "Signs of life from the driver.", float64(c.Beat))
}
