package metrics_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// slow is a collector that takes its time, as a busy host's does.
type slow struct{}

func (slow) Describe(chan<- *prometheus.Desc) {}
func (slow) Collect(chan<- prometheus.Metric) { time.Sleep(200 * time.Millisecond) }

// Where anyone may scrape, a refusal would let strangers have the host reported as down.
func TestNoScrapeIsRefusedForThoseOfOthers(t *testing.T) {
	agent, registry := startFleetWithRegistry(t, 1)
	registry.MustRegister(slow{})
	var scrapers sync.WaitGroup
	for range 20 {
		scrapers.Go(func() {
			resp, err := http.Get("http://" + agent.Self().Admin + "/metrics")
			if err != nil {
				t.Error(err)
			} else if _ = resp.Body.Close(); resp.StatusCode != http.StatusOK {
				t.Error(resp.Status)
			}
		})
	}
	scrapers.Wait()
}
