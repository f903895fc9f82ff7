package fleet

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// Call posts request as JSON to an endpoint that a host has added with [Agent.Mount], and decodes the answer into
// reply. It does not retry. Like every call of the admin API, it is refused if another host or cluster answers at
// that address.
func (c *Client) Call(ctx context.Context, to Host, timeout time.Duration, path string, request, reply any) error {
	return c.call(ctx, to, timeout, path, request, reply)
}

// Refuse answers a request to a mounted endpoint with an error. If err matches [ErrDenied], the denial is logged, and
// the error from [Client.Call] matches it too.
func (a *Agent) Refuse(w http.ResponseWriter, err error) { reply(w, nil, err) }

// Stopping is closed when the host begins to stop. An endpoint that waits should answer then.
func (a *Agent) Stopping() <-chan struct{} { return a.ctx.Done() }

// ReadOrder decodes the JSON body of a request to an endpoint that was added with [Agent.Mount]. The body is written
// to the audit log, so it must hold no secret. An unknown field is an error, since a host must never carry out only
// the part of an order that it understands.
func (a *Agent) ReadOrder(r *http.Request, into any) error {
	err := readBody(r, maxOrderBytes, into)
	if data, _ := json.Marshal(into); err == nil { //nolint:errchkjson // It was read as JSON.
		noteOrder(r, mountedOrder(data))
	}
	return err
}

type mountedOrder string

func (o mountedOrder) auditText() string { return string(o) }
