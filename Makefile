# `make demo` shows what Afloat is for, and `make test` that it works.
# Both need only Go and make.

GO ?= go
# The linters have a module of their own, so that they never enter ours.
TOOL := $(GO) tool -modfile=internal/tools/go.mod
MODULE := github.com/afloat-raft/afloat
# Both releases with fault hooks are built here, and embedded in afloat-lab.
LAB_HOSTS := cmd/afloat-lab/hosts
# BUILD names the programs where Go records no commit, as in a linked worktree or a source archive.
BUILD ?= $(shell git describe --always --dirty --abbrev=7 --exclude='*' 2>/dev/null)
STAMP = -X $(MODULE)/internal/buildinfo.stamp=$(BUILD)

.PHONY: build release demo test test-ci test-full test-kubernetes test-scripts check format lint api vuln bench fuzz mutants known-failures promises clean
.PHONY: short-sweeps short-store short-others short-e2e short-interop rules tools-tests promises-tests
.PHONY: ci-known-failures ci-compile ci-sweeps ci-store ci-store-race ci-store-damage ci-kit ci-kv ci-examples ci-others-0 ci-others-1 ci-scenarios ci-scenarios-race
.PHONY: ci-fleet-0 ci-fleet-1 ci-fleet-2 ci-busy-fleets ci-measuring-fleets ci-e2e-0 ci-e2e-1 ci-clients ci-heavy-clients ci-hashicorp ci-bench ci-interop

build: ## bin/afloat, the new release; bin/afloat-v1, the old one; and bin/afloat-lab, the simulator and the torture
	CGO_ENABLED=0 $(GO) build -ldflags='$(STAMP)' -o bin/afloat ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_v1 -ldflags='$(STAMP)' -o bin/afloat-v1 ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_lab -ldflags='-s $(STAMP)' -o $(LAB_HOSTS)/afloat ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_lab,afloat_v1 -ldflags='-s $(STAMP)' -o $(LAB_HOSTS)/afloat-v1 ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_lab -ldflags='$(STAMP)' -o bin/afloat-lab ./cmd/afloat-lab

# A version in development ends with its commit's time, so that a package manager takes the later package for the newer.
SOURCE_VERSION := $(shell sed -n 's/^const Version = "\(.*\)"/\1/p' internal/buildinfo/buildinfo.go)
VERSION ?= $(SOURCE_VERSION:-dev=-dev.$(shell TZ=UTC git log -1 --format=%cd --date=format-local:%Y%m%d%H%M%S))
ARCHES ?= amd64 arm64
release: ## in bin/release: static archives, Debian packages and container images; takes VERSION and ARCHES
	LDFLAGS='$(STAMP)' deploy/package/release.sh $(VERSION) bin/release $(ARCHES)

demo: build ## catch a faulty build, then roll ten hosts forward, back and forward under load, and commit
	CGO_ENABLED=0 $(GO) build -tags afloat_faulty -ldflags='-s $(STAMP)' -o bin/demo/afloat-faulty ./cmd/afloat
	bin/afloat demo --faulty bin/demo/afloat-faulty

# There are three tiers of tests: test, test-ci and test-full. docs/CONTRIBUTING.md says what each runs.
#
# Tests on the real clock have time limits, so they never share cores with those that only compute, and each has two cores.
# No more than eight of one package run at a time, since they share a disk and a collector.
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
AT_ONCE ?= $(shell echo $$(($(CORES) < 4 ? 2 : $(CORES) < 16 ? $(CORES) / 2 : 8)))
SWEEPS := ./internal/lab/sim ./internal/raft ./internal/replica ./test/spec/seats
ON_THE_FAKE_CLOCK := ./fleet ./test/scenario
OTHERS = $(filter-out $(addprefix $(MODULE)/,$(patsubst ./%,%,$(SWEEPS) $(ON_THE_FAKE_CLOCK) ./internal/store ./test/e2e)),$(shell $(GO) list ./...))
# Most tests of those packages run one after another, so two packages at a time use the cores better than one.
TWO_PACKAGES = -p 2 -parallel $$((($(AT_ONCE) + 1) / 2))

