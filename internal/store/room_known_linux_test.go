//go:build known_failures

package store

import (
	"os"
	"syscall"
	"testing"
)

func TestADiskThatFillsSuddenlyDoesNotStopAStoreOnBolt(t *testing.T) {
	volume := smallVolume(t, "size=32m")
	r := newRig(t, 1, "bolt")
	r.options.Dir, r.options.FS = volume+"/store", nil
	r.open()
	defer r.Close()
	r.write(r.create(1, 1, 100))
	r.workFor(spaceInterval)
	r.wantErr(os.WriteFile(volume+"/ballast", make([]byte, 32<<20), 0o600), syscall.ENOSPC)
	r.write(r.extend(1, 100, 1000))
}

func TestAQuotaGivesWarningBeforeWritesAreRefused(t *testing.T) {
	r := newRig(t, 1)
	r.options.FS = underQuota{r.disk}
	r.open()
	r.write(r.create(1, 100, 5000))
	r.workFor(spaceInterval)
	r.leave(5000)
	if r.workFor(spaceInterval); r.Space().Pressure == 0 {
		t.Fatal("5,000 bytes are left, and the store is not short of room")
	}
}
