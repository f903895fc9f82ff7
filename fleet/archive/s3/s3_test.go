package s3

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// Open sends no request, so this test reaches no server.
func TestThereIsNoDefaultEndpointAndNoOtherSourceOfKeys(t *testing.T) {
	for words, try := range map[string]struct {
		Server
		location string
	}{
		"AWS_ENDPOINT_URL":  {Server{AccessKey: "a", SecretKey: "b"}, "s3://bucket"},
		"scheme":            {Server{Endpoint: "127.0.0.1:1", AccessKey: "a", SecretKey: "b"}, "s3://bucket"},
		"AWS_ACCESS_KEY_ID": {Server{Endpoint: "http://127.0.0.1:1"}, "s3://bucket"},
		"names no bucket":   {Server{Endpoint: "http://127.0.0.1:1", AccessKey: "a", SecretKey: "b"}, "s3:///prefix"},
	} {
		if _, err := try.Open(try.location); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want an error with %q", err, words)
		}
	}
}

func TestARealServerKeepsTheRulesOfAStore(t *testing.T) {
	server, location := FromEnvironment(), os.Getenv("AFLOAT_TEST_BUCKET")
	if location == "" || !strings.HasPrefix(server.Endpoint, "http://127.0.0.1:") {
		t.Skip("this needs an S3 server on loopback: run it under test/scripts/backup/with-s3.sh")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	b, err := server.Open(fmt.Sprint(location, "/a prefix/", os.Getpid(), "/"))
	check(err)
	check(timeline.CheckExclusive(ctx, b))
	if _, err := b.Read(ctx, "cuts/none"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gives %v", err)
	}
	var names []string
	for i := range 1100 { // That is more than one page of a listing, or of a deletion.
		name := fmt.Sprintf("cuts/%012d", i)
		var rivals sync.WaitGroup
		var winners, winner atomic.Int32
		for rival := range int32(max(3-i, 1)) { // SeaweedFS keeps each loser waiting for seconds.
			rivals.Go(func() {
				if err := b.Create(ctx, name, []byte{byte(rival)}); err == nil {
					winners.Add(1)
					winner.Store(rival)
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
			})
		}
		rivals.Wait()
		data, err := b.Read(ctx, name)
		if check(err); winners.Load() != 1 || !bytes.Equal(data, []byte{byte(winner.Load())}) {
			t.Fatalf("%d writers have created %s, the last of them %d, and it holds %v", winners.Load(), name, winner.Load(), data)
		}
		names = append(names, name)
	}
	for _, kept := range [][]string{names, names[1050:]} {
		check(b.Delete(ctx, names[:len(names)-len(kept)]))
		listed, err := b.List(ctx, "cuts", "")
		if check(err); !slices.Equal(listed, kept) {
			t.Fatalf("%d objects are listed, want %d", len(listed), len(kept))
		}
	}
	if listed, err := b.List(ctx, "cuts", names[1097]); !slices.Equal(listed, names[1098:]) {
		t.Errorf("after %s, the list is %v (%v)", names[1097], listed, err)
	}
	server.SecretKey = "wrong"
	denied, err := server.Open(b.String())
	check(err)
	if _, err := denied.Read(ctx, names[1099]); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a wrong key gives %v", err)
	}
}