# These flags only save time. `make check` vets, and no test needs a debugger. go-redis takes twice as long to compile
# with inlining. With cgo, which the race detector needs, Pebble would compile a zstd in C that the programs do not use.
# Without cgo, tests share their compiled packages with the programs.
QUICKLY := GOFLAGS="$$GOFLAGS -vet=off -ldflags=-w" GORACE="$$GORACE atexit_sleep_ms=0"
PLAIN_FLAGS := -gcflags=github.com/redis/go-redis/...=-l
DETECTOR := -race -overlay='$(CURDIR)/bin/race/overlay.json'
RACE_FLAGS := $(DETECTOR) -tags pebblegozstd -gcflags=all=-dwarf=false '-gcflags=github.com/redis/go-redis/...=-l -dwarf=false'
TEST := $(QUICKLY) CGO_ENABLED=0 $(GO) test -count=1 -timeout 20m $(PLAIN_FLAGS)
RACE := $(QUICKLY) $(GO) test -count=1 -timeout 20m $(RACE_FLAGS)
# This compiles packages with their tests into Go's cache, and links nothing.
COMPILE = $(GO) list -test -export -f ''

# Everything is compiled first, so that no test spends its time limit on that. All steps run, even after one has failed.
test: ## every package, with a tenth of each sweep and three tests of real processes
	CGO_ENABLED=0 $(GO) build ./cmd/... ./examples/ledger
	CGO_ENABLED=0 $(COMPILE) $(PLAIN_FLAGS) ./... >/dev/null
	@$(MAKE) --no-print-directory -k -j 1 short-sweeps short-store short-others short-e2e short-interop

short-sweeps:
	$(TEST) -short $(ON_THE_FAKE_CLOCK) $(SWEEPS)

short-store:
	$(TEST) -short -parallel $(AT_ONCE) ./internal/store

short-others:
	@echo go test -short [the other packages]; $(TEST) -short -skip KeepsWrongBooks $(TWO_PACKAGES) $(OTHERS)

short-e2e:
	$(TEST) -short -parallel $(AT_ONCE) ./test/e2e

short-interop:
	CGO_ENABLED=0 $(GO) test -C test/interop -count=1 -short ./...

# The tests of open bugs fill and stall disks, so they run beside the parts that have no time limits. The longest parts come first.
UNTIMED_PARTS := ci-known-failures check ci-sweeps ci-compile
TIMED_PARTS := test ci-heavy-clients ci-clients ci-e2e-1 ci-scenarios ci-kit ci-store-damage ci-e2e-0 ci-fleet-0 ci-fleet-1 ci-fleet-2 ci-others-0 ci-others-1 ci-kv ci-store-race ci-store \
	ci-examples ci-scenarios-race ci-hashicorp ci-bench ci-busy-fleets ci-interop ci-measuring-fleets
test-ci: ## on Linux: also whole sweeps, the real clock, the race detector, all short tests of real processes, check and known-failures
	@.ci/lanes '$(UNTIMED_PARTS)' '$(TIMED_PARTS)'

ci-compile: bin/fleet.test
	CGO_ENABLED=0 $(COMPILE) $(PLAIN_FLAGS) ./... >/dev/null
	$(COMPILE) $(RACE_FLAGS) ./... >/dev/null
	for module in bench hashicorp; do (cd $$module && CGO_ENABLED=0 $(COMPILE) $(PLAIN_FLAGS) ./... >/dev/null) || exit; done
	cd test/interop && CGO_ENABLED=0 $(COMPILE) ./... >/dev/null

# Without this overlay, Go's race detector now and then crashes on the fake clock.
bin/fleet.test ci-store-race ci-store-damage ci-kv ci-kit ci-examples ci-others-0 ci-others-1 ci-scenarios-race test-full: bin/race/overlay.json
bin/race/overlay.json: .ci/race-overlay
	GO=$(GO) .ci/race-overlay $(@D)

