package raft

import (
	"strings"
	"testing"
	"time"
)

// Host 3 has missed the promotion of host 4, and refuses even that host's log until the silent hosts have answered.
func TestStatusNamesTheSilentHostsAlsoBesideANewerLog(t *testing.T) {
	w := founded(t, 3)
	w.only(1, 2)
	w.startOn(4, image{Replica: w.empty, accepted: true})
	w.only(1, 2, 4)
	_, _ = w.change(1, Change{Add: []id{4}})
	w.pass(time.Second)
	_, _ = w.change(1, Change{Promote: []id{4}})
	w.pass(time.Second)
	w.only()
	w.pass(2 * time.Second)
	for _, host := range []id{3, 4} {
		w.restore(host, w.at(host).disk)
	}
	w.at(3).host.Unanswered = Unanswered{4, 5}
	w.heal()
	w.pass(10 * time.Second)
	says := w.at(3).Status().Withholds
	w.expect(w.leader() == 0 && strings.Contains(says, "host 4 has a newer log") && strings.Contains(says, "among them [4 5]"), "host 3 names both waits: "+says)
	w.at(3).host.Unanswered = nil
	w.expect(w.serves(1, 2, 3, 4), "the answers end the wait, with host 4 running")
}
