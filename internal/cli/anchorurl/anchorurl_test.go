package anchorurl

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func TestABadURLIsRefusedWithItsCause(t *testing.T) {
	for url, cause := range map[string]string{
		"127.0.0.1:1":                         "must begin with",
		"etcd://":                             "not of the form",
		"etcd://127.0.0.1:1,":                 "not of the form",
		"etcd://127.0.0.1:port":               "not of the form",
		"etcd://me:hunter2@127.0.0.1:1":       "password-file",
		"etcd://127.0.0.1:1?password=hunter2": `no parameter "password"`,
		"etcd://127.0.0.1:1?user=me":          "both a user and a password",
		"etcd://127.0.0.1:1?user=me&password-file=" + os.DevNull: "is empty",
		"etcd://127.0.0.1:1?cert=a":                              "both cert and key",
		"etcd://127.0.0.1:1?ca=" + os.DevNull:                    "no certificate",
		"etcd+http://127.0.0.1:1?ca=a":                           `no parameter "ca"`,
		"kubernetes://127.0.0.1:1":                               "namespace",
		"kubernetes://127.0.0.1:1/a/b":                           "namespace",
		"kubernetes:///afloat":                                   "not of the form",
		"kubernetes://127.0.0.1:1/a?token-file=missing":          "missing",
	} {
		if a, err := Open(url); a != nil || err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v, %v; want %q", url, a, err, cause)
		}
	}
}

func TestAnotherServiceDoesNotPassForAnEmptyAnchor(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer server.Close()
	a, err := Open("etcd+" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := a.Load(t.Context(), "host-1"); err == nil {
		t.Fatal("the load has succeeded")
	}
}
