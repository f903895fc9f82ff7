package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/lab/torture"
)

// These tests are not parallel: one torture keeps two cores busy.

func TestEveryPromiseHoldsUnderTorture(t *testing.T) {
	length, impairment := "20s", ""
	if os.Getenv("AFLOAT_LONG") != "" {
		length, impairment = "5m", torture.AllImpairments
	}
	s := shell{t, t.Context()}
	// It works in a folder of its own, so that the evidence of a failure outlives the test.
	out := s.succeeds(labProgram, "torture", "--for", length, "--seed", 1, "--impairment="+impairment, "--json")
	var report torture.Report
	s.check(json.Unmarshal([]byte(out), &report))
	for _, situation := range []string{
		"operator: rollout back", "killed: in the switch", "killed: in the pin", "fault: blackout", "disk: unsynced writes lost",
		"hosts: replicas made unproven", "clients: MSET refused for its level", "clients: MSET applied", "impairment: slow-disk",
	} {
		if report.Reached[situation] == 0 {
			t.Errorf("the run never reached %q:\n%s", situation, out)
		}
	}
}

func TestVolumesThatMissARebootUnderTortureLoseNoWrite(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("set AFLOAT_LONG=1")
	}
	for fault, mustWait := range map[string]bool{"missing-volumes": true, "few-missing-volumes": false} {
		t.Run(fault, func(t *testing.T) {
			report, err := torture.Run(t.Context(), torture.Options{Seed: 1, For: time.Minute, Fault: fault, Releases: faultyReleases})
			if err == nil {
				err = report.Err()
			}
			if err != nil || (mustWait && report.Reached["hosts: replicas that waited for acceptance"] == 0) {
				t.Fatalf("%v, in %+v", err, report)
			}
		})
	}
}

func TestTortureCatchesHostsThatTrustAnOldDisk(t *testing.T) {
	expectBroken(t, torture.CatchesUp, torture.Options{Seed: 5, Fault: "restored-disk", HostArgs: []string{"--trust-disk"}})
}

func TestTortureCatchesHostsThatAreSlowToElect(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("set AFLOAT_LONG=1")
	}
	expectBroken(t, torture.Available, torture.Options{Seed: 1, Fault: "pause", HostArgs: []string{"--election-timeout=10s"}})
}

func expectBroken(t *testing.T, promise torture.Promise, o torture.Options) {
	o.Releases, o.Dir, o.For = faultyReleases, t.TempDir(), patience
	report, err := torture.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(report.Failures, func(f torture.Failure) bool { return f.Promise == promise }) {
		t.Fatalf("%s was not found broken; the failures are %v", promise, report.Failures)
	}
	for _, name := range []string{"history.html", "story.txt", "host-1.log"} {
		if _, err := os.Stat(filepath.Join(report.Evidence, name)); err != nil {
			t.Error(err)
		}
	}
}

// interrupter is a log that ends a run at its first line.
type interrupter context.CancelFunc

func (stop interrupter) Write(line []byte) (int, error) {
	stop()
	return len(line), nil
}

func TestAnInterruptedTortureLeavesNothingBehind(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	dir := t.TempDir()
	if report, err := torture.Run(ctx, torture.Options{Releases: faultyReleases, Dir: dir, Log: interrupter(stop)}); report != nil || err == nil {
		t.Errorf("it ended with %+v, %v", report, err)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
