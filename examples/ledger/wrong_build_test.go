package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// installWrongV2 replaces the program of v2 with one in which some text of one source file is changed.
func (c *cluster) installWrongV2(file, right, wrong string) {
	path, err := filepath.Abs(file)
	check(c.t, err)
	source, err := os.ReadFile(path)
	if check(c.t, err); strings.Count(string(source), right) != 1 {
		c.t.Fatalf("%s must have %q once", file, right)
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: c.dir + "/wrong.go"}})
	check(c.t, err)
	check(c.t, os.WriteFile(c.dir+"/wrong.go", []byte(strings.Replace(string(source), right, wrong, 1)), 0o600))
	check(c.t, os.WriteFile(c.dir+"/overlay.json", overlay, 0o600))
	c.run("env", "CGO_ENABLED=0", "go", "build", "-overlay", c.dir+"/overlay.json", "-o", c.dir+"/v2")
}

func (c *cluster) fails(words string, args ...string) {
	c.t.Helper()
	out, err := exec.CommandContext(c.ctx, c.dir+"/afloat", args...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), words) {
		c.t.Fatalf("%v ended with %v, and did not say %q:\n%s", args, err, words, out)
	}
}

// This builds seven programs, so `make test` leaves it to `make test-ci`.
func TestABuildThatKeepsWrongBooksIsCaughtAndTheBooksAreRefilled(t *testing.T) {
	faults := []struct{ name, file, right, wrong, words string }{
		{"amount", "book/book.go", "credited.Credits += e.Cents", "credited.Credits += e.Cents - 1", "computed another state"},
		{"result", "book/book.go", "r.put(key, e)\n\treturn nil", "r.put(key, e)\n\treturn errors.New(\"refused\")", "gave other results"},
		{"snapshot", "book/snapshot.go", "string(key) == stampKey", `string(key) == stampKey || string(key) == accountPrefix+"ada"`, "computed another state"},
		{"rare", "book/book.go", "if earlier != e {", "if r.put(key, e); earlier != e {", "computed another state"},
	}
	c := startCluster(t, replicas)
	clerks := c.hireClerks()
	for _, fault := range faults {
		c.installWrongV2(fault.file, fault.right, fault.wrong)
		clerks.work()
		if fault.name == "snapshot" {
			c.afloat("storage", "backup", "--host", "2", "--out", c.dir+"/backup")
			c.run(c.dir+"/afloat", "replay", "--in", c.dir+"/backup", "--old", c.dir+"/v1", "--new", c.dir+"/v1", "--min-commands", "0")
			c.fails("in its snapshot", "replay", "--in", c.dir+"/backup", "--old", c.dir+"/v1", "--new", c.dir+"/v2")
		}
		if fault.name == "rare" { // It strikes after the canary has passed, and is found on the way back.
			c.afloat("rollout", "forward", "--to-release", "v2", "--hosts", "1")
			if status, _ := c.insist(2, http.MethodPut, "/books/1/transfer/0", Entry{Debit: "x", Credit: "y", Cents: 1}); status == http.StatusNoContent {
				t.Fatal("an id was used twice")
			}
		} else {
			c.fails(fault.words, "rollout", "forward", "--to-release", "v2", "--cluster", c.dir+"/cluster.json")
		}
		clerks.work()
		c.afloat("rollout", "back")
		c.expectRelease("v1")
		for book := range books {
			c.afloat("group", "checksum", "--group", fmt.Sprint(book+1))
		}
	}
	clerks.dismiss()
	for book, want := range clerks.books {
		for _, h := range c.Hosts {
			if got := c.accounts(h.ID, book); !maps.Equal(got, want) {
				t.Errorf("host %d has book %d as\n%v\nbut what was acknowledged comes to\n%v", h.ID, book, got, want)
			}
		}
	}
}
