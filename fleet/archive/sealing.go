package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// sealedManifestFile is the encrypted manifest. An encrypted (sealed) backup has the same files as a plain one, each
// encrypted separately. The manifest is encrypted too, since the hash of a small state would reveal that state. A
// second, plain manifest has the hashes of the encrypted files.

const sealedManifestFile = "manifest.age"

// Sealer encrypts data to a set of public keys. Package keys implements it.
type Sealer interface {
	// Seal returns a writer that encrypts into w. The output can be decrypted only after the writer is closed.
	Seal(w io.Writer) (io.WriteCloser, error)
	// Keys names the public keys, in a fixed order.
	Keys() []string
}

// Opener decrypts what a [Sealer] has written. Its reader fails if the encrypted data has been changed.
type Opener interface {
	Open(r io.Reader) (io.Reader, error)
}

// ErrNeedsKey means that data is encrypted, and that no private key was given.
var ErrNeedsKey = errors.New("it is encrypted, and no private key was given")

// SealedFile describes an encrypted file as it is stored.
type SealedFile struct {
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
}

// EncryptTo makes the draft encrypt all of its files with sealer. Call it before anything is written.
func (d *Draft) EncryptTo(sealer Sealer) { d.sealer, d.sealed = sealer, map[string]SealedFile{} }

// writeSealed is like writeFile, but encrypts the file if the backup is encrypted.
func (d *Draft) writeSealed(path string, write func(io.Writer) error) error {
	if d.sealer == nil {
		return writeFile(path, write)
	}
	hash := sha256.New()
	err := writeFile(path, func(file io.Writer) error {
		w, err := d.sealer.Seal(io.MultiWriter(file, hash))
		if err == nil {
			err = write(w)
		}
		if err != nil {
			return err
		}
		return w.Close()
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sealed[filepath.Base(path)] = SealedFile{filepath.Base(path), hex.EncodeToString(hash.Sum(nil))}
	return err
}

// publish returns the manifest to store unencrypted. For an encrypted backup, it first writes m encrypted, and returns
// a reduced manifest.
func (d *Draft) publish(m Manifest) (Manifest, error) {
	if d.sealer == nil {
		return m, nil
	}
	err := d.writeSealed(filepath.Join(d.work.Path, sealedManifestFile), func(w io.Writer) error { return json.NewEncoder(w).Encode(m) })
	public := Manifest{Format: sealedFormat, Cluster: m.Cluster, ClusterID: m.ClusterID, Began: m.Began, Keys: d.sealer.Keys()}
	for _, name := range slices.Sorted(maps.Keys(d.sealed)) {
		public.Sealed = append(public.Sealed, d.sealed[name])
	}
	return public, err
}

// Locked reports whether the backup is encrypted, and has not been unlocked.
func (b *Backup) Locked() bool { return len(b.Keys) > 0 && b.opener == nil }

// Unlock decrypts the manifest of an encrypted backup, and makes later reads decrypt its files. It does nothing for a
// backup that is not locked. opener may be nil.
func (b *Backup) Unlock(opener Opener) error {
	if !b.Locked() {
		return nil
	}
	unlocked := *b
	unlocked.opener = opener
	f, err := unlocked.openFile(filepath.Join(b.Path, sealedManifestFile))
	if err != nil {
		return err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err == nil {
		err = json.Unmarshal(data, &unlocked.Manifest)
	}
	if err != nil {
		return fmt.Errorf("the backup in %s is damaged: %s: %w", b.Path, sealedManifestFile, err)
	}
	*b = unlocked
	return nil
}

// Decrypt writes an unencrypted copy of an unlocked backup into another folder of backups.
func (b *Backup) Decrypt(folder string) error {
	draft, err := Begin(folder, b.ClusterID)
	if err != nil {
		return err
	}
	defer draft.Discard()
	for _, file := range b.Sealed {
		name := filepath.Base(file.Name)
		from, err := b.openFile(filepath.Join(b.Path, name))
		if err != nil {
			return err
		}
		err = writeFile(filepath.Join(draft.work.Path, name), func(w io.Writer) error { _, err := io.Copy(w, from); return err })
		if err := errors.Join(err, from.Close()); err != nil {
			return err
		}
	}
	m := b.Manifest
	m.Keys, m.Sealed = nil, nil
	_, err = draft.Finish(m)
	return err
}

// openFile opens one of the backup's files, and decrypts it if need be.
func (b *Backup) openFile(path string) (io.ReadCloser, error) {
	f, err := os.Open(path)
	if err != nil || len(b.Keys) == 0 {
		return f, err
	}
	var r io.Reader
	if err = ErrNeedsKey; b.opener != nil {
		r, err = b.opener.Open(f)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w; it needs the private key of one of %q", path, err, b.Keys), f.Close())
	}
	return openedFile{r, f}, nil
}

type openedFile struct {
	clear io.Reader
	file  *os.File
}

func (f openedFile) Close() error { return f.file.Close() }

func (f openedFile) Read(p []byte) (int, error) {
	n, err := f.clear.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s is damaged: %w", f.file.Name(), err)
	}
	return n, err
}

func (s SealedFile) check(ctx context.Context, folder string) error {
	f, err := os.Open(filepath.Join(folder, filepath.Base(s.Name)))
	if err != nil {
		return err
	}
	defer f.Close()
	hash := sha256.New()
	if _, err = io.Copy(io.MultiWriter(hash, discardUntil(ctx.Err)), f); err == nil && hex.EncodeToString(hash.Sum(nil)) != s.SHA256 {
		return fmt.Errorf("%s is damaged: it does not match %s", s.Name, manifestFile)
	}
	return err
}
