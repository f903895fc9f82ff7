package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/certs"
)

// fetch returns a reply's status and body, or 0 if there is none.
func fetch(client *http.Client, url, name string) (int, string) {
	req, _ := http.NewRequest(http.MethodGet, url, nil)
	req.Host = name
	resp, err := client.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(body)
}

func TestUnderTLSEachViewOfTheFleetAdmitsOnlyWhomItShould(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(3)
	file, folder := dir+"/cluster.json", dir+"/certs"
	s.succeeds(newProgram, "certs", "--cluster", file, "--dir", folder)
	clients := map[string]*http.Client{}
	for name, party := range map[string]string{"operator": "operator", "host": "host-2", "client": "client", "stranger": "client"} {
		credential, err := certs.Load(folder + "/" + party)
		s.check(err)
		config := credential.ClientConfig()
		if name == "stranger" {
			config.Certificates, config.GetClientCertificate = nil, nil
		}
		clients[name] = &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	}

	// The operator's key is not where the hosts could find it.
	s.check(os.Mkdir(dir+"/laptop", 0o700))
	s.check(os.Rename(folder+"/operator", dir+"/laptop/operator"))
	for i, program := range []string{oldProgram, newProgram, newProgram} {
		s.runHost(program, "--cluster", file, "--certs", folder, "--id", i+1, fmt.Sprint("--open-metrics=", i == 2))
	}
	s.found("--cluster", file, "--certs", dir+"/laptop")
	first, third := "https://"+cluster.Hosts[0].Admin, "https://"+cluster.Hosts[2].Admin
	s.eventually("a host's console shows the whole fleet", func() bool {
		_, body := fetch(clients["operator"], first+"/console/data/fleet", "")
		return strings.Contains(body, `"healthy":true`) && strings.Count(body, `"runs":"v2 on flat"`) == 2
	})
	for url, admitted := range map[string]string{
		first + "/": "operator", first + "/console/data/host/2": "operator", first + "/console/data/group/1": "operator",
		third + "/debug/pprof/heap": "operator", first + "/metrics": "operator host",
		third + "/metrics": "operator host client stranger", first + "/healthz": "operator host client stranger",
	} {
		for name, client := range clients {
			want := http.StatusForbidden
			if strings.Contains(admitted, name) {
				want = http.StatusOK
			}
			if got, body := fetch(client, url, ""); got != want {
				t.Errorf("%s answers the %s with %d, want %d: %.200q", url, name, got, want, body)
			}
		}
	}

	cmd := s.command(newProgram, "console", "--cluster", file, "--certs", dir+"/laptop")
	out, err := cmd.StdoutPipe()
	s.check(err)
	s.check(cmd.Start())
	s.Cleanup(func() { cmd.Wait() })
	var url string
	_, err = fmt.Fscanf(bufio.NewReader(out), "Console: %s", &url)
	s.check(err)
	if _, body := fetch(http.DefaultClient, url+"console/data/group/1", ""); !strings.Contains(body, `"kind":"kv"`) {
		t.Errorf("the operator's own console says %s", body)
	}
	if status, _ := fetch(http.DefaultClient, url+"console/data/fleet", "rebound.example"); status != http.StatusNotFound {
		t.Errorf("the operator's own console answers to another name with %d", status)
	}
}
