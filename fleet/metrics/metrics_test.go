package metrics_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/metrics"
	"github.com/afloat-raft/afloat/internal/buildinfo"
	"github.com/afloat-raft/afloat/kv"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func someService() *fleet.ServiceReport {
	return &fleet.ServiceReport{
		Handlers:   []fleet.HandlerRuns{{Sort: "command", Name: "pay", Runs: 5, Refusals: 2}},
		Consumers:  []fleet.ConsumerLag{{Feed: "payments", Consumer: "auditor", Events: 3}},
		Migrations: []fleet.Migration{{Name: "cents", Finished: [][2]int{{4096, 8191}, {0, 5000}}}},
	}
}

// startFleet starts two hosts, and returns the first.
func startFleet(t *testing.T, groups int) *fleet.Agent {
	agent, _ := startFleetWithRegistry(t, groups)
	return agent
}

func startFleetWithRegistry(t *testing.T, groups int) (*fleet.Agent, *prometheus.Registry) {
	cluster, listeners := fleet.Cluster{Groups: groups}, map[string]net.Listener{}
	listen := func() string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		listeners[l.Addr().String()] = l
		return l.Addr().String()
	}
	for id := range afloat.HostID(2) {
		cluster.Hosts = append(cluster.Hosts, fleet.Host{ID: id + 1, Zone: fmt.Sprint("z", id), Raft: listen(), Admin: listen()})
	}
	var agents []*fleet.Agent
	for _, h := range cluster.Hosts {
		dir := t.TempDir()
		agent, err := fleet.Start(afloat.Config{
			ID: h.ID, Dir: dir + "/store", RuntimeDir: afloattest.RuntimeDir(t), Listener: listeners[h.Raft],
			Release: afloat.V2(flat.Driver()), Kinds: []afloat.Kind{kv.Kind(1)}, Logger: slog.New(slog.DiscardHandler),
		}, fleet.Options{Cluster: cluster, Listener: listeners[h.Admin], Connections: func() int { return 7 }, Service: someService})
		check(t, err)
		t.Cleanup(func() { agent.Close() })
		agents = append(agents, agent)
	}
	plan, err := agents[0].Client().PlanInit(t.Context())
	if err == nil {
		_, err = agents[0].Client().Init(t.Context(), plan.Token)
	}
	check(t, err)
	return agents[0], metrics.Mount(agents[0], fleet.HostsToo)
}

func get(t *testing.T, agent *fleet.Agent, path string) (status int, body string) {
	resp, err := http.Get("http://" + agent.Self().Admin + path)
	check(t, err)
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	check(t, err)
	return resp.StatusCode, string(data)
}

// scrape returns our series, each named as it is written, with its labels.
func scrape(t *testing.T, agent *fleet.Agent) map[string]float64 {
	status, body := get(t, agent, "/metrics")
	problems, err := promlint.New(strings.NewReader(body)).Lint()
	if status != http.StatusOK || err != nil || len(problems) > 0 {
		t.Fatalf("status %d, %v, %v, of:\n%s", status, err, problems, body)
	}
	series := map[string]float64{}
	for line := range strings.Lines(body) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, "afloat_") {
			series[name], err = strconv.ParseFloat(value, 64)
			check(t, err)
		}
	}
	return series
}

func TestTheSeriesAreTheSameHoweverManyGroupsThereAre(t *testing.T) {
	few, many := scrape(t, startFleet(t, 2)), scrape(t, startFleet(t, 300))
	if a, b := slices.Sorted(maps.Keys(few)), slices.Sorted(maps.Keys(many)); !slices.Equal(a, b) {
		t.Errorf("2 groups give\n%v\nand 300 give\n%v", a, b)
	}
	if proven := many[`afloat_replicas{standing="proven"}`]; proven != 301 {
		t.Errorf("of 300 groups and the directory, %v replicas are counted", proven)
	}
}

