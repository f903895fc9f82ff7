package metrics_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// expectAlert has promtool run the shipped rules over an hour of some series, and asks for one that fires at the end.
func expectAlert(t *testing.T, selector string, series map[string]string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs promtool on PATH")
	}
	rules, err := filepath.Abs(alertsFile)
	check(t, err)
	var unit strings.Builder
	fmt.Fprintf(&unit, "rule_files: [%q]\ntests:\n- interval: 1m\n  input_series:\n", rules)
	for name, values := range series {
		fmt.Fprintf(&unit, "  - {series: %q, values: %q}\n", name, values)
	}
	fmt.Fprintf(&unit, "  promql_expr_test:\n  - {expr: %q, eval_time: 60m, exp_samples: [{labels: '{}', value: 1}]}\n",
		fmt.Sprintf(`count(ALERTS{alertstate="firing",%s}) > bool 0`, selector))
	file := filepath.Join(t.TempDir(), "unit.yml")
	check(t, os.WriteFile(file, []byte(unit.String()), 0o600))
	if out, err := exec.Command("promtool", "test", "rules", file).CombinedOutput(); err != nil {
		t.Errorf("after an hour, no alert with %s fires: %s", selector, out)
	}
}

// Only a running replica reports that it has no leader. So the worst outages need an alert of their own.
func TestSomebodyIsPagedWhenAllHostsOfAGroupAreDown(t *testing.T) {
	for name, down := range map[string]int{"the whole fleet": 10, "one cell of two": 5} {
		t.Run(name, func(t *testing.T) {
			series := map[string]string{}
			for host := 1; host <= 10; host++ {
				labels := fmt.Sprintf(`{job="afloat",instance="host%d"}`, host)
				series["up"+labels], series["afloat_replicas_leaderless"+labels] = "1x60", "0x60"
				if host > 10-down {
					series["up"+labels], series["afloat_replicas_leaderless"+labels] = "1 0x59", "0 stale"
				}
			}
			expectAlert(t, `severity="page"`, series)
		})
	}
}

// A repair that gets nowhere holds the claim and beats, as long as `repair --watch` runs. That must not mute the alerts about what it is to mend.
func TestARepairThatGetsNowhereDoesNotMuteTheAlertsAboutItsGroups(t *testing.T) {
	const labels = `{job="afloat",instance="host1"}`
	expectAlert(t, `alertname!=""`, map[string]string{
		"up" + labels: "1x60",
		"afloat_groups_under_replicated" + labels: "32x60",
		"afloat_groups_degraded" + labels:         "32x60",
		"afloat_rollout_active" + labels:          "1x60",
		"afloat_rollout_beats_total" + labels:     "0+180x60",
	})
}

func TestSomebodyIsPagedWhileRequestsKeepFailing(t *testing.T) {
	expectAlert(t, `alertname="AfloatRequestsFail"`, map[string]string{
		`afloat_writes_total{job="afloat",instance="host1",kind="kv"}`:            "0+6000x60",
		`afloat_reads_total{job="afloat",instance="host1",kind="kv"}`:             "0x60",
		`afloat_request_errors_total{job="afloat",instance="host1",cause="busy"}`: "0+120x60",
	})
}

func TestGroupsThatStayNarrowRaiseAnAlert(t *testing.T) {
	expectAlert(t, `alertname="AfloatGroupsNarrow"`, map[string]string{`afloat_groups_narrow{job="afloat",instance="host1"}`: "3x60"})
}

func TestTheAlertsOfTheArchiveAndTheKitFire(t *testing.T) {
	const host, consumer, migration = `{job="afloat",instance="host1"}`, `{job="afloat",instance="host1",feed="f",consumer="c"}`, `{job="afloat",instance="host1",name="m"}`
	for alert, series := range map[string]map[string]string{
		"AfloatArchiveLags":          {"afloat_archive_lag_seconds" + host: "0+60x60", `afloat_archive_lag_seconds{job="afloat",instance="host2"}`: strings.Repeat(" NaN", 61)},
		"AfloatArchiveWaitsForGroup": {"afloat_archive_lag_seconds" + host: "0+60x60", "afloat_archive_waits_for_group" + host: "7x60"},
		"AfloatMessagesWait":         {"afloat_service_outbox_age_seconds" + host: "0+60x60"},
		"AfloatTimersLate":           {"afloat_service_timers_late_seconds" + host: "0+60x60"},
		"AfloatConsumerLags":         {"afloat_service_consumer_lag_seconds" + consumer: "0+60x60"},
		"AfloatConsumerFellBehind":   {"afloat_service_consumer_lost_events" + consumer: "0x29 5x30"},
		"AfloatMigrationStalled":     {"afloat_service_migrated_ratio" + migration: "0.5x60", "afloat_service_migrated_keys" + migration: "0+100x20 2000x39"},
	} {
		t.Run(alert, func(t *testing.T) { expectAlert(t, fmt.Sprintf("alertname=%q", alert), series) })
	}
}
