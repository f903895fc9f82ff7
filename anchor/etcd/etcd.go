// Package etcd keeps an anchor in etcd 3.4 or later, with one key for each store.
//
// It speaks to etcd's JSON gateway, which is on by default, and so links no gRPC. That gateway takes no user from a
// certificate. Where etcd's authentication is on, give a user and a password, and leave the common name out of any certificate.
package etcd

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/anchor/internal/web"
)

// endpointPatience is how long a request waits for one endpoint while there is another to try.
const endpointPatience = 2 * time.Second

// Config says how to reach etcd.
type Config struct {
	// Endpoints are the client URLs of members of one etcd cluster, such as https://10.0.0.1:2379.
	Endpoints []string
	// Prefix begins every key.
	Prefix string
	// TLS has the authority and any client certificate. With nil, the system's authorities are trusted.
	TLS *tls.Config
	// User, unless it is "", is authenticated by what Password returns. That is called for each new token, so a password can change.
	User     string
	Password func() (string, error)
}

// Anchor implements [github.com/afloat-raft/afloat/anchor.Anchor].
type Anchor struct {
	config Config
	client *http.Client
	// tokens has one for each endpoint. It is nil until the user is authenticated there.
	tokens []atomic.Pointer[string]
	// preferred is the index of the endpoint to try first.
	preferred atomic.Int64
}

// New checks a configuration. It does not connect.
func New(c Config) (*Anchor, error) {
	if len(c.Endpoints) == 0 {
		return nil, errors.New("etcd: there is no endpoint")
	}
	for _, endpoint := range c.Endpoints {
		if err := web.CheckServer(endpoint); err != nil {
			return nil, fmt.Errorf("etcd: %w", err)
		}
	}
	if (c.User == "") != (c.Password == nil) {
		return nil, errors.New("etcd: give both a user and a password, or neither")
	}
	return &Anchor{config: c, client: web.NewClient(c.TLS), tokens: make([]atomic.Pointer[string], len(c.Endpoints))}, nil
}

// These are the messages of etcd's API, with the fields that are used here.
type (
	pair struct {
		Key   []byte `json:"key"`
		Value []byte `json:"value,omitempty"`
	}
	comparison struct {
		pair
		Target         string `json:"target"`
		CreateRevision string `json:"create_revision,omitempty"`
	}
	operation struct {
		Put pair `json:"request_put"`
	}
	transaction struct {
		Compare []comparison `json:"compare"`
		Success []operation  `json:"success"`
	}
	login struct {
		Name     string `json:"name"`
		Password string `json:"password"`
	}
	reply struct {
		Header    *struct{} `json:"header"`
		Pairs     []pair    `json:"kvs"`
		Succeeded bool      `json:"succeeded"`
		Token     string    `json:"token"`
	}
)

// Load reads a store's key. A range in etcd is linearizable by default.
func (a *Anchor) Load(ctx context.Context, name string) (string, error) {
	body, _ := json.Marshal(pair{Key: []byte(a.config.Prefix + name)}) // These messages always encode.
	r, _, err := a.call(ctx, "/v3/kv/range", body)
	if err != nil || len(r.Pairs) == 0 {
		return "", err
	}
	return string(r.Pairs[0].Value), nil
}

// CompareAndSwap replaces a store's key in one transaction.
func (a *Anchor) CompareAndSwap(ctx context.Context, name, old, next string) (bool, error) {
	key := []byte(a.config.Prefix + name)
	unchanged := comparison{pair: pair{key, []byte(old)}, Target: "VALUE"}
	if old == "" {
		unchanged.Target, unchanged.CreateRevision = "CREATE", "0"
	}
	body, _ := json.Marshal(transaction{[]comparison{unchanged}, []operation{{pair{key, []byte(next)}}}})
	r, repeated, err := a.call(ctx, "/v3/kv/txn", body)
	if err == nil && repeated && !r.Succeeded {
		return false, errors.New("etcd: an endpoint failed during the swap, and may have made it")
	}
	return r.Succeeded, err
}

// call tries each endpoint once, and reports whether it has sent the request more than once.
func (a *Anchor) call(ctx context.Context, path string, body []byte) (r reply, repeated bool, err error) {
	count, first := len(a.config.Endpoints), int(a.preferred.Load())
	for tried := range count {
		limited, cancel := ctx, context.CancelFunc(func() {})
		if tried < count-1 {
			limited, cancel = context.WithTimeout(ctx, endpointPatience)
		}
		endpoint := (first + tried) % count
		r, err = a.callAsUser(limited, endpoint, path, body)
		if cancel(); err == nil {
			return r, tried > 0, nil
		}
		a.tokens[endpoint].Store(nil) // An etcd that was restored from a backup does not refuse a later token, but hangs on it.
		if a.preferred.Store(int64((endpoint + 1) % count)); ctx.Err() != nil {
			break
		}
	}
	return reply{}, false, fmt.Errorf("etcd: %w", err)
}

// callAsUser gets a token if there is none. etcd refuses a token that has expired with 401, and one from
// before a change to its users with 400. It has then done nothing, so the request is sent again with a new token.
func (a *Anchor) callAsUser(ctx context.Context, endpoint int, path string, body []byte) (reply, error) {
	if a.config.User == "" {
		return a.post(ctx, endpoint, path, "", body)
	}
	if token := a.tokens[endpoint].Load(); token != nil {
		r, err := a.post(ctx, endpoint, path, *token, body)
		if status := web.Status(err); status != http.StatusUnauthorized && status != http.StatusBadRequest {
			return r, err
		}
	}
	password, err := a.config.Password()
	if err != nil {
		return reply{}, err
	}
	credentials, _ := json.Marshal(login{a.config.User, password})
	r, err := a.post(ctx, endpoint, "/v3/auth/authenticate", "", credentials)
	if err != nil {
		return reply{}, err
	}
	a.tokens[endpoint].Store(&r.Token)
	return a.post(ctx, endpoint, path, r.Token, body)
}

func (a *Anchor) post(ctx context.Context, endpoint int, path, token string, body []byte) (reply, error) {
	url := a.config.Endpoints[endpoint] + path
	r, err := web.Do[reply](ctx, a.client, web.Request{Method: http.MethodPost, URL: url, ContentType: "application/json", Authorization: token, Body: body})
	if err == nil && r.Header == nil {
		err = fmt.Errorf("%s does not answer as etcd does", url)
	}
	return r, err
}
