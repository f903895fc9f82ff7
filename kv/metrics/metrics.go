// Package metrics exports a proxy's statistics to Prometheus. It is separate so that package kv links no metrics
// library.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/afloat-raft/afloat/kv"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("afloat_door_"+name, help, labels, nil)
}

var (
	connections = describe("connections", "Clients' connections that are open.")
	buffered    = describe("buffered_bytes", "Memory that clients' commands and replies take.")
	accepted    = describe("connections_accepted_total", "Connections that were served.")
	dropped     = describe("connections_dropped_total", "Connections that were refused at the limit, or ended because they stalled.", "reason")
	commands    = describe("commands_total", "Reads and writes that clients have sent.", "kind")
	batches     = describe("batches_total", "Log entries that carried several commands.")
	batched     = describe("batched_commands_total", "Commands that shared a log entry.")
	failures    = describe("errors_total", "Error replies, by their first word.", "error")
)

type doorCollector func() kv.Stats

// NewDoorCollector returns a collector that calls stats, such as [kv.Door.Stats], at every scrape.
func NewDoorCollector(stats func() kv.Stats) prometheus.Collector { return doorCollector(stats) }

func (doorCollector) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{connections, buffered, accepted, dropped, commands, batches, batched, failures} {
		out <- d
	}
}

func (stats doorCollector) Collect(out chan<- prometheus.Metric) {
	s := stats()
	count := func(d *prometheus.Desc, n uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(n), labels...)
	}
	out <- prometheus.MustNewConstMetric(connections, prometheus.GaugeValue, float64(s.Connections))
	out <- prometheus.MustNewConstMetric(buffered, prometheus.GaugeValue, float64(s.BufferedBytes))
	count(accepted, s.Accepted)
	count(dropped, s.Refused, "limit")
	count(dropped, s.Stalled, "stall")
	count(commands, s.Reads, "read")
	count(commands, s.Writes, "write")
	count(batches, s.Batches)
	count(batched, s.BatchedCommands)
	// These two series exist from the start, so that an alert sees their first error as an increase.
	count(failures, s.Errors["UNKNOWN"], "UNKNOWN")
	count(failures, s.Errors["ERR"], "ERR")
	for word, n := range s.Errors {
		if word != "UNKNOWN" && word != "ERR" {
			count(failures, n, word)
		}
	}
}
