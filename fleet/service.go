package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// ServiceSlots is how many slots a service's keys are spread over, as in package route.
const ServiceSlots = 1 << 14

// lateAfter is how late a message or a timer may be before status shows a notice.
const lateAfter = time.Minute

// ServiceReport describes a service that is built with package kit. A host's report covers the groups that the host
// leads, and is up to a second old. The one in [Status] is the sum of the hosts' reports, and so leaves out any group
// without a leader.
type ServiceReport struct {
	// CommandsPerSecond and RefusalsPerSecond are means over the last five seconds. The former includes the latter.
	CommandsPerSecond float64 `json:"commands_per_s"`
	RefusalsPerSecond float64 `json:"refusals_per_s"`
	// Handlers counts the runs of each of the service's handlers. It is set only in a host's report, and not in the
	// fleet's sum.
	Handlers []HandlerRuns `json:"handlers,omitempty"`
	Outbox   Outbox        `json:"outbox"`
	// TimersLate is how long ago the first timer that has not fired was due.
	TimersLate time.Duration `json:"timers_late_ns"`
	// Consumers begin with the one that is furthest behind. A host reports 100 at most.
	Consumers  []ConsumerLag `json:"consumers,omitempty"`
	Migrations []Migration   `json:"migrations,omitempty"`
	// Slots has the first and last of each range of slots, for each group that has taken no step of a move for ten
	// seconds. That is longer than the hosts' reports are apart, so no move can make them contradict each other. It is
	// set only in a host's report.
	Slots map[afloat.GroupID][][2]int `json:"slots,omitempty"`
	// DiskBytes is the size of the host's database, with all of its replicas.
	DiskBytes uint64 `json:"disk_bytes"`
}

// HandlerRuns counts the runs of one handler in the groups that a host has led since it started. A retry that is given
// the stored first answer does not count.
type HandlerRuns struct {
	// Sort is "command", "message" or "timer".
	Sort string `json:"sort"`
	Name string `json:"name"`
	// Runs includes Refusals.
	Runs     uint64 `json:"runs"`
	Refusals uint64 `json:"refusals,omitempty"`
}

// Outbox describes the messages that wait for other groups.
type Outbox struct {
	Messages uint64 `json:"messages"`
	Bytes    uint64 `json:"bytes"`
	// Age is a lower bound on how long the oldest message has waited.
	Age time.Duration `json:"age_ns"`
}

// Add merges another outbox into this one.
func (o *Outbox) Add(other Outbox) {
	o.Messages, o.Bytes, o.Age = o.Messages+other.Messages, o.Bytes+other.Bytes, max(o.Age, other.Age)
}

// ConsumerLag is how far one consumer is behind in one feed.
type ConsumerLag struct {
	Feed     string `json:"feed"`
	Consumer string `json:"consumer"`
	// Events counts the events that the consumer has not handled. Lost counts those of them that the feed has
	// dropped.
	Events uint64 `json:"events"`
	Lost   uint64 `json:"lost"`
	// Age is a lower bound on how long the oldest unhandled event has waited.
	Age time.Duration `json:"age_ns"`
}

// Add merges in the same consumer's lag in other groups.
func (l *ConsumerLag) Add(other ConsumerLag) {
	l.Events, l.Lost, l.Age = l.Events+other.Events, l.Lost+other.Lost, max(l.Age, other.Age)
}

// Compare puts the consumer that is further behind first.
func (l ConsumerLag) Compare(other ConsumerLag) int {
	return cmp.Or(cmp.Compare(other.Lost, l.Lost), cmp.Compare(other.Events, l.Events), cmp.Compare(l.Feed, other.Feed), cmp.Compare(l.Consumer, other.Consumer))
}

// Migration is how far a migration of stored data has come.
type Migration struct {
	Name string `json:"name"`
	// Level is the application's feature level at which the migration begins.
	Level uint16 `json:"level"`
	// Held means that the level is active, but that some group begins the migration only after the rollout's commit.
	Held bool `json:"held,omitempty"`
	// Keys counts the keys that the migration has visited. Just after a group has changed its leader, some count
	// twice or not at all.
	Keys uint64 `json:"keys"`
	// Finished has, in a host's report, the first and last of each range of slots whose keys are all visited.
	Finished [][2]int `json:"finished,omitempty"`
	// Percent is, in a status, the share of slots whose keys are all visited, rounded down. It is 100 only when the
	// migration has ended.
	Percent int `json:"percent"`
}

// FinishedSlots counts the slots of Finished, each once.
func (m *Migration) FinishedSlots() (count int) {
	next := 0
	for _, slots := range slices.SortedFunc(slices.Values(m.Finished), func(a, b [2]int) int { return a[0] - b[0] }) {
		count, next = count+max(slots[1]+1-max(slots[0], next), 0), max(next, slots[1]+1)
	}
	return count
}

// service sums the hosts' service reports. It returns nil if no host reports a service.
func (s *survey) service() (sum *ServiceReport) {
	for _, id := range sortedKeys(s.reports) {
		if r := s.reports[id].Service; r != nil {
			sum = cmp.Or(sum, &ServiceReport{})
			sum.add(r)
		}
	}
	if sum == nil {
		return nil
	}
	slices.SortFunc(sum.Consumers, ConsumerLag.Compare)
	for i := range sum.Migrations {
		m := &sum.Migrations[i]
		m.Percent, m.Finished = 100*m.FinishedSlots()/ServiceSlots, nil
	}
	return sum
}

func (r *ServiceReport) add(other *ServiceReport) {
	r.CommandsPerSecond, r.RefusalsPerSecond = r.CommandsPerSecond+other.CommandsPerSecond, r.RefusalsPerSecond+other.RefusalsPerSecond
	r.TimersLate, r.DiskBytes = max(r.TimersLate, other.TimersLate), r.DiskBytes+other.DiskBytes
	r.Outbox.Add(other.Outbox)
	for _, lag := range other.Consumers {
		if i := slices.IndexFunc(r.Consumers, func(l ConsumerLag) bool { return l.Feed == lag.Feed && l.Consumer == lag.Consumer }); i >= 0 {
			r.Consumers[i].Add(lag)
		} else {
			r.Consumers = append(r.Consumers, lag)
		}
	}
	for _, m := range other.Migrations {
		i := slices.IndexFunc(r.Migrations, func(known Migration) bool { return known.Name == m.Name })
		if i < 0 {
			i, r.Migrations = len(r.Migrations), append(r.Migrations, Migration{Name: m.Name, Level: m.Level})
		}
		r.Migrations[i].Held = r.Migrations[i].Held || m.Held
		r.Migrations[i].Keys, r.Migrations[i].Finished = r.Migrations[i].Keys+m.Keys, append(r.Migrations[i].Finished, m.Finished...)
	}
}

func (r *ServiceReport) notices() (notices []string) {
	if r == nil {
		return nil
	}
	if r.Outbox.Age > lateAfter {
		notices = append(notices, fmt.Sprintf("a message has waited for %v; its receiver's group is down, overloaded, or below the sender's level", r.Outbox.Age.Round(time.Second)))
	}
	if r.TimersLate > lateAfter {
		notices = append(notices, fmt.Sprintf("a timer is %v late; see the hosts' clocks and logs", r.TimersLate.Round(time.Second)))
	}
	for _, lag := range r.Consumers {
		if lag.Lost > 0 {
			notices = append(notices, fmt.Sprintf("the consumer %s has missed %d events of %s; load it from a cut, or have it skip them", lag.Consumer, lag.Lost, lag.Feed))
		}
	}
	return notices
}