bin/fleet.test: $(wildcard $(shell git ls-files '*.go' 2>/dev/null))
	$(RACE) -c -o $@ ./fleet

# The race detector has little to see in the simulator and the core, which are one goroutine a test, or in e2e, whose hosts are
# other processes. The store's sweeps and the scenarios that move much data take twenty times as long with it, so it sees them in test-full.
STORE_SWEEPS := SlowDisksRough|BitAnywhere|AnyStep|EveryStep|BackAndForthThrough|CrashAfterCrash|NoOrderOfCommands|AFailingMirrorNever|AnyBackendMirrorsAnyOther
HOSTS_AT_WORK := KillsWipes|AnyHostTakes|HandoverFailsNoWrite|ARetryTakes|EveryHostSwitches|AddedRemoved|Session|Quer|Clos|Panic|Events|Init|CopiedToAnother|SentOnlyTo
BUSY_FLEETS := RefusedEvenWhileItsPeerStarts|ForwardBackForwardCommitLoses|KeepsTheApplicationsOwnGroupsServing|OnNoRecordYieldsToTheOldHistory|HealsAHostThatDiesInItsTurn|PastDeadHostsThatHoldNothing|MissedACommitFollow
# These tests judge latencies and rates, which the detector and busy cores would decide, or restore a dozen fleets each. So they keep the fake clock.
MEASURING_FLEETS := ServesSlowlyHalts|RatesThatFollowTheTraffic|StatusSeesOneHistory
STOCK_CLIENTS := StockClient|GoRedis|Ioredis|NodeRedis
ci-%: export AFLOAT_REAL_CLOCK = 1

ci-sweeps:
	$(TEST) $(SWEEPS)

ci-store:
	$(TEST) -parallel $(AT_ONCE) ./internal/store

ci-store-race:
	$(RACE) -parallel $(AT_ONCE) -skip '$(STORE_SWEEPS)|$(STORE_DAMAGE)' ./internal/store

# These two take twice as long as all the others.
STORE_DAMAGE := ADamagedSectorOfTheLogCostsOnly|NoDamageToAnyFileGives
ci-store-damage:
	$(RACE) -parallel $(AT_ONCE) -run '$(STORE_DAMAGE)' ./internal/store

# With the detector, each of these packages keeps most of a lane busy by itself.
HUNGRY := kit kv examples/ledger examples/payments
ci-kv:
	$(RACE) -parallel 4 ./kv

ci-kit:
	$(RACE) -parallel 4 ./kit

ci-examples:
	$(RACE) -p 1 -parallel 4 ./examples/ledger ./examples/payments

# Each of these targets takes every second package.
ci-others-0 ci-others-1: ci-others-%:
	@echo go test -race [half of the other packages]; \
		$(RACE) $(TWO_PACKAGES) $$(printf '%s\n' $(filter-out $(addprefix $(MODULE)/,$(HUNGRY)),$(OTHERS)) | awk 'NR % 2 == $*')

ci-bench:
	cd bench && $(TEST) $(TWO_PACKAGES) ./...

ci-interop:
	CGO_ENABLED=0 $(GO) test -C test/interop -count=1 -parallel $(AT_ONCE) ./...

# These mostly wait for elections. They run without the detector, which finds a race inside hashicorp/raft when an address changes.
ci-hashicorp:
	cd hashicorp && $(TEST) -p 1 -parallel $$((2 * $(AT_ONCE))) ./...

ci-scenarios:
	$(TEST) -parallel $(AT_ONCE) ./test/scenario

ci-scenarios-race:
	$(RACE) -parallel 4 -run '$(HOSTS_AT_WORK)' ./test/scenario

