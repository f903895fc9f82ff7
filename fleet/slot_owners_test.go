package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

func TestStatusNamesSlotsThatHaveTwoGroupsOrNone(t *testing.T) {
	type slots = map[afloat.GroupID][][2]int
	const last = ServiceSlots - 1
	for _, c := range []struct {
		steady slots
		want   string
	}{
		{slots{1: {{0, 9}, {20, last}}, 2: {{10, 19}}}, "[]"},
		{slots{1: {{0, last}}, 2: nil}, "[]"},
		{slots{1: {{0, 9}}}, "[]"}, // Group 2 may be taking the others.
		{slots{1: {{0, last}}, 2: {{10, 19}}}, "groups 1 and 2 both have slots 10-19"},
		{slots{1: {{0, 9}}, 2: nil}, "no group has slots 10-16383"},
	} {
		s := &survey{
			dir:     &Directory{Groups: []Placement{{Group: 1}, {Group: 2}}},
			leads:   map[afloat.GroupID]*Replica{1: {Leader: 7}, 2: {Leader: 7}},
			reports: map[afloat.HostID]*Report{7: {Service: &ServiceReport{Slots: c.steady}}},
		}
		if got := fmt.Sprint(s.slotProblems()); !strings.Contains(got, c.want) {
			t.Errorf("%v gives %s", c.steady, got)
		}
	}
}
