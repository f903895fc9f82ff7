package certs

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// These are the names of the files. An authority's folder has ca.crt and ca.key. The folder of a party, such as a host
// or an operator, has all but ca.key.
const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	certificateFile  = "tls.crt"
	keyFile          = "tls.key"
)

const (
	year = 365 * 24 * time.Hour
	// Certificates are dated this far back, so that a slow clock accepts a new one.
	clockSlack = time.Hour
)

// Authority issues the certificates of one cluster. No host needs its key.
type Authority struct {
	dir     string
	cluster string
	cert    *x509.Certificate
	key     crypto.PrivateKey
	trusted []byte // all of ca.crt, which lists two authorities while one replaces the other
}

// OpenAuthority loads the cluster's authority from dir. If dir has none, it first
// makes one that lasts ten years.
func OpenAuthority(dir, cluster string) (*Authority, error) {
	if cluster == "" {
		return nil, errors.New("certs: an authority needs its cluster's name")
	}
	certPath, keyPath := filepath.Join(dir, authorityFile), filepath.Join(dir, authorityKeyFile)
	if _, err := os.Stat(certPath); errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(dir, cluster); err != nil {
			return nil, fmt.Errorf("certs: making an authority in %s: %w", dir, err)
		}
	}
	trusted, certErr := readPEM(certPath)
	key, keyErr := readPEM(keyPath)
	pair, err := tls.X509KeyPair(trusted, key)
	if err = cmp.Or(certErr, keyErr, err); err != nil {
		return nil, fmt.Errorf("certs: loading the authority in %s: %w", dir, err)
	}
	if owner := pair.Leaf.Subject.Organization; len(owner) != 1 || owner[0] != cluster {
		return nil, fmt.Errorf("certs: the authority in %s is for %q, not %q: use another folder", dir, owner, cluster)
	}
	return &Authority{dir: dir, cluster: cluster, cert: pair.Leaf, key: pair.PrivateKey, trusted: trusted}, nil
}

func createAuthority(dir, cluster string) error {
	if _, err := os.Stat(filepath.Join(dir, authorityKeyFile)); err == nil {
		return fmt.Errorf("it has %s but no %s: restore that file, or delete the key to start afresh", authorityKeyFile, authorityFile)
	}
	cert, key, err := sign(&x509.Certificate{
		Subject:   pkix.Name{Organization: []string{cluster}, CommonName: "Afloat authority"},
		NotBefore: time.Now().Add(-clockSlack), NotAfter: time.Now().Add(10 * year),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return err
	}
	return writeFiles(dir, file{authorityKeyFile, key, 0o600}, file{authorityFile, cert, 0o644})
}

// Outlast makes sure that the authority is valid until t. If it would expire earlier, Outlast extends it to ten years
// beyond t, and returns true.
//
// Its key and name stay the same, so parties accept each other whether or not they have been given the new ca.crt. They
// all need that file before the former expiry.
func (a *Authority) Outlast(t time.Time) (extended bool, err error) {
	if !a.cert.NotAfter.Before(t) {
		return false, nil
	}
	if a.cert.CheckSignatureFrom(a.cert) != nil {
		return false, fmt.Errorf("certs: the authority in %s ends on %s, and so would all that it issues: have its own issuer extend it, or ask for a shorter life",
			a.dir, a.cert.NotAfter.Format(time.DateOnly))
	}
	template := *a.cert
	template.SerialNumber, template.NotAfter = nil, t.Add(10*year)
	der, err := x509.CreateCertificate(rand.Reader, &template, a.cert, a.cert.PublicKey, a.key)
	if err != nil {
		return false, fmt.Errorf("certs: extending the authority in %s: %w", a.dir, err)
	}
	// The former certificate stays listed, since MayIssue recognises the parties' folders by it.
	trusted := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), a.trusted...)
	cert, err := x509.ParseCertificate(der)
	if err == nil {
		err = writeFiles(a.dir, file{authorityFile, trusted, 0o644})
	}
	if err != nil {
		return false, fmt.Errorf("certs: extending the authority in %s: %w", a.dir, err)
	}
	a.cert, a.trusted = cert, trusted
	return true, nil
}

