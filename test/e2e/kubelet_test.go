//go:build kubernetes && linux

package e2e

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// This file stands in for the kubelets and for DNS. It runs each pod's command as a process, under the pod's user, in a
// read-only root that has only the two programs and the pod's volumes. Each pod gets a new address and a new /dev/shm.

// pod has the fields of a Pod that are acted on.
type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName        string
		SecurityContext struct{ RunAsUser, RunAsGroup uint32 }
		Containers      []container
		Volumes         []struct {
			Name string
			volumeSource
			PersistentVolumeClaim *struct{ ClaimName string }
			Projected             struct{ Sources []volumeSource }
		}
	}

	ip, root string
	env      []string
	running  process
	// reported is the readiness that the API server was last told of.
	reported string
}

type container struct {
	Command []string
	Env     []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                                []struct{ Name, MountPath, SubPathExpr string }
	StartupProbe, LivenessProbe, ReadinessProbe *httpProbe
}

type httpProbe struct {
	HTTPGet struct{ Scheme, Port, Path string }
}

type volumeSource struct {
	ConfigMap, Secret *keyFiles
}

type keyFiles struct {
	Name, SecretName string
	Items            []struct{ Key, Path string }
}

// syncPods starts, probes and stops the pods, and returns how many hosts are ready.
func (k *controlPlane) syncPods() (ready int) {
	var list struct{ Items []*pod }
	k.check(json.Unmarshal([]byte(k.kubectl("get pods -o json")), &list))
	for _, listed := range list.Items {
		name := listed.Metadata.Name
		switch p := k.pods[name]; {
		case listed.Metadata.DeletionTimestamp != "":
			if delete(k.pods, name); p != nil {
				p.running.stop()
			}
			k.kubectl("delete pod --force --wait=false --ignore-not-found", name)
		case p == nil && listed.Spec.NodeName != "":
			k.startPod(listed)
		case p != nil:
			if k.reportReadiness(p) && p.Spec.Containers[0].ReadinessProbe != nil {
				ready++
			}
		}
	}
	return ready
}

func (k *controlPlane) startPod(p *pod) {
	k.started++
	k.pods[p.Metadata.Name], p.ip, p.root = p, fmt.Sprint("127.1.0.", k.started), k.TempDir()
	k.addresses.Store(p.Metadata.Name+".hosts.afloat.svc", p.ip)
	names := "127.0.0.1 kubernetes.default.svc\n"
	for name, ip := range k.addresses.Range {
		names += fmt.Sprintln(ip, name)
	}
	k.writeFile(filepath.Join(k.dir, "hosts"), []byte(names))

	fields := map[string]string{"status.podIP": p.ip, "metadata.namespace": "afloat"}
	for label, value := range p.Metadata.Labels {
		fields["metadata.labels['"+label+"']"] = value
	}
	for _, v := range p.Spec.Containers[0].Env {
		p.env = append(p.env, v.Name+"="+cmp.Or(v.Value, fields[v.ValueFrom.FieldRef.FieldPath]))
	}
	k.makeRoot(p)
	p.running = k.spawnCommand(k.inPod(p, p.Spec.Containers[0].Command...))
}

func (p *pod) expand(text string) string {
	for _, v := range p.env {
		name, value, _ := strings.Cut(v, "=")
		text = strings.ReplaceAll(text, "$("+name+")", value)
	}
	return text
}

func (k *controlPlane) inPod(p *pod, command ...string) *exec.Cmd {
	cmd := exec.CommandContext(k.ctx, command[0])
	for _, arg := range command[1:] {
		cmd.Args = append(cmd.Args, p.expand(arg))
	}
	user := p.Spec.SecurityContext
	cmd.Env, cmd.Dir = p.env, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: p.root, Setpgid: true, Credential: &syscall.Credential{Uid: user.RunAsUser, Gid: user.RunAsGroup}}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

