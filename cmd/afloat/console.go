package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet/console"
)

func consoleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Watch the fleet in a browser on this machine",
		Long: `Serves the read-only console on loopback, and asks the fleet with the operator's
certificate, so that the browser needs none. Every host serves the same page at
the root of its admin port, but this one stays up while the hosts restart.`,
		Example: "  afloat console --cluster cluster.json",
	}
	port := cmd.Flags().Uint16("port", 0, "the `port` to serve on (default: a free one)")
	return operate(cmd, func(ctx context.Context, op operator) error {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		fmt.Fprintf(op.out, "Console: http://%s/\n", listener.Addr())
		return serveConsole(ctx, listener, op.Client)
	})
}

// serveConsole serves the console on loopback until ctx ends. It answers only requests for 127.0.0.1 or localhost, so
// that another site cannot read the fleet through DNS rebinding.
func serveConsole(ctx context.Context, listener net.Listener, source console.Source) error {
	page, mux := console.Handler(source), http.NewServeMux()
	mux.Handle("127.0.0.1/", page)
	mux.Handle("localhost/", page)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
