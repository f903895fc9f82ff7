package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// Credential is the loaded certificate, key and trusted authorities of one party. It reads its folder again at every
// TLS handshake. While the files are unreadable or do not belong together, as in the middle of a renewal, it keeps the
// last good ones. It does not affect open connections: see [Watch].
type Credential struct {
	dir string
	id  Identity

	mu      sync.Mutex
	current *material
}

// material is one consistent reading of the folder. It is never changed.
type material struct {
	files [][]byte
	pair  tls.Certificate
	roots *x509.CertPool
	id    Identity
	// installed are the certificates of ca.crt and tls.crt.
	installed []*x509.Certificate
}

// Load reads a folder that [Authority.Issue] wrote, or one laid out like it.
func Load(dir string) (*Credential, error) {
	m, err := readMaterial(dir, nil)
	if err != nil {
		return nil, fmt.Errorf("certs: loading %s: %w", dir, err)
	}
	return &Credential{dir: dir, id: m.id, current: m}, nil
}

// Folder returns the folder of a party's files. That is dir/party, or dir itself if dir/party does not exist and dir
// has a certificate.
func Folder(dir, party string) string {
	within := filepath.Join(dir, party)
	if _, err := os.Stat(within); err != nil {
		if _, err := os.Stat(filepath.Join(dir, certificateFile)); err == nil {
			return dir
		}
	}
	return within
}

// readMaterial reads and checks a party's folder. It returns previous itself if the files have not changed.
func readMaterial(dir string, previous *material) (_ *material, err error) {
	m := &material{files: make([][]byte, 3), roots: x509.NewCertPool()}
	for i, name := range []string{authorityFile, certificateFile, keyFile} {
		if m.files[i], err = readPEM(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	if previous != nil && slices.EqualFunc(m.files, previous.files, bytes.Equal) {
		return previous, nil
	}
	if !m.roots.AppendCertsFromPEM(m.files[0]) {
		return nil, errors.New(authorityFile + " holds no certificate")
	}
	if m.pair, err = tls.X509KeyPair(m.files[1], m.files[2]); err != nil {
		return nil, err
	}
	if m.id, err = identityOf(m.pair.Leaf); err != nil {
		return nil, err
	}
	if previous != nil && m.id != previous.id {
		return nil, fmt.Errorf("the new certificate is for %s, but this is %s", m.id, previous.id)
	}
	if previous != nil && m.unreadable() > previous.unreadable() {
		return nil, errors.New(authorityFile + " has a certificate that cannot be read")
	}
	m.installed = append(parseAll(m.files[0]), parseAll(m.files[1])...)
	if previous != nil {
		unrenewed := *m // a peer that has the new authorities, and still the former intermediates
		unrenewed.installed = append(parseAll(m.files[0]), parseAll(previous.files[1])...)
		if err := unrenewed.verifyOwn(); err != nil && previous.verifyOwn() == nil {
			return nil, fmt.Errorf("peers with this %s would refuse this %s: %w", authorityFile, certificateFile, err)
		}
	}
	return m, nil
}

// readPEM reads a file and removes any byte order marks, since package pem would skip the block after one. A file that
// was concatenated from others can have several.
func readPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// unreadable counts the certificates in ca.crt that cannot be parsed.
func (m *material) unreadable() int {
	return bytes.Count(m.files[0], []byte("BEGIN CERTIFICATE-")) - len(parseAll(m.files[0]))
}

// verifyOwn checks the party's own certificate as a peer with the same authorities would.
func (m *material) verifyOwn() error {
	chain := parseAll(m.files[1])
	if m.id.Role == Host {
		if err := m.verifyChain(chain, x509.ExtKeyUsageServerAuth); err != nil {
			return err
		}
	}
	return m.verifyChain(chain, x509.ExtKeyUsageClientAuth)
}

func (m *material) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	opts := x509.VerifyOptions{Roots: m.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, cert := range chain[1:] {
		opts.Intermediates.AddCert(cert)
	}
	_, err := chain[0].Verify(opts)
	if err != nil && verifiesWithoutURIs(chain[0], opts, m.installed) {
		return nil
	}
	return err
}

// verifiesWithoutURIs verifies a certificate while ignoring its URI names. It is needed for authorities with name
// constraints, under any of which Go refuses a URI without a host, such as Afloat's.
//
// That must not bypass a real constraint: a root may have limited an intermediate because somebody else holds it. So
// every authority on the path must be among the installed certificates, and none may constrain URIs.
func verifiesWithoutURIs(leaf *x509.Certificate, opts x509.VerifyOptions, installed []*x509.Certificate) bool {
	bare := *leaf
	bare.URIs = nil
	paths, _ := bare.Verify(opts) // there are none after an error
	return slices.ContainsFunc(paths, func(path []*x509.Certificate) bool {
		return !slices.ContainsFunc(path[1:], func(ca *x509.Certificate) bool {
			sameKey := func(own *x509.Certificate) bool {
				return bytes.Equal(own.RawSubjectPublicKeyInfo, ca.RawSubjectPublicKeyInfo)
			}
			return len(ca.PermittedURIDomains)+len(ca.ExcludedURIDomains) > 0 || !slices.ContainsFunc(installed, sameKey)
		})
	})
}

// Identity returns who the credential stands for. A renewal cannot change that.
func (c *Credential) Identity() Identity { return c.id }

// Reload reads the files now, and says why if they cannot be used. Handshakes do
// this by themselves; call it to find out about a renewal that went wrong.
func (c *Credential) Reload() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	m, err := readMaterial(c.dir, c.current)
	if err != nil {
		return fmt.Errorf("certs: reloading %s, so the last good files stay in use: %w", c.dir, err)
	}
	c.current = m
	return nil
}

// Expires returns when peers will begin to refuse the certificate that is in use. That is when it expires, or an
// intermediate or its authority does. Call Reload first, to see a renewal.
func (c *Credential) Expires() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	leaf := c.current.pair.Leaf
	if ends := pathEnds(leaf, parseAll(c.current.files[1]), parseAll(c.current.files[0])); !ends.IsZero() {
		return ends
	}
	return leaf.NotAfter
}

