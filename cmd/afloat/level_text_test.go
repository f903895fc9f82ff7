package main

import (
	"testing"

	"github.com/afloat-raft/afloat/fleet"
)

func TestStatusShowsTheApplicationsLevel(t *testing.T) {
	if got := levelText(fleet.GroupSummary{MinProtocolLevel: 2, MaxProtocolLevel: 2, MinAppLevel: 2, MaxAppLevel: 3}); got != "levels 2.2 to 2.3" {
		t.Errorf("the groups are at %s", got)
	}
}
