package fleet

import (
	"context"
	"time"
)

// Call posts a value as JSON to an endpoint that a host has added with [Agent.Mount], and decodes the reply into another.
// It tries once. Like every call of the admin API, it is refused by any other host or cluster at that address.
func (c *Client) Call(ctx context.Context, to Host, timeout time.Duration, path string, request, reply any) error {
	return c.call(ctx, to, timeout, path, request, reply)
}
