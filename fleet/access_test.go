package fleet

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/memnet"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// clientAs makes a client with a new certificate.
func (f *testFleet) clientAs(authority *certs.Authority, req certs.Request) *Client {
	dir := f.t.TempDir()
	f.must(authority.Issue(dir, req))
	credential, err := certs.Load(dir)
	f.must(err)
	c := newClient(f.file, credential, ClientOptions{Timeout: 10 * time.Second})
	c.http.Transport.(*http.Transport).TLSClientConfig.VerifyConnection = nil // it is the host that is being tested
	f.t.Cleanup(c.Close)
	return c
}

func TestOnlyAnOperatorsCertificateChangesAnything(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 2, 3)
		authority := f.secure()
		f.up("v1")
		f.agent(2).Mount("GET /extra", OperatorsOnly, http.NotFoundHandler())
		host := f.clientAs(authority, certs.Request{Role: certs.Host, Host: 4})
		client := f.clientAs(authority, certs.Request{Role: certs.Client})
		nobody := f.newClient(ClientOptions{})
		nobody.http.Transport.(*http.Transport).TLSClientConfig = &tls.Config{InsecureSkipVerify: true} //nolint:gosec // a stranger

		for _, c := range []*Client{host, client, nobody} {
			for _, what := range []string{"init", "init/join", "accept", "drain", "vouch", "restart", "upgrade", "storage/migrate", "storage/drop", "group/change", "group/recover"} {
				f.mustFail(c.order(f.ctx, 2, what, order{}), ErrDenied)
			}
			for _, path := range []string{"/v1/backup", "/v1/status", "/extra"} {
				f.mustFail(c.get(f.ctx, 2, path, nil), ErrDenied)
			}
			for _, cmd := range []command{{Op: opTake}, {Op: opPause}, {Op: opFound}, {Op: opRecover}, {Op: opEnrol, Host: f.describe(9, "a")}} {
				f.mustFail(c.call(f.ctx, f.file.Hosts[1], callTimeout, "/v1/directory", cmd, nil), ErrDenied)
			}
			f.must(c.get(f.ctx, 2, "/healthz", nil))
		}
		f.mustFail(client.get(f.ctx, 2, "/v1/directory", nil), ErrDenied)
		f.mustFail(nobody.get(f.ctx, 2, "/v1/report", nil), ErrDenied)
		f.must(host.get(f.ctx, 2, "/v1/directory", nil))
		elsewhere := command{Op: opFounded, Groups: []afloat.GroupID{1, 2, 3}}
		f.mustFail(host.call(f.ctx, f.file.Hosts[1], callTimeout, "/v1/directory", elsewhere, nil), nil, "not known here to hold")

		other, err := certs.OpenAuthority(filepath.Join(f.root, "other"), f.file.Name)
		f.must(err)
		f.mustFail(f.clientAs(other, certs.Request{Role: certs.Operator}).Drain(f.ctx, 2), nil)
		f.must(f.clientAs(authority, certs.Request{Role: certs.Operator}).Undrain(f.ctx, 2))

		f.must(f.RemoveHost(f.ctx, 4, nil))
		f.mustFail(retry(f.ctx, forever, func() error {
			if err := host.get(f.ctx, 2, "/v1/report", nil); err != nil {
				return err
			}
			return io.ErrNoProgress
		}), ErrRetired)
	})
}

func TestAWebPageCannotUseALoopbackAdminPort(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 1, 1, 1, "v1")
		const json = "application/json"
		for name, c := range map[string]struct {
			method, path, host, body string
			header                   map[string]string
			want                     int
		}{
			"an operator":      {"POST", "/v1/undrain", "", "{}", map[string]string{"Content-Type": json}, 200},
			"localhost":        {"GET", "/v1/report", "localhost:1", "", nil, 200},
			"a form":           {"POST", "/v1/drain", "", "{}", map[string]string{"Content-Type": "text/plain"}, 409},
			"a link":           {"GET", "/v1/drain", "", "", nil, 405},
			"another site":     {"POST", "/v1/drain", "", "{}", map[string]string{"Content-Type": json, "Sec-Fetch-Site": "cross-site"}, 403},
			"another origin":   {"POST", "/v1/drain", "", "{}", map[string]string{"Content-Type": json, "Origin": "http://evil.example"}, 403},
			"a rebound name":   {"GET", "/v1/backup", "evil.example:7201", "", nil, 403},
			"a command line":   {"POST", "/v1/restart", "", `{"release": "/bin/sh"}`, map[string]string{"Content-Type": json}, 409},
			"an unknown field": {"POST", "/v1/drain", "", `{"force": true}`, map[string]string{"Content-Type": json}, 409},
			"a huge body":      {"POST", "/v1/drain", "", strings.Repeat(" ", maxOrderBytes) + "{}", map[string]string{"Content-Type": json}, 409},
			"another cluster":  {"POST", "/v1/drain", "", "{}", map[string]string{"Content-Type": json, clusterHeader: "other"}, 503},
			"another host":     {"POST", "/v1/drain", "", "{}", map[string]string{"Content-Type": json, hostHeader: "2"}, 503},
		} {
			req, err := http.NewRequestWithContext(f.ctx, c.method, "http://"+f.file.Hosts[0].Admin+c.path, strings.NewReader(c.body))
			f.must(err)
			req.Host = c.host
			for key, value := range c.header {
				req.Header.Set(key, value)
			}
			resp, err := f.http.Do(req)
			f.must(err)
			f.must(resp.Body.Close())
			if resp.StatusCode != c.want {
				t.Errorf("%s: got status %d, want %d", name, resp.StatusCode, c.want)
			}
		}
		f.expectAll("v1", "flat", "")
	})
}

func TestListeningBeyondLoopbackNeedsCertsOrInsecure(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 1, 1, 1)
		exposed := func() net.Listener { // in memory, so that no other machine can really reach it
			l, err := memnet.Listen("0.0.0.0:0")
			f.must(err)
			return l
		}
		_, err := Start(f.config(1, "v1"), Options{Cluster: f.file, Listener: exposed()})
		f.mustFail(err, nil, "reachable from other machines")
		f.file.Insecure = true
		a, err := Start(f.config(1, "v1"), Options{Cluster: f.file, Listener: exposed()})
		f.must(err)
		f.must(a.Close())
	})
}

func TestAHostCannotPutACommandInTheOperatorsShell(t *testing.T) {
	command, err := parseRestartCommand("echo {{.Zone}}")
	if err != nil {
		t.Fatal(err)
	}
	c := newClient(Cluster{}, nil, ClientOptions{})
	for zone, safe := range map[string]bool{"eu-west-1a": true, "a; reboot": false, "$(reboot)": false, "-oProxyCommand=x": false, "a\nb": false} {
		c.known.Store(&Directory{Hosts: []Host{{ID: 1, Zone: zone, Admin: "[::1]:7201"}}})
		j := hostJob{id: afloat.HostID(1), roller: &roller{driver: &driver{Client: c}, command: command, Rollout: Rollout{}.withDefaults()}}
		if err := j.runCommand(t.Context(), Goal{Release: "v2"}); (err == nil) != safe {
			t.Errorf("zone %q: %v", zone, err)
		}
	}
}