func (k *controlPlane) makeRoot(p *pod) {
	mount := func(source, path, kind string, flags uintptr) {
		path = filepath.Join(p.root, path)
		if info, err := os.Stat(source); err == nil && !info.IsDir() {
			k.writeFile(path, nil)
		} else {
			k.check(os.MkdirAll(path, 0o755))
		}
		k.check(syscall.Mount(source, path, kind, flags, ""))
	}
	mount("tmpfs", "/", "tmpfs", 0)
	k.Cleanup(func() { k.check(syscall.Unmount(p.root, syscall.MNT_DETACH)) })
	mount("tmpfs", "/dev/shm", "tmpfs", 0)
	mount("proc", "/proc", "proc", 0)
	for path, source := range map[string]string{
		"/usr/bin/afloat": newProgram, "/usr/bin/afloat-v1": oldProgram, "/etc/hosts": filepath.Join(k.dir, "hosts"), os.DevNull: os.DevNull,
	} {
		mount(source, path, "", syscall.MS_BIND)
	}
	volumes := k.makeVolumes(p)
	for _, m := range p.Spec.Containers[0].VolumeMounts {
		mount(filepath.Join(volumes[m.Name], p.expand(m.SubPathExpr)), m.MountPath, "", syscall.MS_BIND)
	}
	mount("", "/", "", syscall.MS_REMOUNT|syscall.MS_RDONLY)
}

// makeVolumes returns the folder of each of a pod's volumes. That of a claim outlives the pod.
func (k *controlPlane) makeVolumes(p *pod) map[string]string {
	folders := map[string]string{}
	for _, v := range p.Spec.Volumes {
		dir := filepath.Join(k.dir, p.Metadata.UID, v.Name)
		if claim := v.PersistentVolumeClaim; claim != nil {
			dir = filepath.Join(k.dir, claim.ClaimName)
			if err := os.Mkdir(dir, 0o755); !os.IsExist(err) { // Each claim is a file system of its own.
				k.check(syscall.Mount("tmpfs", dir, "tmpfs", 0, ""))
				k.Cleanup(func() { k.check(syscall.Unmount(dir, syscall.MNT_DETACH)) })
			}
			k.check(os.Chown(dir, int(p.Spec.SecurityContext.RunAsUser), -1))
		}
		folders[v.Name] = dir
		for _, source := range append(v.Projected.Sources, v.volumeSource) {
			switch {
			case source.ConfigMap != nil:
				writeKeys[string](k, dir, "configmap", source.ConfigMap)
			case source.Secret != nil:
				writeKeys[[]byte](k, dir, "secret", source.Secret)
			}
		}
	}
	return folders
}

func writeKeys[Content string | []byte](k *controlPlane, dir, kind string, files *keyFiles) {
	var object struct{ Data map[string]Content }
	k.check(json.Unmarshal([]byte(k.kubectl("get -o json", kind, cmp.Or(files.Name, files.SecretName))), &object))
	for _, item := range files.Items {
		k.writeFile(filepath.Join(dir, item.Path), []byte(object.Data[item.Key]))
	}
	if files.Items == nil {
		for key, content := range object.Data {
			k.writeFile(filepath.Join(dir, key), []byte(content))
		}
	}
}

func (k *controlPlane) writeFile(path string, content []byte) {
	k.check(os.MkdirAll(filepath.Dir(path), 0o755))
	k.check(os.WriteFile(path, content, 0o644))
}

// reportReadiness calls a pod ready if it passes all its probes.
func (k *controlPlane) reportReadiness(p *pod) bool {
	c, ready := p.Spec.Containers[0], "False"
	if p.passes(c.StartupProbe) && p.passes(c.LivenessProbe) && p.passes(c.ReadinessProbe) {
		ready = "True"
	}
	if p.reported != ready {
		p.reported = ready
		k.kubectl("patch pod --subresource status", p.Metadata.Name, "--patch",
			fmt.Sprintf(`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q}]}}`, ready))
	}
	return ready == "True"
}

// passes shows no certificate and checks none, as a kubelet does.
func (p *pod) passes(probe *httpProbe) bool {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, port := range p.Spec.Containers[0].Ports {
		if probe != nil && port.Name == probe.HTTPGet.Port {
			answer, err := client.Get(fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, p.ip, port.ContainerPort, probe.HTTPGet.Path))
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
		}
	}
	return probe == nil
}
