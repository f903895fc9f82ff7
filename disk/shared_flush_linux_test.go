package disk

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"
)

const joinedBytes = 8 * PageBytes

// newFileToJoin returns a file on ext4 with some written pages, whose blocks a first Join has looked up.
func newFileToJoin(t *testing.T) (File, string) {
	t.Helper()
	f, path := newFileToSave(t)
	if innermost(f).ext4Device() == 0 {
		t.Skip("only ext4 shares a flush")
	}
	if err := (Write{File: f, Bytes: make([]byte, joinedBytes)}).Save(); err != nil {
		t.Fatal(err)
	}
	if asksToShare(t, f, 0) {
		t.Fatal("a file whose blocks were unknown has asked to share a flush")
	}
	return f, path
}

// asksToShare joins a flush with a write of two bytes, and reports whether that came to the leader, which then lets it down.
func asksToShare(t *testing.T, f File, offset int64) (asked bool) {
	t.Helper()
	flush, joined := NewSharedFlush(f, time.Hour), make(chan error)
	defer flush.End()
	go func() { joined <- flush.Join(Write{File: f, Bytes: []byte("xx"), Offset: offset}) }()
	select {
	case j := <-flush.joiners:
		asked = true
		close(j.done)
	case <-flush.ended:
	}
	if err := <-joined; err != nil {
		t.Fatal(err)
	}
	return asked
}

func TestOnlyAWriteToBlocksThatAreKnownToBeDurableSharesAFlush(t *testing.T) {
	write := func(f File, offset int64) error {
		_, err := f.WriteAt([]byte("x"), offset)
		return err
	}
	for name, c := range map[string]struct {
		change func(File) error
		// lookedUp has a Join come between the change and the write.
		lookedUp bool
		offset   int64
		shares   bool
	}{
		"an overwrite":            {change: func(File) error { return nil }, offset: joinedBytes - 2, shares: true},
		"after another overwrite": {change: func(f File) error { return write(f, PageBytes) }, shares: true},
		"one byte past the end":   {change: func(File) error { return nil }, offset: joinedBytes - 1},
		"after an append":         {change: func(f File) error { return write(f, joinedBytes) }},
		"after a synced append":   {change: func(f File) error { return write(f, joinedBytes+1) }, lookedUp: true, offset: joinedBytes, shares: true},
		"past a last part page":   {change: func(f File) error { return write(f, joinedBytes) }, lookedUp: true, offset: joinedBytes},
		"after a cut":             {change: func(f File) error { return f.Truncate(PageBytes) }},
		"into a hole":             {change: func(f File) error { return write(f, 2*joinedBytes) }, lookedUp: true, offset: joinedBytes - 1},
		"into a hole at the end":  {change: func(f File) error { return f.Truncate(2 * joinedBytes) }, lookedUp: true, offset: joinedBytes},
		"into blocks set aside":   {change: func(f File) error { return f.Allocate(2 * joinedBytes) }, lookedUp: true, offset: joinedBytes},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newFileToJoin(t)
			if err := c.change(f); err != nil {
				t.Fatal(err)
			}
			if c.lookedUp && asksToShare(t, f, 0) {
				t.Error("the first write after the change has asked to share")
			}
			if asked := asksToShare(t, f, c.offset); asked != c.shares {
				t.Errorf("the write has asked to share: %v", asked)
			}
		})
	}
}

func TestEachSideOfASharedFlushKeepsItsOwnFailure(t *testing.T) {
	joining, _ := newFileToJoin(t)
	sound, path := newFileToSave(t)
	other, _ := newFileToSave(t)
	closed, _ := newFileToSave(t)
	closed.Close()
	for name, c := range map[string]struct {
		log, joined File
		want        error
		durable     bool
	}{
		"both are sound":        {log: sound, joined: joining, durable: true},
		"the log's write fails": {log: openToSave(t, path, os.O_RDONLY), joined: joining, want: syscall.EBADF},
		"the log is elsewhere":  {log: openToSave(t, "/dev/null", os.O_RDWR), joined: joining, want: syscall.EINVAL},
		"the log has a layer":   {log: &countingLayer{File: sound, opaque: true}, joined: joining},
		"the joiner is closed":  {log: sound, joined: closed},
	} {
		flush, j := NewSharedFlush(joining, time.Hour), &joiner{file: innermost(c.joined), done: make(chan struct{})}
		go func() { flush.joiners <- j }()
		_, err := flush.Lead(Write{File: c.log, Bytes: []byte("log")}, Write{File: other, Bytes: []byte("copy")})
		flush.End()
		if <-j.done; !errors.Is(err, c.want) || j.durable != c.durable || j.err != nil {
			t.Errorf("%s: the leader got %v, and the joiner %v and durable=%v", name, err, j.err, j.durable)
		}
	}
}

func TestNeitherSideOfASharedFlushWaitsForTheOtherForEver(t *testing.T) {
	joining, path := newFileToJoin(t)
	log, _ := newFileToSave(t)
	other, _ := newFileToSave(t)
	unjoined, unled := NewSharedFlush(log, time.Millisecond), NewSharedFlush(log, time.Millisecond)
	defer unjoined.End()
	defer unled.End()
	_, err := unjoined.Lead(Write{File: log, Bytes: []byte("log")}, Write{File: other, Bytes: []byte("copy")})
	err = errors.Join(err, unled.Join(Write{File: joining, Bytes: []byte("frame")}))
	if got, _ := os.ReadFile(path); err != nil || !bytes.HasPrefix(got, []byte("frame")) {
		t.Fatalf("the joiner's file begins with %q: %v", got[:5], err)
	}
}
