package metrics

import (
	"maps"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/afloat-raft/afloat/kv"
)

func TestEveryFigureOfADoorIsScraped(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(NewDoorCollector(func() kv.Stats {
		return kv.Stats{
			Connections: 1, BufferedBytes: 2, Accepted: 3, Refused: 4, Stalled: 5, Reads: 6, Writes: 7, Batches: 8, BatchedCommands: 9,
			Errors: map[string]uint64{"ERR": 10, "NOAUTH": 11},
		}
	}))
	families, err := registry.Gather()
	got := map[string]float64{}
	for _, family := range families {
		for _, m := range family.GetMetric() {
			name := strings.TrimPrefix(family.GetName(), "afloat_door_")
			for _, label := range m.GetLabel() {
				name += " " + label.GetValue()
			}
			got[name] = m.GetGauge().GetValue() + m.GetCounter().GetValue()
		}
	}
	want := map[string]float64{
		"connections": 1, "buffered_bytes": 2, "connections_accepted_total": 3, "connections_dropped_total limit": 4,
		"connections_dropped_total stall": 5, "commands_total read": 6, "commands_total write": 7, "batches_total": 8,
		"batched_commands_total": 9, "errors_total ERR": 10, "errors_total NOAUTH": 11, "errors_total UNKNOWN": 0,
	}
	if !maps.Equal(got, want) || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
}
