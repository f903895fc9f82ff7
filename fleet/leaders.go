package fleet

import (
	"context"
	"fmt"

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

// Replicas asks each of a group's hosts for its view of it. One that does not answer is left out.
func (c *Client) Replicas(ctx context.Context, group afloat.GroupID) (map[afloat.HostID]afloat.GroupStatus, error) {
	if c.known.Load() == nil {
		if err := c.discover(ctx); err != nil {
			return nil, err
		}
	}
	p, ok := c.known.Load().Placement(group)
	if !ok {
		return nil, fmt.Errorf("%w: the fleet has no group %d", ErrRefused, group)
	}
	return c.views(ctx, group, p.Hosts), nil
}
