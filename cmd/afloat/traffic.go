package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/status"
)

func listGroupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the groups, the busiest first",
		Long: `Rates are means over the last five to ten seconds. Commands that share a log entry
count as one write. A rate is "?" if the group has no leader, or the leader's build
measures none. The first of a group's hosts is its preferred leader.`,
		Example: `  afloat group list --cluster cluster.json --top 10
  afloat group list --cluster cluster.json --json | jq '.[0].rates'`,
	}
	asJSON := jsonFlag(cmd)
	top := cmd.Flags().Uint("top", 0, "list only so many `groups` (default: all)")
	return operate(cmd, func(ctx context.Context, op operator) error {
		groups, err := op.GroupLoads(ctx)
		if err != nil {
			return err
		}
		if *top != 0 && *top < uint(len(groups)) {
			groups = groups[:*top]
		}
		if *asJSON {
			return printJSON(op.out, groups)
		}
		w := tabwriter.NewWriter(op.out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, "GROUP\tKIND\tLEADER\tHOSTS\tWRITES/S\tREADS/S\tSTORED")
		for _, g := range groups {
			leader, stored := "none", "?"
			if g.Leader != 0 {
				leader, stored = fmt.Sprint(g.Leader), bytesText(g.StoredBytes)
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", g.Group, g.Kind, leader, (*hostList)(&g.Hosts), rateCells(g.Rates), stored)
		}
		return w.Flush()
	})
}

// printTraffic adds the fleet's request rates and hottest groups to the summary of status.
func printTraffic(w io.Writer, st fleet.Status) {
	t := st.Traffic
	if len(t.Unknown) == len(st.Hosts) {
		fmt.Fprintln(w, "Traffic\tunknown: no host that is up runs a build that measures it")
		return
	}
	fmt.Fprintf(w, "Traffic\t%s writes, %s reads and %s errors a second", rateText(t.WritesPerSecond), rateText(t.ReadsPerSecond), rateText(t.ErrorsPerSecond))
	if t.Connections != nil {
		fmt.Fprintf(w, "; connections: %d", *t.Connections)
	}
	if len(t.Unknown) > 0 {
		fmt.Fprintf(w, "; that of %d of %d hosts is unknown, and left out", len(t.Unknown), len(st.Hosts))
	}
	fmt.Fprintln(w)
	var hottest []string
	for _, g := range t.Hottest {
		hottest = append(hottest, fmt.Sprintf("%d (%s/s, host %d)", g.Group, rateText(g.Rates.Total()), g.Leader))
	}
	if len(hottest) > 0 {
		fmt.Fprintf(w, "Hottest\tgroup %s\n", strings.Join(hottest, ", "))
	}
}

// trafficCells returns a host's writes, reads, errors and connections, as four cells of a table.
func trafficCells(t *fleet.Traffic) string {
	if t == nil {
		return "?\t?\t?\t?"
	}
	connections := "?"
	if t.Connections != nil {
		connections = strconv.Itoa(*t.Connections)
	}
	return rateCells(&t.Rates) + "\t" + rateText(t.ErrorsPerSecond) + "\t" + connections
}

func rateCells(r *status.Rates) string {
	if r == nil {
		return "?\t?"
	}
	return rateText(r.WritesPerSecond) + "\t" + rateText(r.ReadsPerSecond)
}

// rateText formats a rate. A low rate gets one decimal, so that a single error does not show as 0.
func rateText(perSecond float64) string {
	if perSecond > 0 && perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return fmt.Sprintf("%.0f", perSecond)
}
