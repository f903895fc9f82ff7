package fleet

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A route that is not listed here must be for operators alone.
var widerRoutes = map[string]string{
	"GET /healthz": "host viewer client", "GET /readyz": "host viewer client",
	"GET /v1/report": "host viewer", "GET /v1/storage": "host viewer", "GET /v1/groups": "host viewer", "GET /v1/groups/{group}": "host viewer",
	"GET /v1/directory": "host viewer", "GET /v1/directory/head": "host viewer", "GET /v1/leaders": "host viewer", "GET /v1/links": "host viewer",
	"GET /v1/status": "viewer", "GET /v1/safe-to-stop": "viewer",
	"POST /v1/directory": "host", "POST /v1/recoveries": "host", "POST /v1/announcements": "host", "POST /v1/introduction": "host",
	"POST /v1/enlistment": "host", "POST /v1/storage/probe": "host",
	"POST /v1/group/checksum": "host", "POST /v1/group/compare": "host", "POST /v1/probation/caught": "host", "POST /v1/group/change": "host", "POST /v1/group/transfer": "host",
}

func TestEveryRouteAdmitsOnlyTheRolesThatAreListedForIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 1, 1, 1)
		authority := f.secure()
		f.up("v1")
		for _, role := range []certs.Role{certs.Host, certs.Viewer, certs.Client} {
			c := f.clientAs(authority, certs.Request{Role: role, Host: 1})
			for route := range f.agent(1).routes.Range {
				pattern := route.(string)
				method, path, _ := strings.Cut(strings.ReplaceAll(pattern, "{group}", "1"), " ")
				err := f.try(c, method, path)
				if want := strings.Contains(widerRoutes[pattern], string(role)); errors.Is(err, ErrDenied) == want {
					t.Errorf("%s gave a %s: %v", pattern, role, err)
				}
			}
		}
		viewer := f.clientAs(authority, certs.Request{Role: certs.Viewer})
		f.mustFail(viewer.get(f.ctx, 1, "/v1/groups/1?confirmed", nil), ErrDenied)
		defer func() {
			if recover() == nil {
				t.Error("viewers were given a route that takes any method")
			}
		}()
		f.agent(1).Mount("/extra", ViewersToo, http.NotFoundHandler())
	})
}

// try sends host 1 a request that changes nothing, even if it is admitted.
func (f *testFleet) try(c *Client, method, path string) error {
	if method == http.MethodGet {
		return c.call(f.ctx, f.file.Hosts[0], callTimeout, path, nil, nil)
	}
	return c.call(f.ctx, f.file.Hosts[0], callTimeout, path, "a secret", nil)
}

type loggedRequest struct{ Msg, Caller, Request, Outcome, Order, Err string }

// auditLog must be called before the hosts start. Each call of its result returns the lines that have been added.
func (f *testFleet) auditLog() func() []string {
	file, err := os.Create(filepath.Join(f.t.TempDir(), "log"))
	f.must(err)
	f.t.Cleanup(func() { _ = file.Close() })
	f.logger = slog.New(slog.NewJSONHandler(file, nil))
	seen := 0
	return func() (lines []string) {
		text, err := os.ReadFile(file.Name())
		f.must(err)
		for line := range strings.Lines(string(text)) {
			if r := new(loggedRequest); json.Unmarshal([]byte(line), r) == nil && r.Msg == "audit" {
				lines = append(lines, strings.Join([]string{r.Caller, r.Request, r.Outcome, r.Order, r.Err}, "|"))
			}
		}
		lines, seen = lines[seen:], len(lines)
		return lines
	}
}

func TestEachOrderIsLoggedWithItsCallerAndNoRepeatOrPollIs(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		authority, added := f.secure(), f.auditLog()
		f.up("v1").awaitHealth()
		f.agent(1).Mount("POST /extra/", OperatorsOnly, http.NotFoundHandler())
		ana := f.clientAs(authority, certs.Request{Role: certs.Operator, Name: "ana"})
		viewer := f.clientAs(authority, certs.Request{Role: certs.Viewer, Name: "wall"})
		stranger := f.newClient(ClientOptions{})
		stranger.http.Transport.(*http.Transport).TLSClientConfig = &tls.Config{InsecureSkipVerify: true} //nolint:gosec // a stranger
		added()

		for _, what := range []string{"undrain", "snapshot", "undrain"} {
			f.must(ana.order(f.ctx, 1, what, order{}))
		}
		f.mustFail(ana.order(f.ctx, 1, "restart", order{Release: strings.Repeat("v\n", 9000)}), ErrRefused)
		f.mustFail(f.try(ana, http.MethodPost, "/extra/?token=secret"), nil)
		for i := range 20 {
			f.mustFail(f.try(viewer, http.MethodGet, "/v1/backup"), ErrDenied)
			f.mustFail(f.try(stranger, http.MethodPost, fmt.Sprint("/extra/", i)), ErrDenied)
			f.must(f.try(ana, http.MethodGet, "/v1/status"))
		}
		got, want := added(), []string{
			"operator ana|POST /v1/undrain|done|", "operator ana|POST /v1/snapshot|done|", "operator ana|POST /v1/undrain|done|",
			`operator ana|POST /v1/restart|failed|{"release":"v\nv`, "operator ana|POST /extra/|failed||Not Found",
			"viewer wall|GET /v1/backup|denied|", "unknown|POST /extra/0|denied|",
		}
		if all := strings.Join(got, "\n"); !slices.EqualFunc(got, want, strings.HasPrefix) || len(all) > 4*maxAuditedBytes || strings.Contains(all, "secret") {
			t.Errorf("the log has:\n%s", all)
		}
	})
}

func TestAHealersOrdersAreLoggedButNotItsHeartbeats(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 2, 3)
		f.secure()
		added := f.auditLog()
		f.healing().up("v1").stop(1)
		f.awaitHolding(1, false)
		time.Sleep(time.Second) // The hosts go on polling.
		log := strings.Join(added(), "\n")
		for words, want := range map[string]bool{"POST /v1/group/change|done": true, `"op":"take"`: true, `"op":"place"`: true, "GET ": false} {
			if slices.ContainsFunc(strings.Split(log, "\n"), func(line string) bool { return strings.HasPrefix(line, "host ") && strings.Contains(line, words) }) != want {
				t.Errorf("it should be %v that a host's %s is logged:\n%s", want, words, log)
			}
		}
		for line := range strings.Lines(log) {
			if strings.Contains(line, `"op":"beat"`) && strings.Contains(line, `"held":true`) {
				t.Errorf("a heartbeat was logged: %s", line)
			}
		}
	})
}
