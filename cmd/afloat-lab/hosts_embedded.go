//go:build afloat_lab

package main

import (
	"context"
	"embed"
	"os"
	"path/filepath"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// hosts holds both releases, built with fault hooks by `make build`. They are embedded so that nobody can mistake one
// for a program to deploy.
//
//go:embed hosts
var hosts embed.FS

// installHosts puts both releases, with fault hooks, into dir.
func installHosts(_ context.Context, dir string) ([]supervise.Release, error) {
	releases := local.ReleasesIn(dir)
	for _, r := range releases {
		program, err := hosts.ReadFile("hosts/" + filepath.Base(r.Path))
		if err != nil {
			return nil, err
		}
		if err := os.WriteFile(r.Path, program, 0o700); err != nil {
			return nil, err
		}
	}
	return releases, nil
}
