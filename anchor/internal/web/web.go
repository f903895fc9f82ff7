// Package web sends the JSON requests of the anchors that are reached over HTTP.
package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

const maxReplyBytes = 1 << 20

// NewClient returns a client that uses no proxy and follows no redirect, so that credentials reach only the server that was named.
func NewClient(config *tls.Config) *http.Client {
	return &http.Client{
		Transport:     &http.Transport{TLSClientConfig: config, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// CheckServer refuses anything but a scheme and a host.
func CheckServer(server string) error {
	u, err := url.Parse(server)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" || server != u.Scheme+"://"+u.Host {
		return fmt.Errorf("%q is not of the form https://HOST:PORT", server)
	}
	return nil
}

// Request is one call of a server.
type Request struct {
	Method, URL string
	// ContentType and Authorization are left out if they are "".
	ContentType, Authorization string
	Body                       []byte
}

// refusal is an answer whose status is not one of success.
type refusal struct {
	status  int
	url     string
	Message string `json:"message"`
}

func (r *refusal) Error() string {
	return fmt.Sprintf("%s answered %d: %.300q", r.url, r.status, r.Message)
}

// Status returns the HTTP status with which a server has refused a request, or 0 for any other outcome.
func Status(err error) int {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.status
	}
	return 0
}

// Do sends a request and decodes its reply.
func Do[Reply any](ctx context.Context, client *http.Client, r Request) (reply Reply, _ error) {
	request, err := http.NewRequestWithContext(ctx, r.Method, r.URL, bytes.NewReader(r.Body))
	if err != nil {
		return reply, err
	}
	if r.ContentType != "" {
		request.Header.Set("Content-Type", r.ContentType)
	}
	if r.Authorization != "" {
		request.Header.Set("Authorization", r.Authorization)
	}
	response, err := client.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return reply, fmt.Errorf("read the answer of %s: %w", r.URL, err)
	}
	if response.StatusCode/100 != 2 {
		refused := &refusal{response.StatusCode, r.URL, string(bytes.TrimSpace(body))}
		_ = json.Unmarshal(body, refused) // A body that is not JSON is the message itself.
		return reply, refused
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return reply, fmt.Errorf("decode the answer of %s: %w", r.URL, err)
	}
	return reply, nil
}
