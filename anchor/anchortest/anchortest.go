// Package anchortest has an anchor in memory, and the checks that every implementation of [anchor.Anchor] must pass.
package anchortest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat/anchor"
)

// Memory is an anchor for tests. Its zero value is empty and reachable.
type Memory struct {
	mu     sync.Mutex
	values map[string]string
	down   bool
}

var errDown = errors.New("the anchor is down")

// Load implements [anchor.Anchor].
func (m *Memory) Load(_ context.Context, name string) (string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.down {
		return "", errDown
	}
	return m.values[name], nil
}

// CompareAndSwap implements [anchor.Anchor].
func (m *Memory) CompareAndSwap(_ context.Context, name, old, next string) (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.down:
		return false, errDown
	case m.values[name] != old:
		return false, nil
	case m.values == nil:
		m.values = map[string]string{}
	}
	m.values[name] = next
	return true, nil
}

// SetDown makes every request fail, or succeed again.
func (m *Memory) SetDown(down bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.down = down
}

// Backup returns a copy of all values.
func (m *Memory) Backup() map[string]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.values)
}

// Restore replaces all values. With nil it empties the anchor.
func (m *Memory) Restore(backup map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.values = maps.Clone(backup)
}

// Check holds an anchor to the contract of [anchor.Anchor]. It leaves two values behind, under random names.
func Check(t *testing.T, a anchor.Anchor) {
	t.Helper()
	name := fmt.Sprintf("host-1-%016x", rand.Uint64())
	wantValue(t, a, name, "")
	longest := `"quoted" a=b <\> ` + strings.Repeat("x", 183)
	for _, step := range []struct{ old, next, want string }{
		{"absent", "a", ""}, {"", "a", "a"}, {"", "b", "a"}, {"wrong", "b", "a"}, {"a", longest, longest}, {"a", "b", longest}, {longest, "c", "c"},
	} {
		swapped, err := a.CompareAndSwap(t.Context(), name, step.old, step.next)
		if err != nil || swapped != (step.want == step.next) {
			t.Fatalf("the swap of %q for %q returned %v, %v", step.old, step.next, swapped, err)
		}
		wantValue(t, a, name, step.want)
	}

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if value, err := a.Load(ended, name); err == nil && value != "c" {
		t.Fatalf("a load whose context had ended returned %q and no error", value)
	}

	longestName, value := name+strings.Repeat("x", 63-len(name)), ""
	for round := range 10 {
		value = race(t, a, longestName, value, round)
		wantValue(t, a, longestName, value)
	}
}

// race has several callers replace one value at once, and returns the value of the only one that may succeed.
func race(t *testing.T, a anchor.Anchor, name, old string, round int) string {
	t.Helper()
	const callers = 8
	winners := make(chan string, callers)
	var racing sync.WaitGroup
	for caller := range callers {
		racing.Go(func() {
			next := fmt.Sprintf("round %d, caller %d", round, caller)
			if swapped, err := a.CompareAndSwap(t.Context(), name, old, next); err != nil {
				t.Error(err)
			} else if swapped {
				winners <- next
			}
		})
	}
	if racing.Wait(); len(winners) != 1 {
		t.Fatalf("%d callers replaced %q", len(winners), old)
	}
	return <-winners
}

func wantValue(t *testing.T, a anchor.Anchor, name, want string) {
	t.Helper()
	if got, err := a.Load(t.Context(), name); err != nil || got != want {
		t.Fatalf("the load returned %q, %v; want %q", got, err, want)
	}
}
