// Package anchorurl makes an anchor from the URL that the flag --anchor takes. docs/anchor.md has its forms.
package anchorurl

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/anchor"
	"github.com/afloat-raft/afloat/anchor/etcd"
	"github.com/afloat-raft/afloat/anchor/kubernetes"
)

// parameters lists what each scheme takes after the question mark.
var parameters = map[string][]string{
	"etcd":       {"ca", "cert", "key", "user", "password-file"},
	"etcd+http":  {"user", "password-file"},
	"kubernetes": {"ca", "cert", "key", "token-file"},
}

// Open checks a URL and the files that it names. It does not connect. For "" it returns nil.
func Open(text string) (anchor.Anchor, error) {
	if text == "" {
		return nil, nil
	}
	a, err := open(text)
	if err != nil {
		return nil, fmt.Errorf("--anchor: %w; see docs/anchor.md", err)
	}
	return a, nil
}

// open takes the URL apart by itself, since package url refuses a list of hosts.
func open(text string) (anchor.Anchor, error) {
	scheme, rest, _ := strings.Cut(text, "://")
	rest, query, _ := strings.Cut(rest, "?")
	hosts, path, _ := strings.Cut(rest, "/")
	path = strings.TrimSuffix(path, "/")
	values, err := url.ParseQuery(query)
	switch {
	case parameters[scheme] == nil:
		return nil, errors.New("the URL must begin with etcd://, etcd+http:// or kubernetes://")
	case strings.Contains(rest, "@"):
		return nil, errors.New("any user of the machine can read a command line, so give the parameters user and password-file in place of the part before the @")
	case err != nil:
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(parameters[scheme], name) {
			return nil, fmt.Errorf("%s:// has no parameter %q, only %s", scheme, name, strings.Join(parameters[scheme], ", "))
		}
	}
	config, err := tlsConfig(values.Get("ca"), values.Get("cert"), values.Get("key"))
	if err != nil {
		return nil, err
	}
	secret, err := secretIn(cmp.Or(values.Get("password-file"), values.Get("token-file")))
	if err != nil {
		return nil, err
	}
	if scheme == "kubernetes" {
		return kubernetes.New(kubernetes.Config{Server: "https://" + hosts, Namespace: path, TLS: config, Token: secret})
	}
	c := etcd.Config{Prefix: "/" + cmp.Or(path, "afloat") + "/", TLS: config, User: values.Get("user"), Password: secret}
	_, transport, _ := strings.Cut(scheme, "+")
	for host := range strings.SplitSeq(hosts, ",") {
		c.Endpoints = append(c.Endpoints, cmp.Or(transport, "https")+"://"+host)
	}
	return etcd.New(c)
}

// tlsConfig reads the client's certificate for each connection, so that a renewal needs no restart.
func tlsConfig(authority, cert, key string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authority != "" {
		pem, err := os.ReadFile(authority)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate in PEM", authority)
		}
	}
	if cert == "" && key == "" {
		return config, nil
	} else if cert == "" || key == "" {
		return nil, errors.New("give both cert and key, or neither")
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(cert, key)
		return &pair, err
	}
	_, err := config.GetClientCertificate(nil)
	return config, err
}

// secretIn returns a function that reads a file afresh, or nil if no file is named. It tries that function once.
func secretIn(file string) (func() (string, error), error) {
	if file == "" {
		return nil, nil
	}
	read := func() (string, error) {
		text, err := os.ReadFile(file)
		secret := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
		if err == nil && secret == "" {
			err = fmt.Errorf("%s is empty", file)
		}
		return secret, err
	}
	_, err := read()
	return read, err
}