func TestTheMetricsFollowWhatHappens(t *testing.T) {
	agent := startFleet(t, 4)
	led := agent.Host().Group(1)
	for led.Leader() != 1 { // a commit is timed by its leader
		led = agent.Host().Group(led.ID()%4 + 1)
	}
	before := scrape(t, agent)
	for range 10 {
		_, err := led.Propose(t.Context(), make([]byte, 1000))
		check(t, err)
	}
	check(t, agent.Host().Drain(t.Context()))
	after := scrape(t, agent)
	for name, least := range map[string]float64{
		"afloat_commit_seconds_count": 10, `afloat_commit_seconds_bucket{le="17.179869184"}`: 10, "afloat_sync_seconds_count": 10,
		"afloat_synced_bytes_total": 10_000, "afloat_peer_sent_bytes_total": 10_000, "afloat_draining": 1,
		`afloat_writes_total{kind="kv"}`: 10, `afloat_hot_group_requests_per_second{rank="1"}`: 0.1,
	} {
		if rise := after[name] - before[name]; rise < least {
			t.Errorf("%s rose by %v, want at least %v", name, rise, least)
		}
	}
	for name, want := range map[string]float64{
		`afloat_host_info{build="` + buildinfo.Name() + `",id="1",release="v2",zone="z0"}`: 1, `afloat_store_info{authority="flat",mirror=""}`: 1,
		`afloat_peers_connected{dialect="2"}`: 1, "afloat_replicas_leading": 0,
		`afloat_service_refusals_total{name="pay"}`: 2, `afloat_service_migrated_ratio{name="cents"}`: 0.5, `afloat_service_consumer_lag_events{consumer="auditor",feed="payments"}`: 3,
		"afloat_client_connections": 7, `afloat_hot_group_id{rank="1"}`: float64(led.ID()), `afloat_hot_group_id{rank="2"}`: 0,
	} {
		if got, ok := after[name]; !ok || got != want {
			t.Errorf("%s is %v (present: %v), want %v", name, got, ok, want)
		}
	}
}

const (
	alertsFile    = "../../deploy/alerts.yml"
	dashboardFile = "../../deploy/dashboard.json"
	guideFile     = "../../docs/operating/monitoring.md"
)

func read(t *testing.T, file string) string {
	data, err := os.ReadFile(file)
	check(t, err)
	return string(data)
}

func TestEveryMetricThatIsNamedExistsAndEveryOneIsDocumented(t *testing.T) {
	name, suffix := regexp.MustCompile(`\bafloat_\w+`), regexp.MustCompile(`_(bucket|sum|count)$`)
	exists, guide := map[string]bool{}, read(t, guideFile)
	for series := range scrape(t, startFleet(t, 2)) {
		family := suffix.ReplaceAllString(name.FindString(series), "")
		if !exists[family] && !slices.Contains(name.FindAllString(guide, -1), family) {
			t.Errorf("%s is not in %s", family, guideFile)
		}
		exists[family], exists[name.FindString(series)] = true, true
	}
	for _, file := range []string{alertsFile, dashboardFile, guideFile} {
		named := name.FindAllString(read(t, file), -1)
		if len(named) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, metric := range named {
			if !exists[metric] {
				t.Errorf("%s names %s, which no host serves", file, metric)
			}
		}
	}
}

func TestPrometheusAcceptsTheAlertsAndTheDashboardsQueries(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(read(t, dashboardFile)), &dashboard))
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs promtool on PATH")
	}
	rules, file := "groups:\n- name: dashboard\n  rules:\n", t.TempDir()+"/dashboard.yml"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: q%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	check(t, os.WriteFile(file, []byte(rules), 0o600))
	if out, err := exec.Command("promtool", "check", "rules", alertsFile, file).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestProfilesAreServedOnTheAdminPortAndNowhereElse(t *testing.T) {
	agent := startFleet(t, 1)
	const gzipped = "\x1f\x8b"
	for path, want := range map[string]string{
		"profile?seconds=1": gzipped, "mutex?seconds=1": gzipped, "heap": gzipped, "goroutine?debug=1": "goroutine profile",
		"profile?seconds=9999": "seconds must be", "": "ask for",
	} {
		if _, body := get(t, agent, "/debug/pprof/"+path); !strings.HasPrefix(body, want) {
			t.Errorf("%q begins %.40q, want %q", path, body, want)
		}
	}
	if _, pattern := http.DefaultServeMux.Handler(httptest.NewRequest(http.MethodGet, "/debug/pprof/heap", nil)); pattern != "" {
		t.Errorf("http.DefaultServeMux serves %s, to anybody", pattern)
	}
}
