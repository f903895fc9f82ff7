package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// Call posts a value as JSON to an endpoint that a host has added with [Agent.Mount], and decodes the reply into another.
// It tries once. Like every call of the admin API, it is refused by any other host or cluster at that address.
func (c *Client) Call(ctx context.Context, to Host, timeout time.Duration, path string, request, reply any) error {
	return c.call(ctx, to, timeout, path, request, reply)
}

// Refuse answers a request to a mounted endpoint with an error, so that [Client.Call] returns one that matches [ErrDenied] if this does. A denial is logged.
func (a *Agent) Refuse(w http.ResponseWriter, err error) { reply(w, nil, err) }

// Stopping is closed when the host begins to stop. An endpoint that waits should answer then.
func (a *Agent) Stopping() <-chan struct{} { return a.ctx.Done() }

// ReadOrder decodes the JSON of a request to an endpoint that was added with [Agent.Mount], and has it written to the audit log.
// So it must hold no secret. A field that the value lacks is refused, since half an order must never be carried out.
func (a *Agent) ReadOrder(r *http.Request, into any) error {
	err := readBody(r, maxOrderBytes, into)
	if data, _ := json.Marshal(into); err == nil { //nolint:errchkjson // It was read as JSON.
		noteOrder(r, mountedOrder(data))
	}
	return err
}

type mountedOrder string

func (o mountedOrder) auditText() string { return string(o) }
