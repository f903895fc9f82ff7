package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// manyHosts is the size of fleet beyond which status lists only the hosts that stand out.
const manyHosts = 30

// handoverTime is more than enough time for a normal leadership transfer.
const handoverTime = 250 * time.Millisecond

func statusCommand() *cobra.Command {
	return showStatus(&cobra.Command{
		Use:   "status",
		Short: "Say whether the fleet is healthy, how far along it is, and what comes next",
		Long: `Asks every host at once, and needs no leader. It exits with status 1 if the fleet is
not healthy. With --json it does so only if no host answers: read "healthy".`,
		Example: `  afloat status --cluster cluster.json
  afloat status --cluster cluster.json --json | jq .reversible`,
	}, true)
}

// showStatus makes cmd print the fleet's status. If judges is set, the command fails for an unhealthy fleet, unless it
// prints JSON.
func showStatus(cmd *cobra.Command, judges bool) *cobra.Command {
	asJSON := jsonFlag(cmd)
	all := cmd.Flags().Bool("all", false, "list every host, even of a large fleet")
	return operate(cmd, func(ctx context.Context, op operator) error {
		st, err := op.settledStatus(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(op.out, st)
		}
		if err := printSummary(op.out, st); err != nil {
			return err
		}
		if err := printHosts(op.out, st.Hosts, *all || len(st.Hosts) <= manyHosts); err != nil || st.Healthy || !judges {
			return err
		}
		return errors.New("the fleet is not healthy: " + st.Problems[0])
	})
}

// settledStatus asks a second time before it calls a fleet unhealthy whose hosts are all up. Hosts answer at slightly
// different moments, so during a leadership transfer a group can seem to have no leader, or a leader that has not heard
// from its followers.
func (op operator) settledStatus(ctx context.Context) (fleet.Status, error) {
	st, err := op.Status(ctx)
	if err != nil || st.Healthy || slices.ContainsFunc(st.Hosts, func(h fleet.HostStatus) bool { return !h.Up }) {
		return st, err
	}
	select {
	case <-time.After(handoverTime):
		return op.Status(ctx)
	case <-ctx.Done():
		return st, nil
	}
}

func printSummary(out io.Writer, st fleet.Status) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	if st.Healthy {
		fmt.Fprintf(w, "Healthy\tyes: all %d hosts are up, and all %d groups have a leader\n", len(st.Hosts), st.Groups.Total)
	} else {
		fmt.Fprintf(w, "Healthy\tNO: %s\n", strings.Join(st.Problems, "\n\t    "))
	}
	if len(st.Unknown) > 0 {
		fmt.Fprintf(w, "Unknown\t%s\n", strings.Join(st.Unknown, "\n\t"))
	}
	if len(st.Notices) > 0 {
		fmt.Fprintf(w, "Notice\t%s\n", strings.Join(st.Notices, "\n\t"))
	}
	printTraffic(w, st)
	printService(w, st)
	printUnmarkedWriters(w, st.UnsafeClients)
	var tallies []string
	for _, t := range st.Progress {
		tallies = append(tallies, fmt.Sprintf("%d of %d hosts run %s", t.Hosts, len(st.Hosts), t.Goal))
	}
	fmt.Fprintf(w, "Progress\t%s; groups are at %s\n", strings.Join(tallies, ", "), levelText(st.Groups))
	printFormats(w, st.Hosts)
	fmt.Fprintf(w, "Zones\t%s\n", spreadText(st.Spread))
	fmt.Fprintf(w, "Way back\t%s\n", strings.Join(append([]string{string(st.WayBack.State)}, st.WayBack.Needs...), "\n\t    "))
	fmt.Fprintf(w, "Next\t%s\n\n", st.Next)
	return w.Flush()
}

func spreadText(s fleet.Spread) string {
	switch {
	case s.SurvivesZoneLoss:
		return fmt.Sprintf("%d; every group survives the loss of any one", s.Zones)
	case s.Zones == 1:
		return "1, so no group survives its loss"
	}
	return fmt.Sprintf("%d; %d groups, counting the directory, would stop at the loss of some one zone", s.Zones, len(s.Exposed))
}

