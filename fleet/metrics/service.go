package metrics

import "github.com/afloat-raft/afloat/fleet"

// service exports the metrics of a service that is built with package kit. Except for disk space, they cover only the
// groups that this host leads, so that a sum over the fleet counts each group once.
func (s scrape) service(r *fleet.ServiceReport) {
	if r == nil {
		return
	}
	for _, h := range r.Handlers {
		s.counter("service_runs_total", "Runs of the service's handlers, by their sort and name.", float64(h.Runs), "sort", h.Sort, "name", h.Name)
		if h.Sort == "command" {
			s.counter("service_refusals_total", "Commands that their handlers have refused.", float64(h.Refusals), "name", h.Name)
		}
	}
	s.gauge("service_outbox_messages", "Messages that wait for other groups.", float64(r.Outbox.Messages))
	s.gauge("service_outbox_bytes", "The size of those messages.", float64(r.Outbox.Bytes))
	s.gauge("service_outbox_age_seconds", "How long the oldest of those messages has waited.", r.Outbox.Age.Seconds())
	s.gauge("service_timers_late_seconds", "How long ago the first timer that has not fired was due.", r.TimersLate.Seconds())
	s.gauge("service_disk_bytes", "Disk space that the service's database uses.", float64(r.DiskBytes))
	for _, lag := range r.Consumers {
		labels := []string{"feed", lag.Feed, "consumer", lag.Consumer}
		s.gauge("service_consumer_lag_events", "Events that a consumer has not handled.", float64(lag.Events), labels...)
		s.gauge("service_consumer_lag_seconds", "How long the oldest of those events has waited.", lag.Age.Seconds(), labels...)
		s.gauge("service_consumer_lost_events", "Those of the events that the feed has dropped.", float64(lag.Lost), labels...)
	}
	for _, m := range r.Migrations {
		s.gauge("service_migrated_keys", "Keys that a migration has visited.", float64(m.Keys), "name", m.Name)
		s.gauge("service_migrated_ratio", "The share of all slots in which a migration has ended.", float64(m.FinishedSlots())/fleet.ServiceSlots, "name", m.Name)
	}
}