// pathEnds returns when the longest-lived chain from a certificate to an authority expires, or the zero time if there
// is no chain. Peers accept any chain, in whatever order its certificates are listed.
func pathEnds(cert *x509.Certificate, intermediates, authorities []*x509.Certificate) time.Time {
	issued := func(ca *x509.Certificate) bool {
		return bytes.Equal(ca.RawSubject, cert.RawIssuer) && cert.CheckSignatureFrom(ca) == nil
	}
	ends := []time.Time{{}}
	for _, ca := range authorities {
		if issued(ca) {
			ends = append(ends, ca.NotAfter)
		}
	}
	others := slices.DeleteFunc(slices.Clone(intermediates), issued)
	for _, ca := range intermediates {
		if issued(ca) {
			ends = append(ends, pathEnds(ca, others, authorities))
		}
	}
	return slices.MinFunc([]time.Time{cert.NotAfter, slices.MaxFunc(ends, time.Time.Compare)}, time.Time.Compare)
}

// parseAll returns the certificates of a PEM file.
func parseAll(file []byte) (all []*x509.Certificate) {
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			all = append(all, cert)
		}
	}
	return all
}

// Addresses returns the DNS names and IP addresses that the certificate in dir is for, or nil if it cannot be read.
func Addresses(dir string) []string {
	data, _ := readPEM(filepath.Join(dir, certificateFile))
	block, _ := pem.Decode(data)
	if block == nil {
		return nil
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	addresses := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		addresses = append(addresses, ip.String())
	}
	return addresses
}

func (c *Credential) latest() *material {
	_ = c.Reload() // the last good material serves
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

// PeerConfig returns the TLS configuration for a host's connections with other hosts, both dialled and accepted. The
// other end must be a host of the same cluster.
func (c *Credential) PeerConfig() *tls.Config { return c.ServerConfig(Host) }

// ClientConfig returns the TLS configuration for dialling any port of a host of the same cluster.
func (c *Credential) ClientConfig() *tls.Config {
	return c.config(tls.NoClientCert, x509.ExtKeyUsageServerAuth, Host)
}

// ServerConfig returns the TLS configuration for a port that admits only the given roles of the same cluster.
func (c *Credential) ServerConfig(admit ...Role) *tls.Config {
	return c.config(tls.RequireAnyClientCert, x509.ExtKeyUsageClientAuth, admit...)
}

// OpenServerConfig returns the TLS configuration for a port whose callers may authenticate in another way, such as a
// password. A caller need not show a certificate. But one that is shown must be valid, so [Identify] can be trusted.
func (c *Credential) OpenServerConfig() *tls.Config { return c.openConfig(Host, Operator, Client) }

// AdminServerConfig is like OpenServerConfig, but takes a viewer's or a consumer's certificate too. It is for a port that checks the role at each request.
func (c *Credential) AdminServerConfig() *tls.Config {
	return c.openConfig(Host, Operator, Viewer, Client, Consumer)
}

func (c *Credential) openConfig(admit ...Role) *tls.Config {
	config := c.config(tls.RequestClientCert, x509.ExtKeyUsageClientAuth, admit...)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return verify(state)
	}
	return config
}

func (c *Credential) config(auth tls.ClientAuthType, usage x509.ExtKeyUsage, admit ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		ClientAuth:           auth,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.latest().pair, nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.latest().pair, nil },
		// The built-in check knows only DNS names and a fixed set of authorities.
		// VerifyConnection replaces it, and runs on every handshake, resumed or not.
		InsecureSkipVerify: true, //nolint:gosec // see above
		VerifyConnection:   func(state tls.ConnectionState) error { return c.verify(state, usage, admit) },
	}
}

func (c *Credential) verify(state tls.ConnectionState, usage x509.ExtKeyUsage, admit []Role) error {
	id, err := Identify(state)
	if err != nil {
		return err
	}
	if err := c.latest().verifyChain(state.PeerCertificates, usage); err != nil {
		return fmt.Errorf("the certificate of %s: %w", id, err)
	}
	if id.Cluster != c.id.Cluster || !slices.Contains(admit, id.Role) {
		return fmt.Errorf("the peer is %s, and only %v of cluster %q will do", id, admit, c.id.Cluster)
	}
	return nil
}
