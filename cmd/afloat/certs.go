package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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
Keep the folder named authority to yourself. Copy host-N to its machine, into the
folder that the cluster file names as "certs". --certs names either of the two.

--operator and --viewer make operator-NAME and viewer-NAME, and nothing else. Their
holders pass that folder as --certs. Hosts log every order with its caller's name.
A viewer sees status, metrics, the console and dry runs, but no data, and can
change nothing.

--client and --consumer do the same for the callers of a service that is built with
the kit. A client runs commands and queries. A consumer follows feeds under its own
name, and reads all keys at a cut. Neither can operate the fleet or take a backup.

Running this again renews all under the same authority, also those that only DIR
has, each host's for the addresses that it had. Hosts pick up new files without
a restart. It makes an authority only if neither DIR nor the cluster file's
folder has certificates, and never replaces those of another authority.
An authority that would end before the new certificates is extended, with the same
key, so the new folders can be handed out in any order.`,
		Example: `  afloat certs --cluster cluster.json --dir certs
  afloat certs --cluster cluster.json --dir certs --host 11 --address 10.0.0.11
  afloat certs --cluster cluster.json --dir certs --operator ana,ben --viewer prometheus
  redis-cli -p 7001 --user no-resend -a any --tls --cacert certs/client/ca.crt --cert certs/client/tls.crt --key certs/client/tls.key`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	file := f.String("cluster", "", "the cluster `file` (default $"+clusterEnv+")")
	dir := f.String("dir", "", "the `folder` to write (default: the cluster file's certs)")
	only := f.Uint64("host", 0, "make only this `id`'s certificate; the cluster file need not list it")
	addresses := f.StringSlice("address", nil, "further DNS `names` or IP addresses by which clients reach the hosts")
	named := namedFlags(cmd)
	life := f.Duration("valid-for", 365*24*time.Hour, "how long the certificates last")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *life <= 0 {
			return errors.New("--valid-for must be above 0, since every certificate ends; nothing was written")
		}
		cluster, err := loadCluster(*file)
		if err != nil {
			return err
		}
		root := cmp.Or(*dir, cluster.Certs)
		if root == "" {
			return errors.New("where to? Name a folder with --dir")
		}
		if _, err := os.Stat(filepath.Join(root, "tls.crt")); err == nil {
			return fmt.Errorf("%s has one party's certificate; name the folder that holds them all with --dir", root)
		}
		requests, err := namedRequests(root, named)
		if err != nil {
			return err
		}
		authority, err := openAuthority(cmd, cluster, root)
		if err != nil {
			return err
		}
		if len(requests) == 0 {
			requests = certificateRequests(cluster, root, afloat.HostID(*only), *addresses)
		}
		folders := slices.Sorted(maps.Keys(requests))
		for _, folder := range folders { // before any is written
			if err := authority.MayIssue(folder); err != nil {
				return err
			}
		}
		expires := time.Now().Add(*life)
		if extended, err := authority.Outlast(expires); err != nil {
			return err
		} else if extended {
			cmd.PrintErrln("The authority would have ended first, so it was extended, with the same key. Before its former end, every host, client and scraper needs the new ca.crt.")
		}
		for _, folder := range folders {
			request := requests[folder]
			request.Expires = expires
			if err := authority.Issue(folder, request); err != nil {
				return err
			}
			cmd.Println(folder)
		}
		return nil
	}
	return cmd
}

// namedFlags adds a flag for each role whose holders have names.
func namedFlags(cmd *cobra.Command) map[certs.Role]*[]string {
	f := cmd.Flags()
	named := map[certs.Role]*[]string{
		certs.Operator: f.StringSlice("operator", nil, "make only the certificates of operators with these `names`"),
		certs.Viewer:   f.StringSlice("viewer", nil, "make only the read-only certificates with these `names`"),
		certs.Client:   f.StringSlice("client", nil, "make only the certificates of the service's clients with these `names`"),
		certs.Consumer: f.StringSlice("consumer", nil, "make only the certificates of the consumers with these `names`"),
	}
	for role := range named {
		cmd.MarkFlagsMutuallyExclusive("host", string(role))
	}
	return named
}

// openAuthority opens the certificate authority under root, or creates one. It refuses to create one if the cluster
// evidently has one already, since no host would accept the new one's certificates.
func openAuthority(cmd *cobra.Command, cluster fleet.Cluster, root string) (*certs.Authority, error) {
	dir := filepath.Join(root, "authority")
	isNew := !hasAuthorityFile(dir)
	for _, inUse := range []string{root, cluster.Certs} {
		if !isNew || inUse == "" {
			continue
		}
		parties, _ := os.ReadDir(inUse) // an unreadable folder holds nothing that this could replace
		for _, party := range parties {
			if found := filepath.Join(inUse, party.Name()); hasAuthorityFile(found) {
				return nil, fmt.Errorf("%s has no authority, but %s shows that the cluster has one, so nothing was written.\n"+
					"Check --dir, or put the folder named authority back. To start afresh, first move %s away", root, found, inUse)
			}
		}
	}
	authority, err := certs.OpenAuthority(dir, cmp.Or(cluster.Name, "afloat"))
	if err == nil && isNew {
		cmd.PrintErrf("Made a new authority in %s. Hosts with the certificates of another will refuse these.\n", dir)
	}
	return authority, err
}

func hasAuthorityFile(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "ca.crt"))
	return err == nil
}

// holderName matches the names that can be part of a folder's name on any system.
var holderName = regexp.MustCompile(`^[\pL\pN][\pL\pN._@-]{0,47}$`)

// namedRequests returns the certificate request for each named holder, by the folder that it goes into.
func namedRequests(root string, named map[certs.Role]*[]string) (map[string]certs.Request, error) {
	requests := map[string]certs.Request{}
	for role, names := range named {
		if *names != nil && len(*names) == 0 { // An empty value, as from an unset variable, must not renew all certificates.
			return nil, fmt.Errorf("--%s needs a name; nothing was written", role)
		}
		for _, name := range *names {
			if !holderName.MatchString(name) {
				return nil, fmt.Errorf("--%s %q: a name is up to 48 letters and digits, and may have . _ @ - after the first; nothing was written", role, name)
			}
			requests[filepath.Join(root, string(role)+"-"+name)] = certs.Request{Role: role, Name: name}
		}
	}
	return requests, nil
}

// certificateRequests returns the certificate requests by the folders that they go into: for everybody, or just for the
// host only if that is not 0.
func certificateRequests(cluster fleet.Cluster, root string, only afloat.HostID, addresses []string) map[string]certs.Request {
	requests, hosts := map[string]certs.Request{}, slices.Clone(cluster.Hosts)
	if only == 0 {
		requests[fleet.OperatorCerts(root)] = certs.Request{Role: certs.Operator}
		requests[filepath.Join(root, "client")] = certs.Request{Role: certs.Client}
		folders, _ := os.ReadDir(root) // the cluster file need not list a host that has joined later
		for _, folder := range folders {
			role, name, _ := strings.Cut(folder.Name(), "-")
			if role := certs.Role(role); folder.IsDir() && name != "" && slices.Contains([]certs.Role{certs.Operator, certs.Viewer, certs.Client, certs.Consumer}, role) {
				requests[filepath.Join(root, folder.Name())] = certs.Request{Role: role, Name: name}
			}
			var id afloat.HostID
			_, _ = fmt.Sscanf(folder.Name(), "host-%d", &id)
			if _, listed := cluster.Host(id); id != 0 && !listed && fleet.HostCerts(root, id) == filepath.Join(root, folder.Name()) {
				hosts = append(hosts, fleet.Host{ID: id})
			}
		}
	} else {
		h, _ := cluster.Host(only)
		h.ID = only
		hosts = []fleet.Host{h}
	}
	for _, h := range hosts {
		folder := fleet.HostCerts(root, h.ID)
		names := slices.Concat([]string{h.Client, h.Admin}, addresses, certs.Addresses(folder))
		requests[folder] = certs.Request{Role: certs.Host, Host: h.ID, Addresses: names}
	}
	return requests
}
