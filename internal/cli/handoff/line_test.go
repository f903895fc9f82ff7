package handoff

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connected(t *testing.T) (caller, callee *Line) {
	name := "afloat-test-" + rand.Text()
	l := must(Listen(name))
	defer l.Close()
	caller = must(Dial(name))
	callee = must(Admit(must(l.AcceptUnix())))
	t.Cleanup(func() { _, _ = caller.Close(), callee.Close() })
	return caller, callee
}

func TestEachSocketArrivesWithItsOwnMessage(t *testing.T) {
	caller, callee := connected(t)
	ours, theirs, err := Pair()
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	large := bytes.Repeat([]byte("state"), 1<<20)
	sent := make(chan error)
	go func() {
		sent <- errors.Join(caller.Send('a', nil, nil, time.Minute), caller.Send('b', large, theirs, time.Minute), theirs.Close())
	}()
	first, second := must(callee.Receive()), must(callee.Receive())
	if err := <-sent; err != nil || first.Kind != 'a' || first.Socket != nil || second.Kind != 'b' || !bytes.Equal(second.Body, large) {
		t.Fatalf("sent: %v; got %c with %v, and %c with %d bytes", err, first.Kind, first.Socket, second.Kind, len(second.Body))
	}
	passed := must(Open[net.Conn](second.Socket, net.FileConn))
	must(io.WriteString(passed, "hello"))
	passed.Close()
	if got := must(io.ReadAll(ours)); string(got) != "hello" {
		t.Errorf("the socket carried %q", got)
	}
}

func TestASocketIsClosedIfItsReceiverEndsBeforeTakingIt(t *testing.T) {
	caller, callee := connected(t)
	ours, theirs, err := Pair()
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	for err == nil {
		err = caller.Send('d', nil, theirs, 10*time.Millisecond)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a line that nobody reads gave %v", err)
	}
	_, _ = theirs.Close(), callee.Close()
	if _, err := ours.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the socket's peer got %v", err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
