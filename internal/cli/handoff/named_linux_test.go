package handoff

import (
	"crypto/rand"
	"syscall"
	"testing"
)

// A socket that admits nobody stands for one of another user, whom a test cannot be.
func TestAStrangerWhoHoldsANameKeepsNobodyFromListeningOrCalling(t *testing.T) {
	name := "afloat-test-" + rand.Text()
	for _, taken := range []string{name, name + "-A"} {
		stranger := must(syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
		defer syscall.Close(stranger)
		if err := syscall.Bind(stranger, &syscall.SockaddrUnix{Name: address(taken)}); err != nil {
			t.Fatal(err)
		}
	}
	l, err := Listen(name)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	defer must(Dial(name)).Close()
	if second, err := Listen(name); err == nil {
		t.Error("the same user listens twice under one name", second.Close())
	}
}
