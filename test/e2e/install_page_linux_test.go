package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/kv/password"
)

// pageMachines stands in for what one machine cannot do. Each machine is a folder, and the test starts the unit of each that has enabled it.
const pageMachines = `
ssh() ( mkdir -p "../machines/${1#root@}" && cd "../machines/${1#root@}" && eval "${*:2}" )
systemctl() { [ "$*" = "enable --now afloat" ] && touch enabled; }
chown() { :; }
`

// installPage follows docs/start/install.md, with loopback addresses, free ports and relative paths in place of the page's.
type installPage struct {
	shell
	root  string
	local *strings.Replacer
	units map[string]process // by the machine's folder
}

// bash prepares a script. All that it starts ends with the test.
func (p *installPage) bash(dir, script string) *exec.Cmd {
	cmd := p.command("bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// run runs a block of commands at a terminal, with the variables and functions of the earlier blocks.
func (p *installPage) run(block string) string {
	cmd := p.bash(p.root+"/desk", ". ../shell\n"+p.local.Replace(block)+"\n{ declare -f; export -p; } >../shell")
	cmd.Stdin = p.terminal(strings.Repeat("yes\n", strings.Count(block, "afloat ")))
	cmd.Env = []string{"PATH=" + p.root + "/programs:" + os.Getenv("PATH")}
	out, err := cmd.CombinedOutput()
	if err != nil {
		p.Fatalf("%s%v\n%s", block, err, out)
	}
	enabled, _ := filepath.Glob(p.root + "/machines/*/enabled")
	for _, file := range enabled {
		if _, runs := p.units[filepath.Dir(file)]; !runs {
			p.startUnit(filepath.Dir(file))
		}
	}
	return string(out)
}

func (p *installPage) startUnit(machine string) {
	line := regexp.MustCompile(`(?s)\nExecStart=(.*?[^\\])\n`).FindStringSubmatch(p.textOf("../../deploy/afloat.service"))[1]
	line = strings.NewReplacer("\\\n", "", "/opt/afloat", p.root+"/programs", "/run/afloat", afloattest.RuntimeDir(p.T)).Replace(p.local.Replace(line))
	p.check(os.MkdirAll(machine+"/var/lib/afloat", 0o700))
	p.units[machine] = p.spawnCommand(p.bash(machine, "exec "+line))
}

func newInstallPage(s shell) *installPage {
	p, spare := &installPage{shell: s, root: s.TempDir(), units: map[string]process{}}, s.spareHost()
	swaps := []string{"10.0.0.", "127.0.0.", "/etc/", "etc/", "/var/", "var/"}
	for port, addr := range map[string]string{"7001": spare.Client, "7101": spare.Raft, "7201": spare.Admin} {
		_, free, _ := net.SplitHostPort(addr)
		swaps = append(swaps, port, free)
	}
	p.local = strings.NewReplacer(swaps...)
	s.check(os.Mkdir(p.root+"/desk", 0o700))
	s.check(os.MkdirAll(p.root+"/programs/releases", 0o700))
	s.check(os.Symlink(oldProgram, p.root+"/programs/afloat-v1"))
	s.check(os.Symlink(newProgram, p.root+"/programs/afloat"))
	s.check(os.WriteFile(p.root+"/shell", []byte(pageMachines), 0o600))
	return p
}

func (p *installPage) credential(party string) *certs.Credential {
	credential, err := certs.Load(p.root + "/desk/certs/" + party)
	p.check(err)
	return credential
}

// startTraffic uses the Go client as the page says to.
func (p *installPage) startTraffic() *traffic {
	file, err := password.Watch(p.ctx, p.root+"/desk/password", nil)
	p.check(err)
	client, err := kv.Dial(p.ctx, kv.ClientOptions{Addrs: []string{p.local.Replace("10.0.0.1:7001")}, TLS: p.credential("client").ClientConfig(), Passwords: file.Passwords})
	p.check(err)
	p.Cleanup(func() { client.Close() })
	return rig{shell: p.shell}.startTrafficWith(client)
}

func TestTheInstallationPagesOwnCommandsWork(t *testing.T) {
	p := newInstallPage(newShell(t))
	var load *traffic
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(p.textOf("../../docs/start/install.md"), -1) {
		out := p.run(block[1])
		for _, promised := range regexp.MustCompile(`# prints (.*)`).FindAllStringSubmatch(block[1], -1) {
			if !strings.Contains(out, promised[1]) {
				t.Errorf("%sprinted:\n%s", block[1], out)
			}
		}
		if strings.Contains(block[1], "afloat init") {
			load = p.startTraffic()
		}
	}
	for _, unit := range p.units {
		p.awaitLine([]string{unit.log}, "the passwords have changed", "in_force=1")
	}
	load.flows()
	load.verify()

	if out := p.run("! afloat bench --for 1s"); !strings.Contains(out, "--password-file") {
		t.Errorf("bench without the password printed:\n%s", out)
	}

	// What the page says of a viewer, and of the log.
	p.run(`until afloat host safe-to-stop --host 2 --certs certs/viewer-prometheus; do sleep 1; done
	for command in status "rollout forward --dry-run" "rebalance --dry-run" "repair --dry-run" \
			"init --dry-run" "host accept --host 4 --dry-run"; do
		afloat $command --certs certs/viewer-prometheus
	done`)
	for _, command := range []string{"host drain --host 2", "backup --to saved"} {
		if out := p.run("! afloat " + command + " --certs certs/viewer-prometheus"); !strings.Contains(out, "needs the operator's certificate") {
			t.Errorf("a viewer's %s printed:\n%s", command, out)
		}
	}
	viewer := &http.Client{Transport: &http.Transport{TLSClientConfig: p.credential("viewer-prometheus").ClientConfig()}}
	for path, want := range map[string]int{"/metrics": 200, "/": 200, "/console/data/fleet": 200, "/debug/pprof/heap": 403} {
		if got, page := fetch(viewer, p.local.Replace("https://10.0.0.1:7201")+path, ""); got != want {
			t.Errorf("a viewer got %d for %s: %s", got, path, page)
		}
	}
	log := []string{p.units[p.root+"/machines/127.0.0.2"].log}
	p.awaitLine(log, `caller="operator ana"`, `request="POST /v1/drain"`, "outcome=done")
	p.awaitLine(log, `caller="viewer prometheus"`, "outcome=denied")
}

func TestTheInstallationPageHasEveryKeyOfTheClusterFile(t *testing.T) {
	page := newShell(t).textOf("../../docs/start/install.md")
	for _, part := range []reflect.Type{reflect.TypeFor[fleet.Cluster](), reflect.TypeFor[fleet.Host](), reflect.TypeFor[fleet.InitialPlacement]()} {
		for _, field := range reflect.VisibleFields(part) {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" && !strings.Contains(page, fmt.Sprintf("%q:", key)) {
				t.Errorf("docs/start/install.md lacks the key %q", key)
			}
		}
	}
}
