package e2e

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// A TLS connection cannot move to the door's successor.
func TestADoorsOldProcessLetsGoOfItsTLSClientsOnceThePasswordHasChanged(t *testing.T) {
	r := newStockRig(newShell(t), local.Options{Hosts: 1, Groups: 1}, true)
	installed, addr, dir := r.install(newProgram), r.spareHost().Client, t.TempDir()
	password, pidfile := dir+"/password", dir+"/pid"
	r.check(os.WriteFile(password, []byte("barley"), 0o600))
	installed.start("door", "--cluster", r.File(), "--listen", addr, "--pidfile", pidfile, "--password-file", password,
		"--host-password-file", r.certs+"/password", "--tls-cert", r.certs+"/host-1/tls.crt", "--tls-key", r.certs+"/host-1/tls.key")
	config, _ := r.credentials()
	early := r.connect(addr, config)
	early.expect("AUTH barley", "+OK")

	first := r.awaitPID(pidfile, 0)
	r.check(errors.Join(os.WriteFile(password, []byte("sesame"), 0o600), syscall.Kill(first, syscall.SIGHUP)))
	r.awaitPID(pidfile, first)
	r.eventually("the old process has ended", func() bool { return !isAlive(first) })
	if reply, err := early.ask("PING"); err == nil {
		t.Errorf("the old password still gets %q", reply)
	}
	r.connect(addr, config).expect("AUTH sesame", "+OK")
}

// Nor can one that reads no replies. Since it has written, it is not dropped for that either.
func TestADoorsOldProcessLetsGoOfAClientThatReadsNothingOnceThePasswordHasChanged(t *testing.T) {
	r := newStockRig(newShell(t), local.Options{Hosts: 1, Groups: 1}, false)
	installed, addr, dir := r.install(newProgram), r.spareHost().Client, t.TempDir()
	password, pidfile := dir+"/password", dir+"/pid"
	r.check(os.WriteFile(password, []byte("barley"), 0o600))
	installed.start("door", "--cluster", r.File(), "--listen", addr, "--pidfile", pidfile, "--password-file", password)
	early := r.connect(addr, nil)
	early.expect("AUTH barley", "+OK")
	early.expect("SET k "+strings.Repeat("x", 8000), "+OK")
	early.expect(strings.Repeat("GET k\r\n", 8000), "$8000")

	first := r.awaitPID(pidfile, 0)
	r.check(errors.Join(os.WriteFile(password, []byte("sesame"), 0o600), syscall.Kill(first, syscall.SIGHUP)))
	r.awaitPID(pidfile, first)
	r.eventually("the old process has ended", func() bool { return !isAlive(first) })
}
