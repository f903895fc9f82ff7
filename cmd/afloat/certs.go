package main

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
)

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs --cluster FILE --dir DIR",
		Short: "Make or renew the certificates of a cluster",
		Long: `Writes a folder for each party: host-N for every host, operator, and client.
Give each machine only its own, and keep the folder named authority to yourself.
Then name DIR as "certs" in the cluster file, or pass it as --certs.

Running this again renews them under the same authority. Hosts pick up new files
without a restart.`,
		Example: `  afloat certs --cluster cluster.json --dir certs
  afloat certs --cluster cluster.json --dir certs --host 11 --address 10.0.0.11
  redis-cli -c -p 7001 --tls --cacert certs/client/ca.crt --cert certs/client/tls.crt --key certs/client/tls.key`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	file := f.String("cluster", "", "the cluster `file` (default $"+clusterEnv+")")
	dir := f.String("dir", "", "the `folder` to write (default: the cluster file's certs)")
	only := f.Uint64("host", 0, "make only this `id`'s certificate; the cluster file need not list it")
	addresses := f.StringSlice("address", nil, "further DNS `names` or IP addresses by which clients reach the hosts")
	life := f.Duration("valid-for", 365*24*time.Hour, "how long the certificates last")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := loadCluster(*file)
		if err != nil {
			return err
		}
		root := cmp.Or(*dir, cluster.Certs)
		if root == "" {
			return errors.New("where to? Name a folder with --dir")
		}
		authority, err := certs.OpenAuthority(filepath.Join(root, "authority"), cmp.Or(cluster.Name, "afloat"))
		if err != nil {
			return err
		}
		requests := certificateRequests(cluster, root, afloat.HostID(*only), *addresses)
		for _, folder := range slices.Sorted(maps.Keys(requests)) {
			request := requests[folder]
			request.Expires = time.Now().Add(*life)
			if err := authority.Issue(folder, request); err != nil {
				return err
			}
			cmd.Println(folder)
		}
		return nil
	}
	return cmd
}

// certificateRequests says what goes into which folder: everybody's certificate, or only one host's.
func certificateRequests(cluster fleet.Cluster, root string, only afloat.HostID, addresses []string) map[string]certs.Request {
	requests, hosts := map[string]certs.Request{}, cluster.Hosts
	if only == 0 {
		requests[fleet.OperatorCerts(root)] = certs.Request{Role: certs.Operator}
		requests[filepath.Join(root, "client")] = certs.Request{Role: certs.Client}
	} else {
		h, _ := cluster.Host(only)
		h.ID = only
		hosts = []fleet.Host{h}
	}
	for _, h := range hosts {
		names := slices.DeleteFunc(append([]string{h.Client, h.Admin}, addresses...), func(a string) bool { return a == "" })
		requests[fleet.HostCerts(root, h.ID)] = certs.Request{Role: certs.Host, Host: h.ID, Addresses: names}
	}
	return requests
}
