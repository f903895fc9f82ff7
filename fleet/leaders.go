package fleet

import (
	"context"

	"github.com/afloat-raft/afloat"
)

// Leaders asks every host which groups it leads. Those of a host that does not answer are left out.
func (c *Client) Leaders(ctx context.Context) map[afloat.GroupID]afloat.HostID {
	leaders := map[afloat.GroupID]afloat.HostID{}
	if s, err := c.surveyAll(ctx); err == nil {
		for group, lead := range s.leads {
			leaders[group] = lead.Leader
		}
	}
	return leaders
}
