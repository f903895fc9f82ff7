// Package console is a read-only web page that shows a fleet: each host's progress in a rollout, the latency meanwhile,
// and whether a rollback is possible.
//
// It consists of embedded static files, and loads nothing from other sites. It cannot change the fleet, since a
// [Source] has only methods that read. It queries the fleet only while somebody is viewing it, and all viewers share
// each answer, so a thousand viewers cost the fleet no more than a few.
package console

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// Source supplies the console's data. A [fleet.Client] implements it.
type Source interface {
	Status(context.Context) (fleet.Status, error)
	Report(context.Context, afloat.HostID) (fleet.Report, error)
	Groups(context.Context, afloat.HostID) ([]afloat.GroupStatus, error)
	Replicas(context.Context, afloat.GroupID) (map[afloat.HostID]afloat.GroupStatus, error)
}

// Mount serves the console at the root of an agent's admin port, to operators and viewers. It collects its data with
// the host's own certificate, which may read other hosts' reports, so no host ever needs the operator's key.
func Mount(agent *fleet.Agent) {
	h := Handler(agent.Client())
	agent.Mount("GET /{$}", fleet.ViewersToo, h)
	agent.Mount("GET /console/", fleet.ViewersToo, h)
}

// Handler serves the console at / and /console/. It does no access control.
func Handler(source Source) http.Handler { return newConsole(source, time.Now) }

//go:embed static
var static embed.FS

type console struct {
	mux    *http.ServeMux
	source Source
	watch  watch
	// The overview has a cache of its own, so that other pages can never crowd it out.
	overviews, pages *cache
}

func newConsole(source Source, now func() time.Time) *console {
	c := &console{mux: http.NewServeMux(), source: source, watch: watch{now: now}, overviews: newCache(now), pages: newCache(now)}
	c.mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, static, "static/index.html")
	})
	c.mux.HandleFunc("GET /console/{file}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, static, "static/"+r.PathValue("file"))
	})
	c.mux.HandleFunc("GET /console/data/fleet", func(w http.ResponseWriter, r *http.Request) {
		c.overviews.serve(w, r, "fleet", c.overview)
	})
	c.page("host", c.host)
	c.page("group", c.group)
	return c
}

func (c *console) page(noun string, describe func(context.Context, uint64) (any, error)) {
	c.mux.HandleFunc("GET /console/data/"+noun+"/{id}", func(w http.ResponseWriter, r *http.Request) {
		id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
		if err != nil {
			failure(http.StatusNotFound, errors.New("a "+noun+" is named by its number")).write(w, r)
			return
		}
		c.pages.serve(w, r, fmt.Sprint(noun, id), func(ctx context.Context) (any, time.Duration, error) {
			value, err := describe(ctx, id)
			return value, minRest, err
		})
	})
}

func (c *console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// The page is served from the admin port, where a script could send orders. So allow only the console's own
	// scripts.
	w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	c.mux.ServeHTTP(w, r)
}
