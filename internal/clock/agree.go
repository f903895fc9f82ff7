package clock

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

var errTooFew = errors.New("no other host has told the time, so a wrong clock would go unnoticed; start another host, or set this one's clock if it has jumped")

// Shown is what one host's two clocks show.
type Shown struct {
	Wall time.Time
	// Carried is the last time that the host has agreed on, plus its monotonic time since. It is zero if the host has
	// agreed on none since it started.
	Carried time.Time
}

func (s Shown) after(d time.Duration) Shown {
	if s.Wall = s.Wall.Add(d); !s.Carried.IsZero() {
		s.Carried = s.Carried.Add(d)
	}
	return s
}

// tally is what the clocks of some hosts show at one moment. Times within the tolerance of each other count as equal.
type tally struct {
	hosts     []Shown
	tolerance time.Duration
}

func (t tally) near(a, b time.Time) bool { return a.Sub(b).Abs() <= t.tolerance }

// support counts the clocks that show some time, and the hosts that have at least one of those clocks.
type support struct{ carried, walls, hosts int }

func (t tally) supportFor(at time.Time) (s support) {
	for _, host := range t.hosts {
		carried, wall := t.near(host.Carried, at), t.near(host.Wall, at)
		if carried {
			s.carried++
		}
		if wall {
			s.walls++
		}
		if carried || wall {
			s.hosts++
		}
	}
	return s
}

func (t tally) sortedWalls() []time.Time {
	walls := make([]time.Time, len(t.hosts))
	for i, host := range t.hosts {
		walls[i] = host.Wall
	}
	slices.SortFunc(walls, time.Time.Compare)
	return walls
}

// carried returns the time that most hosts carry, or the zero time if none does. The wall clocks break a tie. A monotonic
// clock can be wrong too, so a carried time that no second clock confirms counts only as a last resort.
func (t tally) carried() (time.Time, error) {
	var best []time.Time
	var most support
	for _, host := range t.hosts {
		s := t.supportFor(host.Carried)
		if host.Carried.IsZero() || s.carried+s.walls < 2 {
			continue
		}
		switch cmp.Or(cmp.Compare(s.carried, most.carried), cmp.Compare(s.walls, most.walls)) {
		case 1:
			best, most = []time.Time{host.Carried}, s
		case 0:
			best = append(best, host.Carried)
		}
	}
	if len(best) == 0 {
		return t.unconfirmed(), nil
	}
	slices.SortFunc(best, time.Time.Compare)
	if apart := best[len(best)-1].Sub(best[0]); apart > 2*t.tolerance {
		return time.Time{}, errApart(apart)
	}
	return best[(len(best)-1)/2], nil
}

// unconfirmed returns the latest carried time that is before the wall clocks', or the zero time. Either the wall clocks
// have jumped ahead together, or that host's monotonic clock has stood still. The earlier time fires no timer early, and
// the wall clocks can still win later.
func (t tally) unconfirmed() (latest time.Time) {
	walls := t.sortedWalls()
	for _, host := range t.hosts {
		if host.Carried.After(latest) && host.Carried.Before(walls[(len(walls)-1)/2]) {
			latest = host.Carried
		}
	}
	return latest
}

// follow returns the median of the wall clocks, if that is near the carried time, and otherwise the carried time. Of an
// even number of wall clocks, the carried time casts the deciding vote, so that one that drifts drags nobody along.
func (t tally) follow(carried time.Time) time.Time {
	walls := t.sortedWalls()
	three := []time.Time{walls[(len(walls)-1)/2], walls[len(walls)/2], carried}
	if slices.SortFunc(three, time.Time.Compare); t.near(three[1], carried) {
		return three[1]
	}
	return carried
}

// ofWalls returns the time by the wall clocks alone. If at most one is wrong, the median of three or more lies between
// two that are right. Of two, nobody can tell which is right, so they must agree.
func (t tally) ofWalls() (time.Time, error) {
	walls := t.sortedWalls()
	switch {
	case len(walls) < 2:
		return time.Time{}, errTooFew
	case len(walls) == 2 && !t.near(walls[0], walls[1]):
		return time.Time{}, errApart(walls[1].Sub(walls[0]))
	}
	return walls[(len(walls)-1)/2], nil
}

// ofMostWalls returns the time that most of the wall clocks show, and at least two, if there is such a time.
func (t tally) ofMostWalls() (_ time.Time, exists bool) {
	median, err := t.ofWalls()
	return median, err == nil && t.supportFor(median).walls > len(t.hosts)/2
}

func errApart(by time.Duration) error {
	return fmt.Errorf("the hosts that tell the time are %v apart, and none can break the tie; set the wrong clock, or start another host", by.Round(time.Millisecond))
}
