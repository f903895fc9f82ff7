// Package switches sets a service's feature flags, called switches, while the fleet serves. A switch is on for some
// share of the slots. The package is what `afloat switch` runs. A service declares a switch with kit.NewSwitch, and
// docs/building/kit-operations.md is the manual.
//
// Each group keeps a [Setting] of each switch in its state, so its replicas agree on it. The package assumes that a
// group keeps the newest setting that it is given. It guarantees that every group has the setting once [Operator.Set]
// has returned nil, and that no earlier call can undo that.
package switches

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
)

// Path is the endpoint at which a host of a service takes a [Request], and answers with a [Reply].
const Path = "/v1/switch"

// Setting is a switch's position in one group.
type Setting struct {
	// Slots is the number of slots for which the switch is on, counted from slot 0. So raising it turns no slot off.
	Slots int `json:"slots"`
	// Version orders the settings. It is 0 for a switch that has never been set.
	Version uint64 `json:"version,string"`
}

// Replaces reports whether a group whose setting is other should take s instead. The higher version wins, and for equal
// versions the setting with fewer slots.
func (s Setting) Replaces(other Setting) bool {
	return s.Version > other.Version || s.Version == other.Version && s.Slots < other.Slots
}

// Request asks a host to give every group a setting of a switch. If Set is nil, the host only reads the groups'
// settings. If Name is "", it only lists the switches.
type Request struct {
	Name string   `json:"name,omitempty"`
	Set  *Setting `json:"set,omitempty"`
}

// Reply is a host's answer to a [Request].
type Reply struct {
	// Declared has the names of the service's switches.
	Declared []string `json:"declared,omitempty"`
	// Refusal, unless it is "", says why the request cannot be carried out.
	Refusal string `json:"refusal,omitempty"`
	// Groups has the setting of each group that has answered, and Silent has the others.
	Groups map[afloat.GroupID]Setting `json:"groups,omitempty"`
	Silent []afloat.GroupID           `json:"silent,omitempty"`
}

// Operator reads and sets a fleet's switches through any of its hosts. It works even if the fleet's directory is
// unavailable.
type Operator struct {
	Client *fleet.Client
	Hosts  []fleet.Host
	// Patience is how long a group that does not answer is waited for.
	Patience time.Duration
}

const (
	// A request is hedged: another host is asked whenever one has failed or hedgeTime has passed, with at most
	// mostAtOnce calls in flight.
	hedgeTime, mostAtOnce = 400 * time.Millisecond, 5
	callTime              = time.Minute
	retryPause            = 100 * time.Millisecond
)

// Names returns the names of the service's switches.
func (o Operator) Names(ctx context.Context) ([]string, error) {
	reply, err := o.ask(ctx, Request{})
	return reply.Declared, err
}

// Get returns each group's setting of a switch.
func (o Operator) Get(ctx context.Context, name string) (Reply, error) {
	return o.ask(ctx, Request{Name: name})
}

// Set turns a switch on for the given number of slots, counted from slot 0, and off for the rest. Each group takes the
// setting as soon as it can, independently of the others. After an error only some groups may have it, so call Set
// again.
func (o Operator) Set(ctx context.Context, name string, slots int) error {
	if slots < 0 || slots > route.Slots || name == "" {
		return fmt.Errorf("a switch needs a name, and 0 to %d slots: %w", route.Slots, afloat.ErrInvalid)
	}
	began := time.Now()
	want := Setting{Slots: slots, Version: uint64(max(began.UnixNano(), 1))}
	for first := true; ; first = false {
		reply, err := o.ask(ctx, Request{Name: name, Set: &want})
		if err != nil {
			return err
		}
		newest := want
		for _, s := range reply.Groups {
			if s.Replaces(newest) {
				newest = s
			}
		}
		// The clock is only a first guess at a high enough version. If the first answer shows a newer setting, retry
		// with a version above that. A newer setting that shows up only later may be another operator's --off, which a
		// retry must not undo.
		switch {
		case newest != want && (first || slots == 0):
			want.Version = newest.Version + 1
			continue
		case newest != want:
			return fmt.Errorf("the switch %s was set to %d slots by somebody else meanwhile; look at it again", name, newest.Slots)
		case len(reply.Silent) == 0:
			return nil
		case time.Since(began) >= o.Patience:
			return fmt.Errorf("%d groups have the setting, but no answer came from groups %v; mend those, and run this again", len(reply.Groups), reply.Silent)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(retryPause):
		}
	}
}

// ask sends a request to one host after another, and returns the first reply. That is safe because a request has the
// same effect however often and however late it runs.
func (o Operator) ask(ctx context.Context, req Request) (Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if req.Set != nil {
		req.Set = new(*req.Set) // A call may outlast this function.
	}
	type answer struct {
		Reply
		err error
	}
	answers, failure := make(chan answer, len(o.Hosts)), errors.New("no host is known")
	for order, working := rand.Perm(len(o.Hosts)), 0; len(order) > 0 || working > 0; {
		if len(order) > 0 && working < mostAtOnce {
			go func(h fleet.Host) {
				var a answer
				a.err = o.Client.Call(ctx, h, callTime, Path, req, &a.Reply)
				answers <- a
			}(o.Hosts[order[0]])
			order, working = order[1:], working+1
		}
		select {
		case <-time.After(hedgeTime):
		case a := <-answers:
			if working, failure = working-1, a.err; a.Refusal != "" {
				return a.Reply, errors.New(a.Refusal)
			} else if a.err == nil {
				return a.Reply, nil
			}
		}
	}
	return Reply{}, fmt.Errorf("no host takes the request, and only a service on the kit has switches: %w", failure)
}

// String describes the switch's settings in one line.
func (r Reply) String() string {
	groups := map[int]int{}
	for _, s := range r.Groups {
		groups[s.Slots]++
	}
	var parts []string
	for _, slots := range slices.Sorted(maps.Keys(groups)) {
		if len(groups) == 1 && len(r.Silent) == 0 {
			return Describe(slots)
		}
		parts = append(parts, fmt.Sprintf("%s in %d groups", Describe(slots), groups[slots]))
	}
	if len(r.Silent) > 0 {
		parts = append(parts, fmt.Sprintf("no answer from groups %v", r.Silent))
	}
	return strings.Join(parts, "; ")
}

// Describe returns a phrase for a switch that is on for the given number of slots.
func Describe(slots int) string {
	if slots == 0 {
		return "off"
	}
	return fmt.Sprintf("on for %.3g%% of the slots (0 to %d)", 100*float64(slots)/route.Slots, slots-1)
}