func levelText(g fleet.GroupSummary) string {
	lowest, highest := afloat.Level{Protocol: g.MinProtocolLevel, App: g.MinAppLevel}, afloat.Level{Protocol: g.MaxProtocolLevel, App: g.MaxAppLevel}
	if lowest == highest {
		return fmt.Sprint("level ", lowest)
	}
	return fmt.Sprintf("levels %s to %s", lowest, highest)
}

func printHosts(out io.Writer, hosts []fleet.HostStatus, all bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "HOST\tZONE\tRELEASE\tBUILD\tAUTHORITY\tMIRROR\tREPLICAS\tLEADS\tSTORED\tWRITES/S\tREADS/S\tERRORS/S\tCONNS\tNOTE")
	quiet := 0
	for _, h := range hosts {
		switch note := hostNote(h); {
		case !h.Up:
			fmt.Fprintf(w, "%d\t%s\t-\t-\t-\t-\t-\t-\t-\t-\t-\t-\t-\t%s\n", h.ID, h.Zone, note)
		case all || note != "":
			if h.Program != h.Release {
				h.Release += " as " + h.Program
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\n", h.ID, h.Zone, h.Release, h.Build, h.Authority, cmp.Or(h.Mirror, "-"),
				h.Replicas.Total, h.Replicas.Leading, bytesText(h.Storage.DiskBytes), trafficCells(h.Traffic), note)
		default:
			quiet++
		}
	}
	if quiet > 0 {
		fmt.Fprintf(w, "(%d hosts have nothing to note; --all lists them)\n", quiet)
	}
	return w.Flush()
}

// hostNote says what is out of the ordinary on a host, or returns "".
func hostNote(h fleet.HostStatus) string {
	var notes []string
	note := func(when bool, text string) {
		if when {
			notes = append(notes, text)
		}
	}
	note(h.Phase != "", "rollout: "+string(h.Phase))
	if !h.Up {
		return strings.Join(append(notes, "DOWN: "+h.Error), "; ")
	}
	note(h.Storage.Stage != afloat.StorageIdle && h.Storage.Stage != afloat.StorageFollowing, "mirror "+progressLine(h.Storage))
	note(h.Storage.Mirror != "" && h.Storage.Stage != afloat.StorageIdle && h.Storage.Target == "" && !h.Storage.MirrorAttached, "mirror detached")
	note(h.Failed != "", "CRASHED on "+h.Failed)
	note(h.Storage.DiskFull, "DISK FULL")
	note(!h.Storage.DiskFull && h.Storage.SpacePressure > 0.5, "disk short of room")
	note(h.Storage.Evicted != "", "mirror on "+h.Storage.Evicted+" was deleted to make room")
	for _, k := range h.Storage.Kept {
		notes = append(notes, fmt.Sprintf("keeps its former authority on %s, because %s", k.Backend, k.Why))
	}
	note(h.TrustDisk, "--trust-disk: an old disk can lose writes")
	note(!h.Accepted, "store not accepted")
	note(h.Replicas.Draining, "drained")
	note(h.Replicas.Stale > 0, fmt.Sprint(h.Replicas.Stale, " stale"))
	note(h.Replicas.Waiting > 0, fmt.Sprint(h.Replicas.Waiting, " waiting for acceptance"))
	note(h.Replicas.Unproven > 0, fmt.Sprint(h.Replicas.Unproven, " unproven"))
	note(h.Replicas.Stopped > 0, fmt.Sprint(h.Replicas.Stopped, " stopped"))
	note(h.Replicas.Diverged > 0, fmt.Sprint(h.Replicas.Diverged, " DIVERGED"))
	note(h.Replicas.OnProbation > 0, "on probation")
	note(h.Replicas.OtherHistory > 0, fmt.Sprint(h.Replicas.OtherHistory, " met another history"))
	note(len(h.Strangers) > 0, "has refused strangers")
	return strings.Join(notes, "; ")
}
