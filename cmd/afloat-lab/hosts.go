//go:build !afloat_lab

package main

import (
	"context"
	"fmt"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// installHosts compiles both releases, with fault hooks, into dir. This version is used under `go run` or a plain `go
// build`, where the program does not embed them.
func installHosts(ctx context.Context, dir string) ([]supervise.Release, error) {
	releases, err := local.Build(ctx, dir, local.FaultsTag)
	if err != nil {
		return nil, fmt.Errorf("compile the hosts; run this inside Afloat's source, or use the afloat-lab that `make build` makes: %w", err)
	}
	return releases, nil
}
