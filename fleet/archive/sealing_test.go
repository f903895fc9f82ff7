package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/keys"
)

func newKeys(t *testing.T) (*keys.Public, *keys.Private) {
	identity, err := age.GenerateHybridIdentity()
	check(t, err)
	file := filepath.Join(t.TempDir(), "key")
	check(t, errors.Join(os.WriteFile(file, []byte(identity.String()), 0o600), os.WriteFile(file+".pub", []byte(identity.Recipient().String()), 0o600)))
	public, publicErr := keys.ReadPublic(file + ".pub")
	private, privateErr := keys.ReadPrivate(file)
	check(t, errors.Join(publicErr, privateErr))
	return public, private
}

func TestAnEncryptedBackupIsCheckedWithoutAKeyAndOpenedOnlyWithItsOwn(t *testing.T) {
	const state = "card 4111"
	sum, folder := fmt.Sprintf("%x", sha256.Sum256([]byte(state))), t.TempDir()
	public, private := newKeys(t)
	_, stranger := newKeys(t)
	d, err := Begin(folder, 1)
	check(t, err)
	d.EncryptTo(public)
	check(t, d.WriteGroup(1, func(w io.Writer) error { _, err := io.WriteString(w, state); return err }))
	_, err = d.Finish(Manifest{ClusterID: 1, Groups: []Group{{GroupBackup: afloat.GroupBackup{Group: 1, Bytes: int64(len(state)), SHA256: sum}}}})
	check(t, err)

	if _, err := Open(folder); !errors.Is(err, ErrNeedsKey) {
		t.Errorf("without a key: %v", err)
	}
	if _, err := Begin(folder, 2); err == nil {
		t.Error("another cluster may add to the folder")
	}
	b, err := Inspect(folder)
	check(t, err)
	if err := b.Unlock(stranger); err == nil || !b.Locked() || !strings.Contains(err.Error(), public.Keys()[0]) {
		t.Errorf("with another key: %v", err)
	}
	files, _ := filepath.Glob(filepath.Join(b.Path, "*"))
	for _, path := range files {
		good, _ := os.ReadFile(path)
		if bytes.Contains(good, []byte(state)) || bytes.Contains(good, []byte(sum)) {
			t.Errorf("%s gives the state away", path)
		}
		if name := filepath.Base(path); name != manifestFile && name != sumFile {
			check(t, os.WriteFile(path, good[:len(good)-1], 0o600))
			if err := b.Check(t.Context()); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("with %s cut short: %v", name, err)
			}
			check(t, os.WriteFile(path, good, 0o600))
		}
	}
	check(t, errors.Join(b.Check(t.Context()), b.Unlock(private), b.Check(t.Context())))
	file, err := b.OpenGroup(b.Groups[0].Group)
	check(t, err)
	defer file.Close()
	if read, err := io.ReadAll(file); string(read) != state || err != nil {
		t.Errorf("got %q, %v", read, err)
	}
}