# The detector slows down much more than in proportion when one process runs many fleets, so each test has a process of its own.
# Each of these targets takes every third test.
ci-fleet-0 ci-fleet-1 ci-fleet-2: ci-fleet-%: bin/fleet.test
	cd fleet && tests=$$(../bin/fleet.test -test.list '^(Test|Fuzz|Example)') && echo "$$tests" | grep -E -v '$(BUSY_FLEETS)|$(MEASURING_FLEETS)' | awk 'NR % 3 == $*' | \
		$(QUICKLY) GOMAXPROCS=4 xargs -P $(AT_ONCE) -n 1 sh -c 'out=$$(../bin/fleet.test -test.timeout 10m -test.run "^$$0$$" 2>&1) || { echo "$$out"; exit 1; }'

# With the detector these take nearly a minute of processor time, which is also their limit. It sees them in test-full.
ci-busy-fleets:
	$(TEST) -run '$(BUSY_FLEETS)' ./fleet

ci-measuring-fleets: bin/fleet.test
	cd fleet && AFLOAT_REAL_CLOCK= ../bin/fleet.test -test.run '$(MEASURING_FLEETS)'

# About half of the names begin with this letter.
ci-e2e-0:
	$(TEST) -parallel $(AT_ONCE) -run '^TestA' -skip '$(STOCK_CLIENTS)' ./test/e2e

ci-e2e-1:
	$(TEST) -parallel $(AT_ONCE) -skip '^TestA|$(STOCK_CLIENTS)' ./test/e2e

# These run with their long cases. The longest loads ten hosts with all clients, so it needs eight cores.
HEAVY_CLIENTS := StockClientsSeeNoErrorAndNoDuplicate
CLIENT_TESTS = AFLOAT_LONG=1 $(TEST) -timeout 40m -parallel $$(($(CORES) < 4 ? 1 : $(AT_ONCE) < 4 ? $(AT_ONCE) : 4))
ci-clients:
	$(CLIENT_TESTS) -run '$(STOCK_CLIENTS)' -skip $(HEAVY_CLIENTS) ./test/e2e

ci-heavy-clients:
	[ $(CORES) -lt 8 ] || $(CLIENT_TESTS) -run $(HEAVY_CLIENTS) ./test/e2e

test-full: export AFLOAT_REAL_CLOCK = 1
test-full: ## also the long tests, and those that need stock Redis clients, spin, Chromium or root
	.ci/install redis-cli:redis-tools promtool:prometheus spin:spin chromium:chromium mkfs.xfs:xfsprogs node:nodejs npm:npm ip:iproute2 nft:nftables jq:jq curl:curl /usr/lib/python3/dist-packages/redis:python3-redis
	test/e2e/testdata/clients/install.sh
	$(GO) test $(DETECTOR) -count=1 -timeout 60m -p 1 -parallel 6 . ./test/scenario $(SWEEPS) ./internal/store ./test/e2e
	$(GO) test $(DETECTOR) -count=1 -parallel 1 -run '$(BUSY_FLEETS)' ./fleet
	AFLOAT_LONG=1 AFLOAT_STRESS=60s $(GO) test -count=1 -timeout 90m ./...
	AFLOAT_LONG=1 $(GO) test -C test/interop -count=1 ./...
	AFLOAT_LONG=1 $(GO) test -C test/powercut -count=1 -timeout 40m -v .
	test/spec/check.sh
	.ci/install debootstrap:debootstrap skopeo:skopeo systemd-analyze:systemd
	deploy/package/check.sh
	$(MAKE) test-kubernetes test-scripts

# Debian has no kube-apiserver, so it comes from conda-forge, in a download of 130 MB.
.PHONY: control-plane
control-plane:
	.ci/install etcd:etcd-server ip:iproute2 unshare:util-linux
	command -v kube-apiserver || [ -x bin/kubernetes/bin/kube-apiserver ] || micromamba create -y -q -p $(CURDIR)/bin/kubernetes -c conda-forge kubernetes-server=1.34 kubernetes-client=1.34

