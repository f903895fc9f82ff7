package kit

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/switches"
)

// lamp is a service whose command and query say whether its switch is on.
type lamp struct {
	*Service
	light *Switch
	touch *Command[int, bool]
	look  *Query[int, bool]
}

func newLamp() lamp {
	s := &Service{Name: "scripted", Level: 2}
	light := NewSwitch(s, "light", 2)
	return lamp{
		s, light,
		NewCommand(s, "touch", func(tx *Tx, _ int) (bool, error) { return light.On(tx), nil }),
		NewQuery(s, "look", func(v View, _ int) (bool, error) { return light.On(v), nil }),
	}
}

// want demands that the switch is on for just the first so many slots.
func (l lamp) want(ctx context.Context, t *testing.T, client *Client, slots int) {
	t.Helper()
	for i := range 24 {
		key := fmt.Sprint("key", i)
		on := int(route.SlotOf(key)) < slots
		if must(l.touch.Do(ctx, client, key, fmt.Sprint(time.Now().UnixNano()), 0)) != on || must(l.look.Ask(ctx, client, key, 0)) != on {
			t.Fatalf("with %d slots on, the switch is not %v for slot %d", slots, on, route.SlotOf(key))
		}
	}
}

func TestASwitchGoesAlongWithItsSlotsAndNoOlderSettingUndoesIt(t *testing.T) {
	l := newLamp()
	b := NewSandbox(l.Service, newYear)
	defer b.Close()
	client := b.Client()
	l.want(t.Context(), t, client, 0)
	for _, slots := range []int{route.Slots / 3, route.Slots, 0} {
		b.Set(l.light, slots)
		l.want(t.Context(), t, client, slots)
	}
	offer := func(group afloat.GroupID, s switches.Setting) {
		must(b.fleet.Write(t.Context(), group, afloat.Request{Command: state.SetSwitch(sandboxSlots, "light", s)}))
	}
	offer(1, switches.Setting{Slots: route.Slots, Version: 2})
	offer(1, switches.Setting{Slots: route.Slots, Version: 3})
	l.want(t.Context(), t, client, 0)

	first := sandboxSlots.RangesOf(1)[0]
	offer(1, switches.Setting{Slots: int(first.Last) + 1, Version: 4})
	must(client.Move(t.Context(), move.Move{From: 1, To: 5, Slots: first}))
	l.want(t.Context(), t, client, int(first.Last)+1)
}

func TestASwitchHoldsThroughRestartsAndSplitsAndIsTurnedOffWithAHostDown(t *testing.T) {
	h, l := startHosts(t, 3, 2), newLamp()
	h.rollTo(l.Service)
	o := switches.Operator{Client: h.admin, Hosts: h.cluster.Hosts, Patience: time.Minute}
	for name, words := range map[string]string{"light": "needs level 2", "dark": `it has ["light"]`} {
		if err := o.Set(h.ctx, name, 1); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("to set %s gives %v", name, err)
		}
	}
	check(t, o.Set(h.ctx, "light", 0))
	check(t, h.admin.Commit(h.ctx, fleet.Rollout{NoRehearsal: true}))
	check(t, o.Set(h.ctx, "light", route.Slots/2))
	must(h.client.Split(h.ctx, 1))
	h.rollTo(l.Service)
	l.want(h.ctx, t, h.client, route.Slots/2)

	// This setting comes from a clock that is far ahead.
	ahead := switches.Request{Name: "light", Set: &switches.Setting{Slots: route.Slots, Version: 1 << 63}}
	check(t, h.admin.Call(h.ctx, h.cluster.Hosts[0], time.Minute, switches.Path, ahead, nil))
	check(t, h.running[2].Close())
	delete(h.running, 2)
	check(t, o.Set(h.ctx, "light", 0))
	l.want(h.ctx, t, h.client, 0)
	check(t, h.running[3].Close())
	delete(h.running, 3)
	o.Patience = 0
	if err := o.Set(h.ctx, "light", 1); err == nil || !strings.Contains(err.Error(), "no answer came from groups [1 2 3]") {
		t.Fatalf("without a quorum, to set it gives %v", err)
	}
}
