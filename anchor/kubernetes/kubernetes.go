// Package kubernetes keeps an anchor in Kubernetes, with one Lease for each store. The value is the Lease's holderIdentity.
// Nothing expires: a Lease is used because it is the smallest object, and is meant to be written often.
//
// The caller needs the verbs get, create and patch on leases in one namespace. The package speaks to the REST API, and so links
// none of Kubernetes' libraries. It reads no environment variable, kubeconfig or service account unless it is told to.
package kubernetes

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"

	"github.com/afloat-raft/afloat/anchor/internal/web"
)

// Config says how to reach the API server.
type Config struct {
	// Server is its URL. From a pod that is https://kubernetes.default.svc.
	Server string
	// Namespace holds the Leases.
	Namespace string
	// TLS has the server's authority and any client certificate. With nil, the system's authorities are trusted.
	TLS *tls.Config
	// Token, unless nil, returns the bearer token. It is called for each request, since a pod's token is rotated.
	Token func() (string, error)
}

// Anchor implements [github.com/afloat-raft/afloat/anchor.Anchor].
type Anchor struct {
	leases string // the URL of the namespace's Leases
	token  func() (string, error)
	client *http.Client
}

var namespace = regexp.MustCompile(`^[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?$`)

// New checks a configuration. It does not connect.
func New(c Config) (*Anchor, error) {
	if err := web.CheckServer(c.Server); err != nil {
		return nil, fmt.Errorf("kubernetes: %w", err)
	}
	if !namespace.MatchString(c.Namespace) {
		return nil, fmt.Errorf("kubernetes: %q is not the name of a namespace", c.Namespace)
	}
	return &Anchor{c.Server + "/apis/coordination.k8s.io/v1/namespaces/" + c.Namespace + "/leases", c.Token, web.NewClient(c.TLS)}, nil
}

type lease struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Metadata   struct {
		Name   string            `json:"name"`
		Labels map[string]string `json:"labels"`
	} `json:"metadata"`
	Spec struct {
		Value string `json:"holderIdentity"`
	} `json:"spec"`
}

// patchStep is one operation of a JSON Patch (RFC 6902).
type patchStep struct {
	Op    string `json:"op"`
	Path  string `json:"path"`
	Value string `json:"value"`
}

// Load reads a store's Lease. A get that names no resource version is linearizable.
func (a *Anchor) Load(ctx context.Context, name string) (string, error) {
	l, err := a.call(ctx, web.Request{Method: http.MethodGet, URL: a.leases + "/" + name})
	if web.Status(err) == http.StatusNotFound {
		return "", nil
	}
	return l.Spec.Value, err
}

// CompareAndSwap creates a store's Lease, or patches it. The server applies a patch whole, and refuses it with 422 if its test fails.
func (a *Anchor) CompareAndSwap(ctx context.Context, name, old, next string) (bool, error) {
	if old == "" {
		return a.create(ctx, name, next)
	}
	const path = "/spec/holderIdentity"
	body, _ := json.Marshal([]patchStep{{"test", path, old}, {"replace", path, next}}) // These messages always encode.
	_, err := a.call(ctx, web.Request{Method: http.MethodPatch, URL: a.leases + "/" + name, ContentType: "application/json-patch+json", Body: body})
	if status := web.Status(err); status == http.StatusUnprocessableEntity || status == http.StatusNotFound {
		return false, nil
	}
	return err == nil, err
}

func (a *Anchor) create(ctx context.Context, name, value string) (bool, error) {
	l := lease{APIVersion: "coordination.k8s.io/v1", Kind: "Lease"}
	l.Metadata.Name, l.Spec.Value = name, value
	// The second label keeps Velero from restoring the anchor together with the volumes.
	l.Metadata.Labels = map[string]string{"app.kubernetes.io/managed-by": "afloat", "velero.io/exclude-from-backup": "true"}
	body, _ := json.Marshal(l)
	_, err := a.call(ctx, web.Request{Method: http.MethodPost, URL: a.leases, ContentType: "application/json", Body: body})
	if web.Status(err) == http.StatusConflict {
		return false, nil
	}
	return err == nil, err
}

func (a *Anchor) call(ctx context.Context, r web.Request) (lease, error) {
	if a.token != nil {
		token, err := a.token()
		if err != nil {
			return lease{}, fmt.Errorf("kubernetes: %w", err)
		}
		r.Authorization = "Bearer " + token
	}
	l, err := web.Do[lease](ctx, a.client, r)
	if err != nil {
		return lease{}, fmt.Errorf("kubernetes: %w", err)
	} else if l.Kind != "Lease" {
		return lease{}, fmt.Errorf("kubernetes: %s does not answer with a Lease", r.URL)
	}
	return l, nil
}
