//go:build known_failures

package fleet

import (
	"os"
	"path/filepath"
	"testing"
)

// Each of these slips gives a fleet that starts, is called healthy, and lacks what the operator wrote down.
func TestAClusterFileWithAKeyThatMeansNothingIsRefused(t *testing.T) {
	const host = `"id": 1, "raft": "10.0.0.1:7101", "admin": "10.0.0.1:7201"`
	for consequence, text := range map[string]string{
		"groups are placed without regard to zones": `{"groups": 1, "hosts": [{` + host + `, "az": "a"}]}`,
		"every port is open to anyone":              `{"groups": 1, "insecure": true, "cert": "certs", "hosts": [{` + host + `}]}`,
		"the number of replicas is the default":     `{"groups": 1, "replica": 7, "hosts": [{` + host + `}]}`,
		"the placement is the default":              `{"groups": 1, "placement": {"cell-size": 10}, "hosts": [{` + host + `}]}`,
	} {
		path := filepath.Join(t.TempDir(), "cluster.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadCluster(path); err == nil {
			t.Errorf("%s is taken without a word, and %s", text, consequence)
		}
	}
}
