// Package keys encrypts backups and archives with age (https://age-encryption.org), so the age command can decrypt them
// too. Writing needs only public keys. This is a separate package so that hosts need not link that library.
package keys

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"filippo.io/age"
)

// Public is a set of public keys. It implements archive.Sealer. Any one of the matching private keys can decrypt what
// it writes.
type Public struct{ recipients []age.Recipient }

// ReadPublic reads a file with one public key on each line, as for `age -R`. It accepts only post-quantum keys, as age
// advises, because a stolen archive stays valuable for years.
func ReadPublic(path string) (*Public, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(text, []byte("AGE-SECRET-KEY-")) {
		return nil, fmt.Errorf("%s has a private key, which must not be where backups are written; `age-keygen -y` prints its public key", path)
	}
	recipients, err := age.ParsePostQuantumRecipients(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("the public keys in %s: %w; each must begin with age1pq1, as those of `age-keygen -pq` do, from age 1.3 on", path, err)
	}
	return &Public{recipients}, nil
}

// Seal implements archive.Sealer.
func (p *Public) Seal(w io.Writer) (io.WriteCloser, error) { return age.Encrypt(w, p.recipients...) }

// Keys implements archive.Sealer. It returns only the start of each key, since a key has two thousand characters.
func (p *Public) Keys() (names []string) {
	for _, r := range p.recipients {
		names = append(names, nameOf(r))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func nameOf(r age.Recipient) string { return fmt.Sprintf("%.62s", fmt.Sprint(r)) }

// Private is a set of private keys. It implements archive.Opener.
type Private struct{ identities []age.Identity }

// ReadPrivate reads files with private keys, as `age-keygen` writes them.
func ReadPrivate(paths ...string) (*Private, error) {
	p := new(Private)
	for _, path := range paths {
		text, err := readText(path)
		if err != nil {
			return nil, err
		}
		identities, err := age.ParseIdentities(bytes.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("the private keys in %s: %w", path, err)
		}
		p.identities = append(p.identities, identities...)
	}
	return p, nil
}

// Keys returns the names of the matching public keys, as [Public.Keys] does.
func (p *Private) Keys() (names []string) {
	for _, identity := range p.identities {
		if hybrid, ok := identity.(*age.HybridIdentity); ok {
			names = append(names, nameOf(hybrid.Recipient()))
		}
	}
	return names
}

// Open implements archive.Opener.
func (p *Private) Open(r io.Reader) (io.Reader, error) {
	opened, err := age.Decrypt(r, p.identities...)
	if _, unmatched := errors.AsType[*age.NoIdentityMatchError](err); unmatched {
		return nil, errors.New("none of the private keys opens it")
	}
	return opened, err
}

// readText reads a file without what editors and clipboards add: a byte order mark, and white space around lines.
func readText(path string) (text []byte, err error) {
	data, err := os.ReadFile(path)
	for line := range bytes.Lines(bytes.TrimPrefix(data, []byte("\uFEFF"))) {
		text = append(append(text, bytes.TrimSpace(line)...), '\n')
	}
	return text, err
}
