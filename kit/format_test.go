package kit

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

var rewrite = flag.Bool("rewrite", false, "write the golden files anew, which only a new format may need")

// Users' logs, databases and backups have these bytes, so every later build must read them alike.
func TestTheFormatsKeepTheirGoldenBytes(t *testing.T) {
	s, slots := newScripted(1, 0), sandboxSlots
	f := newMemoryFleet(s.Service, newYear, func(afloat.GroupID, state.Work) {})
	defer f.close()
	var transcript bytes.Buffer
	apply := func(group afloat.GroupID, entry []byte) {
		fmt.Fprintf(&transcript, "entry %x\n", entry)
		var snapshot bytes.Buffer
		result := f.apply(group, entry)
		check(t, f.machines[group].Snapshot(afloat.Point{})(&snapshot))
		fmt.Fprintf(&transcript, "result %x\nsnapshot %x\n", result, snapshot.Bytes())
	}
	from, to := keyIn(1, sandboxGroups), keyIn(2, sandboxGroups)
	command := func(id string, steps ...Step) { apply(1, must(s.run.request(slots, from, id, steps)).Command) }
	command("1", countA, Step{"set", "b", 1}, Step{"send", to, 0}, Step{"publish", "", 7}, scan)
	sent := f.work[1]
	apply(2, state.Deliver(slots, 5, state.SetOf(slots.RangesOf(2)), []state.Parcel{{From: sent.Owned, Messages: sent.Sent}}, false))
	for _, entry := range [][]byte{
		state.Forget(slots, 5, []state.Ref{sent.Sent[0].Ref}), state.Tick(slots, sent.Horizon), state.Cut(slots, 6), state.Release(slots, 6),
		state.Retain(slots, "events", 1000), state.Advance(slots, "events", "reader", 1, must(s.events.cursorIn(&Client{groups: f}, slots, 1, "reader").unread(t.Context())).Events[0].Origin),
	} {
		apply(1, entry)
	}
	command("2", refuse)
	command("3", Step{"send", to, 0})
	type rates map[string]struct {
		At   time.Time
		Rate float64
	}
	fmt.Fprintf(&transcript, "value %x\n", newCodec[rates]().encode(nil, rates{"b": {newYear.Add(1), 0.5}, "a": {}}))
	if *rewrite {
		check(t, os.WriteFile("testdata/format-1.txt", transcript.Bytes(), 0o644))
		check(t, os.WriteFile("testdata/format-1.backup", must(json.Marshal(f.backUp(t, f))), 0o644))
	}
	if want := must(os.ReadFile("testdata/format-1.txt")); !bytes.Equal(transcript.Bytes(), want) {
		t.Fatalf("the bytes are\n%s\nand were\n%s", &transcript, want)
	}

	d := newDesk(t)
	var backup [sandboxGroups][]byte
	check(t, json.Unmarshal(must(os.ReadFile("testdata/format-1.backup")), &backup))
	check(t, d.fleet.restore(backup))
	d.Advance(time.Minute)
	sender, receiver := must(d.show.Ask(t.Context(), d.Client(), from, struct{}{})), must(d.show.Ask(t.Context(), d.Client(), to, struct{}{}))
	if fmt.Sprint(sender.Notes) != "map[a:1 fired b:1]" || receiver.Received[from] != 2 {
		t.Fatalf("the golden backup restores %v and %v", sender, receiver)
	}
}
