package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
)

// clusterEnv is the environment variable that names the cluster file if --cluster is not given.
const clusterEnv = "AFLOAT_CLUSTER"

// clusterFlags are the flags by which a command finds the fleet.
type clusterFlags struct{ file, certs string }

func (c *clusterFlags) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.file, "cluster", "", "the cluster `file` (default $"+clusterEnv+")")
	cmd.Flags().StringVar(&c.certs, "certs", "", "the `folder` with your certificate, or the one that afloat certs wrote (default: the cluster file's)")
	cobra.CheckErr(cmd.MarkFlagFilename("cluster", "json"))
}

func (c *clusterFlags) load() (fleet.Cluster, error) {
	cluster, err := loadCluster(c.file)
	cluster.Certs = cmp.Or(c.certs, cluster.Certs)
	return cluster, err
}

func loadCluster(file string) (fleet.Cluster, error) {
	if file = cmp.Or(file, os.Getenv(clusterEnv)); file == "" {
		return fleet.Cluster{}, errors.New("which cluster? Name its file with --cluster, or in $" + clusterEnv)
	}
	return fleet.LoadCluster(file)
}
