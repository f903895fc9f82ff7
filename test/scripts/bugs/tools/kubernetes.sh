# Shared: runs one test of kubernetes_test.go.in on the control plane of `make test-kubernetes`, in namespaces that reach nothing else.
# Needs root, and etcd, kubectl, kube-apiserver, kube-scheduler and kube-controller-manager in the PATH or in bin/kubernetes/bin.
PATH=$PATH:$PWD/bin/kubernetes/bin
for program in etcd kubectl kube-apiserver; do command -v $program >/dev/null || { echo "no $program"; exit 2; }; done
work=$(mktemp -d); trap 'rm -rf "$work"' EXIT
echo "{\"Replace\": {\"$PWD/test/e2e/finds_test.go\": \"$(cd "$(dirname "$0")" && pwd)/kubernetes_test.go.in\"}}" >"$work/overlay.json"
AFLOAT_E2E_PROGRAMS=$PWD/bin CGO_ENABLED=0 go test -count=1 -vet=off -timeout 8m -overlay "$work/overlay.json" -tags kubernetes \
	-exec 'unshare --net --pid --fork --kill-child --mount-proc' -run "^$test\$" -v ./test/e2e 2>&1 | tee "$work/out"
grep -q '^VERDICT 1' "$work/out" && exit 1
grep -q '^VERDICT 0' "$work/out" && exit 0
exit 2
