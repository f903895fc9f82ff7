package main

import (
	"fmt"
	"io"
	"time"

	"github.com/afloat-raft/afloat/fleet"
)

// shownConsumers is how many consumers status lists, starting with the one that is furthest behind.
const shownConsumers = 5

// printService describes a service of the kit, if the fleet runs one.
func printService(w io.Writer, st fleet.Status) {
	s := st.Service
	if s == nil {
		return
	}
	fmt.Fprintf(w, "Service\t%s commands and %s refusals a second; %d messages wait%s; its databases take %s\n",
		rateText(s.CommandsPerSecond), rateText(s.RefusalsPerSecond), s.Outbox.Messages, waitText(s.Outbox.Age), bytesText(int64(s.DiskBytes)))
	for _, lag := range s.Consumers[:min(len(s.Consumers), shownConsumers)] {
		fmt.Fprintf(w, "Consumer\t%s is %d events behind in %s%s\n", lag.Consumer, lag.Events, lag.Feed, waitText(lag.Age))
	}
	if more := len(s.Consumers) - shownConsumers; more > 0 {
		fmt.Fprintf(w, "\t%d more are no further behind; --json lists them\n", more)
	}
	for _, m := range s.Migrations {
		switch {
		case m.Percent == 100:
			fmt.Fprintf(w, "Migration\t%s has ended, after %d keys\n", m.Name, m.Keys)
		case st.Groups.MaxAppLevel < m.Level:
			fmt.Fprintf(w, "Migration\t%s begins with the commit of application level %d\n", m.Name, m.Level)
		default:
			fmt.Fprintf(w, "Migration\t%s is at %d%%, after %d keys\n", m.Name, m.Percent, m.Keys)
		}
	}
}

func waitText(oldest time.Duration) string {
	if oldest < time.Second {
		return ""
	}
	return fmt.Sprint(", for up to ", oldest.Round(time.Second))
}
