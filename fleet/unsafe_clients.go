package fleet

import (
	"cmp"
	"slices"
	"time"
)

// UnsafeClient is a client of the application that has recently sent a write which it might send twice.
type UnsafeClient struct {
	// Machine is where the client runs, and Library what it has called itself, if anything.
	Machine string `json:"machine"`
	Library string `json:"library"`
	// Last is when the client last sent a write that might be applied twice.
	Last time.Time `json:"last"`
}

func (a *Agent) reportUnsafeClients(r *Report) {
	if list := a.options.UnsafeClients; list != nil {
		r.UnsafeClients = list()
	}
}

// unsafeClients merges the hosts' lists of unsafe clients, without duplicates, the most recent first.
func (s *survey) unsafeClients() (clients []UnsafeClient) {
	for _, r := range s.reports {
		clients = append(clients, r.UnsafeClients...)
	}
	slices.SortFunc(clients, func(a, b UnsafeClient) int {
		return cmp.Or(b.Last.Compare(a.Last), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Library, b.Library))
	})
	seen := map[[2]string]bool{}
	return slices.DeleteFunc(clients, func(c UnsafeClient) bool {
		key := [2]string{c.Machine, c.Library}
		again := seen[key]
		seen[key] = true
		return again
	})
}