// Request describes a certificate to be issued.
type Request struct {
	Role Role
	// Host is needed for a host. Name is for anyone else, and defaults to the role.
	Host backend.HostID
	Name string
	// Addresses are the DNS names and IP addresses by which stock clients reach a
	// host. A port is ignored.
	Addresses []string
	// Expires defaults to a year from now.
	Expires time.Time
}

// MayIssue returns an error if dir has the files of a party that trusts none of the authorities in this one's ca.crt.
// Renewing those files would cut the party off from its peers. While one authority replaces another, list both in
// ca.crt.
func (a *Authority) MayIssue(dir string) error {
	theirs, err := readPEM(filepath.Join(dir, authorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("certs: %w", err)
	}
	block, rest := pem.Decode(theirs)
	if block == nil {
		return nil // it is damaged, so nothing that works is lost
	}
	for ; block != nil; block, rest = pem.Decode(rest) {
		for ours, more := pem.Decode(a.trusted); ours != nil; ours, more = pem.Decode(more) {
			if bytes.Equal(ours.Bytes, block.Bytes) {
				return nil
			}
		}
	}
	return fmt.Errorf("certs: %s has the certificates of another authority: use that one, or move the folder away", dir)
}

// Issue writes a new key and certificate into dir, with the authority's own
// certificate. Issuing again into a folder that is in use renews it.
func (a *Authority) Issue(dir string, req Request) error {
	id := Identity{Role: req.Role, Cluster: a.cluster, Host: req.Host, Name: cmp.Or(req.Name, string(req.Role))}
	uri, err := id.uri()
	if err = cmp.Or(id.check(), err); err != nil {
		return fmt.Errorf("certs: %w", err)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{a.cluster}, CommonName: id.Short()},
		URIs:      []*url.URL{uri},
		NotBefore: time.Now().Add(-clockSlack), NotAfter: cmp.Or(req.Expires, time.Now().Add(year)),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Role == Host {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, address := range req.Addresses {
		if name, _, err := net.SplitHostPort(address); err == nil {
			address = name
		}
		if ip := net.ParseIP(address); ip != nil && !slices.ContainsFunc(template.IPAddresses, ip.Equal) {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if ip == nil && address != "" && !slices.Contains(template.DNSNames, address) {
			template.DNSNames = append(template.DNSNames, address)
		}
	}
	cert, key, err := sign(template, a)
	if err == nil {
		err = writeFiles(dir, file{authorityFile, a.trusted, 0o644}, file{keyFile, key, 0o600}, file{certificateFile, cert, 0o644})
	}
	if err != nil {
		return fmt.Errorf("certs: issuing to %s: %w", id, err)
	}
	return nil
}

// sign makes a key and its certificate, as PEM. With no issuer it signs itself.
func sign(template *x509.Certificate, issuer *Authority) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{cert: template, key: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

// writeFiles replaces each file whole, so that a host that is reading the folder
// never sees half of one, and syncs them: an authority's key cannot be made again.
func writeFiles(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	draft, err := disk.NewDraft(dir, ".unfinished-")
	if err != nil {
		return err
	}
	defer draft.Close()
	for _, f := range files {
		temp, err := os.CreateTemp(draft.Path, f.name)
		if err != nil {
			return err
		}
		_, err = temp.Write(f.data)
		if err = errors.Join(err, temp.Chmod(f.mode), temp.Sync(), temp.Close()); err == nil { // even after a failure
			err = os.Rename(temp.Name(), filepath.Join(dir, f.name))
		}
		if err != nil {
			return err
		}
	}
	return disk.OS().SyncDir(dir)
}
