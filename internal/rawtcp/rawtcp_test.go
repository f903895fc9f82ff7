package rawtcp_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/rawtcp"
)

func pair(t *testing.T) (near, far *rawtcp.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(dialled.Close(), accepted.Close()) })
	return rawtcp.Wrap(dialled), rawtcp.Wrap(accepted)
}

func TestMoreThanTheKernelHoldsArrivesWholeAndThenEnds(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	taken := near.TryWrite(sent)
	if taken == len(sent) {
		t.Fatal("the kernel took all of it, so nothing is tested")
	}
	go func() {
		_, err := near.Write(sent[taken:])
		if err = errors.Join(err, near.CloseWrite()); err != nil {
			t.Error(err)
		}
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d of %d bytes arrived, or they differ: %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndCloseEndAReadOrAWrite(t *testing.T) {
	near, _ := pair(t)
	_ = near.SetDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline: %v", err)
	}
	if _, err := near.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write past its deadline: %v", err)
	}
	_ = near.Close()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close: %v", err)
	}
}
