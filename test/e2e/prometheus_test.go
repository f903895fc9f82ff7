package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/kv"
)

// prometheusServer is a real one, on loopback.
type prometheusServer struct {
	shell
	address string
}

// scraping is how Prometheus gets into the hosts.
type scraping string

const (
	inTheClear  scraping = "in the clear"
	asAViewer   scraping = "as a viewer"
	withoutAKey scraping = "with TLS and no key"
)

// startPrometheus uses the configuration of docs/operating/monitoring.md, with two other hosts to ask, and shorter intervals. It saves that in the folder of certificates.
func (s shell) startPrometheus(how scraping, folder, first, second string) prometheusServer {
	guide, err := os.ReadFile("../../docs/operating/monitoring.md")
	s.check(err)
	config := regexp.MustCompile("(?s)```yaml\n(scrape_configs:.*?)```").FindStringSubmatch(string(guide))[1]
	config = strings.NewReplacer("10.0.0.1:7201", first, "10.0.0.2:7201", second, "30s", "1s").Replace(config)
	if how != asAViewer {
		config = regexp.MustCompile(`, cert_file.*}`).ReplaceAllString(config, "}")
	}
	if how == inTheClear {
		config = regexp.MustCompile(`.*tls_config.*\n`).ReplaceAllString(strings.ReplaceAll(config, "https", "http"), "")
	}
	file, p := folder+"/prometheus.yml", prometheusServer{s, s.spareHost().Admin}
	s.check(os.WriteFile(file, []byte("global: {scrape_interval: 1s}\n"+config), 0o600))
	s.spawnCommand(s.command("prometheus", "--config.file", file, "--storage.tsdb.path", s.TempDir(), "--web.listen-address", p.address))
	return p
}

// await waits until a query has a result.
func (p prometheusServer) await(query string) {
	p.Helper()
	p.eventually("Prometheus finds "+query, func() bool { return strings.Contains(p.ask(query), `"result":[{`) })
}

func (p prometheusServer) ask(query string) string {
	_, body := fetch(http.DefaultClient, "http://"+p.address+"/api/v1/query?query="+url.QueryEscape(query), "")
	return body
}

// dashboardQuery returns the first of a panel, for every host.
func (s shell) dashboardQuery(title string) (query string) {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	text, err := os.ReadFile("../../deploy/dashboard.json")
	s.check(err)
	s.check(json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		if panel.Title == title {
			query = panel.Targets[0].Expr
		}
	}
	return strings.NewReplacer("$job", "afloat", "$instance", ".*", "$__rate_interval", "1m").Replace(query)
}

func TestPrometheusDiscoversTheHostsAndThoseThatJoin(t *testing.T) {
	t.Parallel()
	for _, how := range []scraping{inTheClear, asAViewer, withoutAKey} {
		t.Run(string(how), func(t *testing.T) { newShell(t).discoverHosts(how) })
	}
}

func (s shell) discoverHosts(how scraping) {
	dir, cluster := s.handMade(3)
	file, folder, joiner := dir+"/cluster.json", s.TempDir(), s.spareHost()
	var guard []any
	options := kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client}}
	if how != inTheClear {
		guard = []any{"--certs", folder}
		for _, party := range [][]any{nil, {"--viewer", "prometheus"}, {"--host", 4, "--address", strings.Split(joiner.Admin, ":")[0]}} {
			s.succeeds(newProgram, append([]any{"certs", "--cluster", file, "--dir", folder}, party...)...)
		}
		credential, err := certs.Load(folder + "/client")
		s.check(err)
		options.TLS = credential.ClientConfig()
	}
	start := func(flags ...any) process {
		flags = append(flags, fmt.Sprint("--open-metrics=", how == withoutAKey), "--runtime-dir", afloattest.RuntimeDir(s.T))
		return s.spawn(append(flags, guard...)...)
	}
	first := start("--cluster", file, "--id", 1)
	start("--cluster", file, "--id", 2)
	start("--cluster", file, "--id", 3)
	p := s.startPrometheus(how, folder, cluster.Hosts[0].Admin, cluster.Hosts[1].Admin)
	s.found(append([]any{"--cluster", file}, guard...)...)
	p.await(`count(up) == 3 and count(afloat_host_info) == 3`)

	client, err := kv.Dial(s.ctx, options)
	s.check(err)
	defer client.Close()
	layout := kv.Topology{Groups: make([]kv.Group, cluster.Groups)}
	s.eventually("the dashboard names the hot group", func() bool {
		s.check(client.Set(s.ctx, "hot", nil))
		return strings.Contains(p.ask(s.dashboardQuery("Hottest groups")), fmt.Sprintf(`{"group":"%d"}`, layout.IndexOf(kv.Slot("hot"))+1))
	})
	p.await(`sum(afloat_writes_total{kind="kv"}) > 0 and ` + s.dashboardQuery("Connections") + ` > 0`)

	first.kill()
	start("--id", 4, "--zone", "d", "--data", joiner.Data, "--join", cluster.Hosts[1].Admin, "--raft", joiner.Raft, "--client", joiner.Client, "--admin", joiner.Admin)
	p.await(`count(up) == 4 and sum(up) == 3 and count(afloat_host_info{id="4"})`)
}
