package metrics

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/afloat-raft/afloat/fleet"
)

// targetGroup is an element of the list that Prometheus's HTTP service discovery expects.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveTargets lists the hosts in this host's copy of the fleet directory, without contacting any other host. A host
// that is down stays listed until it is retired, so that it raises an alert. After an error, Prometheus keeps its
// previous list.
func serveTargets(agent *fleet.Agent) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		dir := agent.Directory()
		if dir == nil {
			http.Error(w, "this host does not know its fleet yet", http.StatusServiceUnavailable)
			return
		}
		groups := make([]targetGroup, len(dir.Hosts))
		for i, h := range dir.Hosts {
			groups[i] = targetGroup{[]string{h.Admin}, map[string]string{
				"__meta_afloat_cluster": dir.Cluster, "__meta_afloat_host": fmt.Sprint(h.ID), "__meta_afloat_zone": h.Zone,
			}}
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(groups) // a write error only means that the caller has gone
	}
}
