package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/kv"
	kvmetrics "github.com/afloat-raft/afloat/kv/metrics"
	"github.com/afloat-raft/afloat/kv/password"
)

// doorSettings are the flags of `afloat door`, which runs a standalone Redis proxy.
type doorSettings struct {
	clientport.DoorOptions
	cluster                        clusterFlags
	passwordFile, hostPasswordFile string
	certFile, keyFile, clientCA    string
	clusterName                    string
	unmarkedWrites                 unmarkedWrites
	logLevel                       slog.Level
	watched                        []*password.File
}

func doorCommand() *cobra.Command {
	var s doorSettings
	cmd := &cobra.Command{
		Use:   "door --cluster F --listen ADDR",
		Short: "Serve every key to Redis clients, beside an application",
		Long: `Serves plain and cluster Redis clients at one address. It passes their commands
to the hosts, and retries them there, so that clients stay connected while hosts
restart or fail. It keeps nothing on disk. If the cluster has certificates, it
shows the hosts the one in the folder "client".

It refuses, with UNSAFE, a write that its client might send twice. Wrap a library
as docs/reference/redis.md shows, and give redis-cli "--user no-resend -a PASSWORD".

On SIGHUP it starts its program afresh, which reads the flags' files again, and
hands that its port and its unencrypted connections. TLS connections stay with
the old process until they close, or a password changes. If the new process does
not start, the old one goes on. On SIGTERM it answers the commands that it has
read, and exits.

It listens beyond loopback only with TLS and a password or client certificates,
or with --insecure. If the hosts ask for a credential, so must the door, even on
loopback.`,
		Example: `  afloat door --cluster cluster.json --listen 127.0.0.1:6379 --pidfile door.pid
  afloat door --cluster cluster.json --listen :6379 --password-file password --tls-cert door.crt --tls-key door.key`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer takeDoorSignals(&s.DoorOptions)()
			s.Door.Logger = runAsDaemon(cmd, s.logLevel)
			if err := cmp.Or(s.resolveHosts(cmd.Context()), s.resolveClients(cmd.Context()), s.checkLending()); err != nil {
				return err
			}
			s.MetricsOf, s.Outdated = doorMetrics, s.passwordsChanged
			go afloat.TuneCollector(cmd.Context())
			return clientport.RunDoor(cmd.Context(), s.DoorOptions)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	s.cluster.declare(cmd)
	f.StringVar(&s.Listen, "listen", "127.0.0.1:6379", "`address` that clients dial")
	f.StringVar(&s.passwordFile, "password-file", "", "`file` with the password that clients must give, and FILE.next with a second; both are read every second")
	f.StringVar(&s.hostPasswordFile, "host-password-file", "", "`file` with the hosts' password (default: that of --password-file)")
	f.StringVar(&s.certFile, "tls-cert", "", "PEM `file` with the door's certificate; turns on TLS for clients")
	f.StringVar(&s.keyFile, "tls-key", "", "PEM `file` with that certificate's key")
	f.StringVar(&s.clientCA, "tls-client-ca", "", "PEM `file` of authorities; clients must show a certificate from one of them; of the cluster's own, a client's or an operator's")
	s.unmarkedWrites.declare(f)
	// --insecure saves setting up certificates; its gain in speed was not measured. It is off by default because anyone
	// who reaches the port can then read and write every key. Use it on a network that nobody else can reach. See
	// journal/testing/lab-program.md.
	f.BoolVar(&s.Door.Insecure, "insecure", false, "allow listening beyond loopback without TLS and a credential, and lending the door's to anyone")
	f.StringVar(&s.Metrics, "metrics", "", "`address` on which to serve /metrics, to those who show what clients must")
	f.StringVar(&s.PIDFile, "pidfile", "", "`file` for the process id, which changes at each SIGHUP")
	f.TextVar(&s.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.AddCommand(supervisedDoorCommand())
	return cmd
}

// takeDoorSignals makes SIGHUP upgrade the proxy to whatever file is then at the path by which this program was
// started.
func takeDoorSignals(o *clientport.DoorOptions) (undo func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	o.Program, o.Upgrade = os.Args[0], hangups
	return outlastSignals()
}

func (s *doorSettings) resolveHosts(ctx context.Context) error {
	cluster, err := s.cluster.load()
	if err != nil {
		return err
	}
	s.clusterName = cmp.Or(cluster.Name, "afloat")
	hosts := &s.Door.Hosts
	if hosts.Addrs = clientAddrs(cluster); len(hosts.Addrs) == 0 {
		return errors.New(`the cluster file gives no host a "client" address`)
	}
	s.Door.Insecure = s.Door.Insecure || cluster.Insecure
	if hosts.Passwords, err = s.watchPasswords(ctx, cmp.Or(s.hostPasswordFile, s.passwordFile)); err != nil || cluster.Certs == "" {
		return err
	}
	credential, err := certs.Load(certs.Folder(cluster.Certs, "client"))
	if err != nil {
		return fmt.Errorf("the door needs the client's certificate, which `afloat certs` makes: %w", err)
	}
	hosts.TLS = credential.ClientConfig()
	return nil
}

func (s *doorSettings) resolveClients(ctx context.Context) (err error) {
	if s.Door.AllowUnmarkedWrites, err = s.unmarkedWrites.allowed(); err != nil {
		return err
	}
	switch s.Door.Passwords, err = s.watchPasswords(ctx, s.passwordFile); {
	case err != nil:
		return err
	case s.Listen == "":
		return errors.New("--listen needs an address, such as 127.0.0.1:6379")
	case s.certFile == "" && s.clientCA != "":
		return errors.New("--tls-client-ca needs --tls-cert and --tls-key")
	case s.certFile == "":
		return nil
	}
	pair, err := tls.LoadX509KeyPair(s.certFile, s.keyFile)
	if err != nil {
		return fmt.Errorf("load %s and %s: %w", s.certFile, s.keyFile, err)
	}
	s.Door.TLS = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}}
	if s.clientCA == "" {
		return nil
	}
	s.Door.TLS.ClientAuth, s.Door.TLS.VerifyConnection = tls.RequireAndVerifyClientCert, s.verifyClient
	s.Door.TLS.ClientCAs, err = s.readAuthorities()
	return err
}

