package kit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/switches"
)

// Switch is a feature flag. An operator turns it on for a share of the keys, and can turn it off again, with `afloat
// switch`. It is off at first.
type Switch struct {
	name  string
	level uint16
}

// NewSwitch declares a switch. level is the application level of the first build that has it, so that it cannot be turned on while an older build may run.
func NewSwitch(s *Service, name string, level uint16) *Switch {
	if level == 0 || level > max(s.Level, 1) {
		panic(fmt.Sprintf("kit: the switch %q needs a level from 1 to Service.Level", name))
	}
	w := &Switch{name, level}
	declare(s, &s.switches, "switch", name, w)
	return w
}

// On reports whether the switch is on for a handler's key. That is the same on every replica, and throughout one
// handler. While the application level that brings the switch is tried on copies of the groups (a rehearsal), it is on
// there for every key.
func (w *Switch) On(v View) bool {
	if tx, writes := v.(*Tx); writes && tx.Level() < w.level {
		return false
	} else if writes && tx.tx.Watch != nil && tx.tx.Watch.LiveLevel < w.level {
		return true
	}
	return v.view().IsOn(w.name)
}

// Set turns a switch on in a sandbox for the given number of slots, counted from the first of [route.Slots], and off
// for the rest.
func (b *Sandbox) Set(w *Switch, slots int) {
	f := b.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	b.settings++
	for group := range f.machines {
		f.apply(group, state.SetSwitch(sandboxSlots, w.name, switches.Setting{Slots: min(max(slots, 0), route.Slots), Version: b.settings}))
	}
}

const (
	// switchTime is how long a group has to answer. After that it is reported as silent, so that it holds up no other
	// group.
	switchTime = time.Second
	// switchesAtOnce is how many groups are asked at a time.
	switchesAtOnce = 512
)

// mountSwitches serves `afloat switch`.
func (h *Host) mountSwitches(s *Service) {
	h.agent.Mount("POST "+switches.Path, fleet.OperatorsOnly, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req switches.Request
		if err := h.agent.ReadOrder(r, &req); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := h.client.answerSwitch(r.Context(), s, req)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // It fails only if the caller has gone away.
	}))
}

func (c *Client) answerSwitch(ctx context.Context, s *Service, req switches.Request) (switches.Reply, error) {
	reply, w := switches.Reply{Declared: slices.Sorted(maps.Keys(s.switches))}, s.switches[req.Name]
	switch {
	case req.Name == "":
		return reply, nil
	case w == nil:
		reply.Refusal = fmt.Sprintf("the service has no switch %.100q; it has %q", req.Name, reply.Declared)
		return reply, nil
	case req.Set != nil && (req.Set.Slots < 0 || req.Set.Slots > route.Slots):
		reply.Refusal = fmt.Sprintf("a switch has 0 to %d slots", route.Slots)
		return reply, nil
	}
	slots, err := c.groups.Map(ctx)
	if err != nil {
		return reply, err
	}
	groups, err := c.groups.Groups(ctx)
	round := &switchRound{client: c, slots: slots, w: w, set: req.Set, reply: reply, asked: map[afloat.GroupID]bool{}, turns: make(chan struct{}, switchesAtOnce)}
	round.reply.Groups = map[afloat.GroupID]switches.Setting{}
	round.mu.Lock()
	round.ask(ctx, groups)
	round.mu.Unlock()
	round.all.Wait()
	slices.Sort(round.reply.Silent)
	return round.reply, err
}

// switchRound reads or sets one switch in every group. This host may not have heard of a new group yet, so it also asks
// every group that another has given slots to, or is giving them to. A move that begins later carries the setting
// along.
type switchRound struct {
	client *Client
	slots  route.Map
	w      *Switch
	set    *switches.Setting
	turns  chan struct{}
	all    sync.WaitGroup

	mu    sync.Mutex
	asked map[afloat.GroupID]bool
	reply switches.Reply
}

// ask starts asking each of the groups that has not been asked yet. The caller holds r.mu.
func (r *switchRound) ask(ctx context.Context, groups []afloat.GroupID) {
	for _, group := range groups {
		if group == 0 || r.asked[group] {
			continue
		}
		r.asked[group] = true
		r.all.Go(func() {
			setting, moves, err := r.askOne(ctx, group)
			r.mu.Lock()
			defer r.mu.Unlock()
			switch {
			case errors.Is(err, afloat.ErrLevel) && r.set != nil && r.set.Slots == 0: // Below its level a switch is off.
				r.reply.Groups[group] = switches.Setting{}
			case errors.Is(err, afloat.ErrLevel):
				r.reply.Refusal = fmt.Sprintf("the switch %s needs level %d, which group %d lacks; finish `afloat rollout commit`, and run this again", r.w.name, r.w.level, group)
			case err != nil:
				r.reply.Silent = append(r.reply.Silent, group)
			default:
				r.reply.Groups[group] = setting
				r.ask(ctx, append(moves.Takers, moves.Out.To))
			}
		})
	}
}

func (r *switchRound) askOne(ctx context.Context, group afloat.GroupID) (setting switches.Setting, moves move.State, err error) {
	r.turns <- struct{}{}
	defer func() { <-r.turns }()
	ctx, cancel := context.WithTimeout(ctx, switchTime)
	defer cancel()
	var outcome []byte
	if r.set == nil {
		outcome, err = state.Outcome(r.client.groups.Read(ctx, group, state.Switch(r.slots, r.w.name)))
	} else { // A fleet whose disks are full must be able to turn a rule off too.
		outcome, err = state.Outcome(r.client.groups.Write(ctx, group, afloat.Request{Command: state.SetSwitch(r.slots, r.w.name, *r.set), Level: r.w.level, Frees: true}))
	}
	if err == nil {
		setting, outcome, err = state.SettingIn(outcome)
	}
	if err == nil {
		moves, err = move.Decode(outcome)
	}
	return setting, moves, err
}
