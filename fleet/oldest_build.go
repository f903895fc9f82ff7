package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A fleet may mix this build with f88932a2 and with any build between the two. An older host lacks rules that the drivers count on:
// above all, it drops the directory's record of recoveries. Its handshake looks like the first one of a host of f88932a2, so only its
// report gives it away. The client believes no such report, and changes nothing in a fleet that has such a host.

// errTooOld marks a host whose build cannot serve beside this one.
var errTooOld = errors.New("a build from before f88932a2, such as ea7e7c7, cannot serve beside this one")

// reportOf asks one host for its report.
func (c *Client) reportOf(ctx context.Context, h Host, timeout time.Duration, query string) (*Report, error) {
	r := new(Report)
	if err := c.inquire(ctx, h, timeout, "/v1/report"+query, r); err != nil {
		return r, err
	}
	if !r.RecordsRecoveries {
		return r, h.wrap(final(fmt.Errorf("it runs build %.40q, and %w; restart every such host on f88932a2 first, with that build's `afloat rollout restart`",
			r.Build, errTooOld)))
	}
	return r, nil
}

// tooOld returns the refusal of the first host whose build is too old, or nil. A retired host does not count.
func (s *survey) tooOld() error {
	for _, id := range sortedKeys(s.down) {
		if errors.Is(s.down[id], errTooOld) && (s.dir == nil || !s.dir.isRetired(id)) {
			return s.down[id]
		}
	}
	return nil
}

// refusingTooOld passes on a survey, unless it has met a host whose build is too old. Such a host serves, so it must not pass for one that is down.
func refusingTooOld(s *survey, err error) (*survey, error) {
	if err != nil {
		return nil, err
	}
	return s, s.tooOld()
}
