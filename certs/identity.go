// Package certs makes and loads the certificates with which hosts, operators, viewers, clients and consumers prove who
// they are. Each holder of a certificate is called a party.
//
// A cluster has one [Authority], which issues each party a folder of three files: ca.crt, tls.crt and tls.key. [Load]
// turns such a folder into TLS configurations that follow its files without a restart. A party's identity is in its
// certificate's URI name, which is one of these:
//
//	afloat:///CLUSTER/host/ID
//	afloat:///CLUSTER/operator/NAME
//	afloat:///CLUSTER/viewer/NAME
//	afloat:///CLUSTER/client/NAME
//	afloat:///CLUSTER/consumer/NAME
//
// Parties check that identity and not a DNS name, since addresses change. A certificate can carry DNS names and IP
// addresses too, for stock Redis and HTTP clients.
//
// Any other certificate authority that can issue such names works too. If it has name constraints on URIs, the names
// need a domain, as in afloat://example.com/CLUSTER/host/ID. The domain is ignored, but version 0.0.6 and earlier
// refuse such names. With any name constraints, each party must have the whole chain in its own ca.crt or tls.crt. So
// list a new intermediate in ca.crt before it issues certificates.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/afloat-raft/afloat/backend"
)

// Role is what the holder of a certificate may do.
type Role string

// These are the roles. No role includes the rights of another.
const (
	Host     Role = "host"     // replicates with other hosts, and serves
	Operator Role = "operator" // uses the admin API
	Viewer   Role = "viewer"   // reads status and metrics on the admin API; version 0.0.6 refuses it
	Client   Role = "client"   // uses the service
	Consumer Role = "consumer" // follows the feeds of a service of the kit under its own name, and reads its cuts
)

// ErrNoCredential reports a peer that showed no certificate.
var ErrNoCredential = errors.New("the peer showed no certificate")

const uriPrefix = "afloat:///"

// Identity is who a certificate stands for.
type Identity struct {
	Role    Role
	Cluster string
	// Host is set for a host, and Name for anyone else.
	Host backend.HostID
	Name string
}

func (id Identity) String() string {
	return fmt.Sprintf("%s of cluster %q", id.Short(), id.Cluster)
}

// Short returns the identity without its cluster, as in "operator ana" or "host 3".
func (id Identity) Short() string { return string(id.Role) + " " + id.subject() }

func (id Identity) subject() string {
	if id.Role == Host {
		return strconv.FormatUint(uint64(id.Host), 10)
	}
	return id.Name
}

func (id Identity) uri() (*url.URL, error) {
	return url.Parse(uriPrefix + url.PathEscape(id.Cluster) + "/" + string(id.Role) + "/" + url.PathEscape(id.subject()))
}

func (id Identity) check() error {
	switch {
	case id.Role != Host && id.Role != Operator && id.Role != Viewer && id.Role != Client && id.Role != Consumer:
		return fmt.Errorf("unknown role %q: use host, operator, viewer, client or consumer", id.Role)
	case id.Cluster == "":
		return errors.New("the cluster has no name")
	case id.Role == Host && id.Host == 0:
		return errors.New("a host needs an id above 0")
	case id.subject() == "":
		return fmt.Errorf("the %s needs a name", id.Role)
	}
	return nil
}

// Identify returns who is at the other end of a connection. It trusts the
// connection's configuration to have verified the certificate, as all of this
// package's do.
func Identify(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, ErrNoCredential
	}
	return identityOf(state.PeerCertificates[0])
}

func identityOf(cert *x509.Certificate) (Identity, error) {
	var paths []string
	for _, uri := range cert.URIs {
		anywhere := *uri
		anywhere.Host = ""
		if path, ours := strings.CutPrefix(anywhere.String(), uriPrefix); ours {
			paths = append(paths, path)
		}
	}
	if len(paths) != 1 {
		return Identity{}, fmt.Errorf("the certificate has %d names that begin %s, and needs exactly one", len(paths), uriPrefix)
	}
	id, err := parseIdentity(paths[0])
	if err != nil {
		return Identity{}, fmt.Errorf("the certificate's name %s%s: %w", uriPrefix, paths[0], err)
	}
	return id, nil
}

func parseIdentity(path string) (id Identity, err error) {
	parts := strings.Split(path, "/")
	if len(parts) != 3 {
		return id, errors.New("want CLUSTER/ROLE/NAME")
	}
	for i, part := range parts {
		if parts[i], err = url.PathUnescape(part); err != nil {
			return id, err
		}
	}
	id = Identity{Cluster: parts[0], Role: Role(parts[1]), Name: parts[2]}
	if id.Role == Host {
		number, err := strconv.ParseUint(id.Name, 10, 64)
		if err != nil {
			return id, err
		}
		id.Host, id.Name = backend.HostID(number), ""
	}
	return id, id.check()
}