test-scripts: build control-plane ## as root: the scripts that have shown bugs, in test/scripts/bugs. ONLY picks some, such as upgrade or upgrade/2
	.ci/install nft:nftables jq:jq curl:curl cc:gcc strace:strace redis-cli:redis-tools node:nodejs npm:npm /usr/lib/python3/dist-packages/redis:python3-redis
	test/e2e/testdata/clients/install.sh
	command -v weed || [ -x bin/seaweedfs/bin/weed ] || micromamba create -y -q -p $(CURDIR)/bin/seaweedfs -c conda-forge seaweedfs
	PATH="$$PATH:$(CURDIR)/bin/seaweedfs/bin" test/scripts/backup/with-s3.sh $(GO) test -count=1 ./fleet/archive/s3
	PATH="$$PATH:$(CURDIR)/bin/seaweedfs/bin" AFLOAT_E2E_PROGRAMS=$(CURDIR)/bin \
		$(TEST) -timeout 4h -tags bug_scripts -parallel $(AT_ONCE) -run '^TestBugScripts$$/$(value ONLY)' -v ./test/e2e

test-kubernetes: control-plane ## as root: deploy/kubernetes on a real control plane, in namespaces that reach nothing else
	PATH="$$PATH:$(CURDIR)/bin/kubernetes/bin" $(TEST) -tags kubernetes -exec 'unshare --net --pid --fork --kill-child --mount-proc' -run '^TestKubernetes' -v ./test/e2e

check: format lint api vuln rules tools-tests promises-tests ## format, lint, import rules, links, API diff, known vulnerabilities

rules:
	$(GO) test -count=1 ./internal/layers ./test/mutants

tools-tests:
	$(GO) test -C internal/tools -count=1 .

promises-tests:
	$(GO) test -C test/promises -count=1 .

format:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; }

# afloat-lab embeds the hosts that build makes.
lint: build
	GO=$(GO) internal/tools/lint.sh

api: ## compare the public API with the last release's
	GO=$(GO) internal/tools/api.sh

vuln:
	@report=$$($(TOOL) govulncheck ./... 2>&1); status=$$?; \
	case "$$report" in \
	*"fetching vulnerabilities"*) echo "govulncheck: SKIPPED, because its database cannot be reached" ;; \
	*) echo "$$report"; exit $$status ;; \
	esac

bench: build ## the comparison with other libraries; writes bench/out/summary.json
	$(MAKE) -C bench

FUZZTIME ?= 10s
fuzz: ## fuzz every decoder, each for FUZZTIME
	@grep -r --include='*_test.go' -o '^func Fuzz[A-Za-z0-9]*' . | sort | while IFS=': ' read -r file _ target; do \
		echo "$$(dirname $$file) $$target"; \
		out=$$($(GO) test -C $$(dirname $$file) -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1s 2>&1) || { echo "$$out"; exit 1; }; \
		echo "$$out" | grep 'execs:' | tail -n 1; \
	done

mutants: ## plant known bugs one at a time, and see each one caught
	$(MAKE) -C test/mutants

LIMIT ?= 8m
known-failures: ## the tests of open bugs, which docs/reference/known-issues.md lists; each is expected to fail. ONLY picks some by name, and all end after LIMIT
	AFLOAT_NEAR_LIMITS= $(GO) run -C internal/tools ./knownfailures -run '$(ONLY)' -limit $(LIMIT)

# Most of those tests depend on timing or on root, so only the deterministic ones can fail a change.
ci-known-failures:
	AFLOAT_NEAR_LIMITS= $(GO) run -C internal/tools ./knownfailures -lenient -limit $(LIMIT)

SEED ?= 1
OUT ?= bin/promises
promises: build ## as root: hold what clients see under faults against the promises; takes SEED, STAGES and OUT
	.ci/install ip:iproute2 tc:iproute2 nft:nftables unshare:util-linux setpriv:util-linux mkfs.ext4:e2fsprogs /usr/lib/python3/dist-packages/redis:python3-redis
	SEED=$(SEED) test/promises/run.sh . $(OUT) $(STAGES)

clean:
	rm -rf bin $(LAB_HOSTS) bench/out
