package main

// This file follows the feed of examples/payments, and checks it against the payers' history.

import (
	"encoding/json"
	"fmt"
	"strings"
)

type feed struct{ *operation }

type event struct {
	Group, Number uint64
	Key, ID       string
	Value         struct{ Cents int64 }
}

func (r *run) followFeed() *feed {
	f := &feed{&operation{r: r, program: "payments", line: fmt.Sprintf("-cluster %s -follow rig", r.clusterFile())}}
	f.resume()
	return f
}

// crash kills the consumer, and starts it again.
func (f *feed) crash() {
	f.cancel()
	<-f.done
	f.r.count("consumer killed")
	f.resume()
}

// replay returns what each payer had spent after each of its transfers, taking the events in the order in which they
// first came. It also returns the first inconsistency in those events, or "".
func (f *feed) replay() (spentAfter map[[2]string]int64, fault string) {
	spentAfter = map[[2]string]int64{}
	seen, spent := map[[2]uint64]event{}, map[string]int64{}
	for line := range strings.Lines(f.out.String()) {
		var e event
		if json.Unmarshal([]byte(line), &e) != nil {
			continue // It is a line of the log.
		}
		name, transfer := [2]uint64{e.Group, e.Number}, [2]string{e.Key, e.ID}
		if first, again := seen[name]; again && first != e {
			return spentAfter, fmt.Sprintf("%+v came again as %+v", first, e)
		} else if again {
			continue
		}
		if _, twice := spentAfter[transfer]; twice {
			return spentAfter, fmt.Sprintf("%+v is the second event of its transfer", e)
		}
		seen[name], spent[e.Key] = e, spent[e.Key]+e.Value.Cents
		spentAfter[transfer] = spent[e.Key]
	}
	return spentAfter, ""
}

// check waits until the feed has every transfer that was answered. A payer's events must add up to each answer, which
// also shows that they are in order.
func (f *feed) check() {
	r, fault := f.r, ""
	for deadline := now() + readBackLimit; now() < deadline; sleep(1) {
		var spentAfter map[[2]string]int64
		if spentAfter, fault = f.replay(); fault != "" {
			break
		}
		for _, a := range r.load.soFar() {
			if sum, found := spentAfter[[2]string{a.Object, a.ID}]; a.Op == opAdd && a.Error == "" && sum != number(a.Reply) {
				fault = fmt.Sprintf("%v, but the events add up to %d there; it has an event: %v", a, sum, found)
				break
			}
		}
		if r.locked(func() { r.Counts["events of a feed"] = len(spentAfter) }); fault == "" {
			break
		}
	}
	f.cancel()
	<-f.done
	r.expect(pFeed, fault == "", "in the feed, %s", fault)
}
