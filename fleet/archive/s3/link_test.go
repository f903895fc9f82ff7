package s3

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// bucketAt returns a bucket whose server, on loopback, answers the request with each number by calling serve.
func bucketAt(t *testing.T, silence time.Duration, serve func(number int32, w http.ResponseWriter, r *http.Request)) *Bucket {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		serve(requests.Add(1), w, r)
	}))
	t.Cleanup(server.Close)
	b, err := Server{Endpoint: server.URL, AccessKey: "a", SecretKey: "b"}.open("s3://bucket", silence)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAReadThatBreaksOffIsRepeated(t *testing.T) {
	b := bucketAt(t, silence, func(number int32, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "4")
		_, _ = io.WriteString(w, "data"[:min(2*number, 4)])
	})
	if data, err := b.Read(t.Context(), "data/x"); string(data) != "data" {
		t.Errorf("got %q, %v", data, err)
	}
}

func TestAListingWhoseReplyStallsFails(t *testing.T) {
	b := bucketAt(t, 100*time.Millisecond, func(_ int32, w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "<ListBucketResult>")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	if names, err := b.List(t.Context(), "cuts", ""); err == nil {
		t.Errorf("got %v", names)
	}
}

func TestAWriteThatMeetsARivalsIsRepeated(t *testing.T) {
	b := bucketAt(t, silence, func(number int32, w http.ResponseWriter, _ *http.Request) {
		if number == 1 {
			http.Error(w, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
		} else {
			http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
		}
	})
	if err := b.Create(t.Context(), "cuts/1", []byte("cut")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("got %v", err)
	}
}
