package memnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func want(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func connect(t *testing.T) (client, server net.Conn) {
	l, err := Listen("127.0.0.1:0")
	want(t, err, nil)
	defer l.Close()
	client, err = Dial(t.Context(), l.Addr().String())
	want(t, err, nil)
	server, err = l.Accept()
	want(t, err, nil)
	return client, server
}

func TestBytesArriveInOrderAfterTheLatencyAndBeforeTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := connect(t)
		sent := time.Now()
		io.WriteString(client, "one ")
		io.WriteString(client, "two")
		client.Close()
		if got, err := io.ReadAll(server); string(got) != "one two" || err != nil || time.Since(sent) != latency {
			t.Fatalf("read %q and %v after %v", got, err, time.Since(sent))
		}
		_, err := server.Write([]byte{1})
		want(t, err, syscall.EPIPE)
	})
}

func TestAReadOfNothingAndAWriteToAFullBufferEndAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := connect(t)
		client.SetReadDeadline(time.Now().Add(time.Second))
		_, err := client.Read(make([]byte, 1))
		want(t, err, os.ErrDeadlineExceeded)
		client.SetWriteDeadline(time.Now().Add(time.Second))
		_, err = client.Write(make([]byte, bufferBytes))
		want(t, err, nil)
		_, err = client.Write([]byte{1})
		want(t, err, os.ErrDeadlineExceeded)
	})
}

func TestAnAddressIsTakenUntilItsListenerCloses(t *testing.T) {
	const address = "127.0.0.2:7101"
	for range 2 {
		l, err := Listen(address)
		want(t, err, nil)
		_, err = Listen(address)
		want(t, err, syscall.EADDRINUSE)
		unaccepted, err := Dial(t.Context(), address)
		want(t, err, nil)
		l.Close()
		_, err = unaccepted.Read(make([]byte, 1))
		want(t, err, io.EOF)
		_, err = Dial(t.Context(), address)
		want(t, err, syscall.ECONNREFUSED)
	}
}