// checkLending refuses a proxy that holds the cluster's credentials but asks its own clients for none, since every user
// of its machine could then use them.
func (s *doorSettings) checkLending() error {
	if d := &s.Door; (d.Hosts.TLS != nil || d.Hosts.Passwords != nil) && d.Passwords == nil && s.clientCA == "" && !d.Insecure {
		return errors.New("every user of this machine could use the door's credentials at the hosts; give it --password-file or --tls-client-ca, or allow that with --insecure")
	}
	return nil
}

func (s *doorSettings) readAuthorities() (*x509.CertPool, error) {
	text, err := os.ReadFile(s.clientCA)
	pool := x509.NewCertPool()
	if err == nil && !pool.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s holds no certificate in PEM form", s.clientCA)
	}
	return pool, err
}

// verifyClient checks a client's certificate against the current contents of --tls-client-ca. The proxy repeats the
// check for open connections, even after it has handed over to a successor.
func (s *doorSettings) verifyClient(state tls.ConnectionState) error {
	roots, err := s.readAuthorities()
	if err != nil { // The file may be half written. No new process would start with it.
		roots = s.Door.TLS.ClientCAs
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, cert := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err = state.PeerCertificates[0].Verify(options); err != nil {
		return err
	}
	return s.checkRole(state)
}

// checkRole refuses a certificate with one of Afloat's names, unless it is that of a client or an operator of this
// cluster. The cluster's authority also signs for viewers, consumers and hosts, and the proxy cannot know which hosts
// are retired. A certificate without such a name is from an authority that was listed only to admit its holders.
func (s *doorSettings) checkRole(state tls.ConnectionState) error {
	if !slices.ContainsFunc(state.PeerCertificates[0].URIs, func(name *url.URL) bool { return name.Scheme == "afloat" }) {
		return nil
	}
	id, err := certs.Identify(state)
	if err == nil && (id.Cluster != s.clusterName || id.Role != certs.Client && id.Role != certs.Operator) {
		return fmt.Errorf("the peer is %s, and only a client or an operator of cluster %q may use this door", id, s.clusterName)
	}
	return err
}

// passwordsChanged reports whether the password files now hold a password that this process has not loaded.
func (s *doorSettings) passwordsChanged() bool {
	return slices.ContainsFunc(s.watched, (*password.File).Outdated)
}

// watchPasswords watches a password file for changes. It returns nil if file is "".
func (s *doorSettings) watchPasswords(ctx context.Context, file string) (passwords func() []string, err error) {
	if file == "" {
		return passwords, nil
	}
	watched, err := password.Watch(ctx, file, s.Door.Logger)
	if err != nil {
		return nil, err
	}
	s.watched = append(s.watched, watched)
	return watched.Passwords, nil
}

func doorMetrics(door *kv.Door) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(kvmetrics.NewDoorCollector(door.Stats), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	return mux
}
