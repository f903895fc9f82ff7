package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/afloat-raft/afloat/fleet"
)

// scrape receives the series of one scrape. Its methods take labels as alternating names and values.
type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, value)
}

func (s scrape) histogram(name, help string, h fleet.Histogram) {
	below, count := map[float64]uint64{}, uint64(0)
	for i, n := range h.Counts[:len(h.Counts)-1] { // the last is +Inf, which is implied
		count += n
		below[fleet.BucketLimit(i).Seconds()] = count
	}
	s <- prometheus.MustNewConstHistogram(describe(name, help, nil), h.Count(), h.Sum.Seconds(), below)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("afloat_"+name, help, nil, pairs)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
