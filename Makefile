# `make demo` shows what Afloat is for, and `make test` that it works.
# Both need only Go and make; the race detector also needs a C compiler.

GO ?= go
# The linters have a module of their own, so that they never enter ours.
TOOL := $(GO) tool -modfile=internal/tools/go.mod
MODULE := github.com/afloat-raft/afloat
# Both releases with fault hooks are built here, and embedded in afloat-lab.
LAB_HOSTS := cmd/afloat-lab/hosts
# BUILD names the programs where Go records no commit, as in a linked worktree or a source archive.
BUILD ?= $(shell git describe --always --dirty --abbrev=7 --exclude='*' 2>/dev/null)
STAMP = -X $(MODULE)/internal/buildinfo.stamp=$(BUILD)

.PHONY: build demo test test-ci test-full check format lint api vuln bench fuzz mutants known-failures promises clean

build: ## bin/afloat, the new release; bin/afloat-v1, the old one; and bin/afloat-lab, the simulator and the torture
	CGO_ENABLED=0 $(GO) build -ldflags='$(STAMP)' -o bin/afloat ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_v1 -ldflags='$(STAMP)' -o bin/afloat-v1 ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_lab -ldflags='-s $(STAMP)' -o $(LAB_HOSTS)/afloat ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_lab,afloat_v1 -ldflags='-s $(STAMP)' -o $(LAB_HOSTS)/afloat-v1 ./cmd/afloat
	CGO_ENABLED=0 $(GO) build -tags afloat_lab -ldflags='$(STAMP)' -o bin/afloat-lab ./cmd/afloat-lab

demo: build ## roll ten hosts forward, back and forward under load, and commit
	bin/afloat demo

# The tests of fleet and e2e have time limits, so each gets the cores to itself.
# The race detector has little to see in the simulator and the core, which are one
# goroutine a test, or in e2e, whose hosts are other processes. The store's sweeps, and the
# library's tests that move much data, take twenty times as long with it, so it sees them in test-full. Without cgo those share
# their compiled packages with the programs, which are compiled first so that no
# test spends its time limit on that.
#
# The detector slows down much more than in proportion when one process runs many fleets. So each test of fleet has
# a process of its own, and about four cores. Two take nearly a minute of processor time with it, which is also
# their limit. They run without it here, and with it in test-full.
#
# No more than AT_ONCE packages, or tests of one package, run at a time. Most tests are several hosts, and
# those of one package share a disk and a collector, so with a test for every core of a large machine they miss their limits.
#
# The flags only save time. `make check` vets, and no test needs a debugger.
# go-redis takes twice as long with inlining. With cgo, which the detector needs,
# Pebble would compile a zstd in C that the programs do not use.
UNRACED := ./internal/lab/sim ./internal/raft ./internal/replica ./internal/store ./test/spec/seats
STORE_SWEEPS := SlowDisksRough|BitAnywhere|AnyStep|EveryStep|BackAndForthThrough|CrashAfterCrash|NoOrderOfCommands|AFailingMirrorNever|AnyBackendMirrorsAnyOther
HOSTS_AT_WORK := KillsWipes|AnyHostTakes|HandoverFailsNoWrite|ARetryTakes|EveryHostSwitches|AddedRemoved|Session|Quer|Clos|Panic|Events|Init|CopiedToAnother|SentOnlyTo
BUSY_FLEETS := RefusedEvenWhileItsPeerStarts|ForwardBackForwardCommitLoses
CORES = $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
AT_ONCE ?= $(shell echo $$(($(CORES) < 8 ? $(CORES) : 8)))
FLEETS_AT_ONCE ?= $(shell echo $$(($(CORES) < 8 ? 2 : $(CORES) / 4)))
test: export GOFLAGS += -vet=off -ldflags=-w
test: export GORACE += atexit_sleep_ms=0
test: TEST := $(GO) test -count=1 -timeout 20m -gcflags=github.com/redis/go-redis/...=-l
test: RACE := $(GO) test -count=1 -timeout 20m -race -tags pebblegozstd -gcflags=all=-dwarf=false '-gcflags=github.com/redis/go-redis/...=-l -dwarf=false'
test: ## every test that needs no system package
	CGO_ENABLED=0 $(GO) build ./cmd/... ./examples/ledger
	$(RACE) -p $(AT_ONCE) -parallel $(AT_ONCE) $$($(GO) list ./... | grep -v -e /fleet$$ -e /e2e$$ -e /scenario$$ $(UNRACED:.%=-e %$$))
	$(RACE) -parallel $(AT_ONCE) -skip '$(STORE_SWEEPS)' ./internal/store
	AFLOAT_REAL_CLOCK=1 $(RACE) -parallel 4 -run '$(HOSTS_AT_WORK)' ./test/scenario
	$(RACE) -c -o bin/fleet.test ./fleet
	cd fleet && tests=$$(../bin/fleet.test -test.list '^(Test|Fuzz|Example)') && echo "$$tests" | grep -E -v '$(BUSY_FLEETS)' | \
		AFLOAT_REAL_CLOCK=1 GOMAXPROCS=4 xargs -P $(FLEETS_AT_ONCE) -n 1 sh -c 'out=$$(../bin/fleet.test -test.timeout 10m -test.run "^$$0$$" 2>&1) || { echo "$$out"; exit 1; }'
	CGO_ENABLED=0 $(TEST) ./fleet
	AFLOAT_REAL_CLOCK=1 CGO_ENABLED=0 $(TEST) -run '$(BUSY_FLEETS)' ./fleet
	CGO_ENABLED=0 $(TEST) ./test/scenario
	AFLOAT_REAL_CLOCK=1 CGO_ENABLED=0 $(TEST) -parallel $(AT_ONCE) ./test/scenario
	CGO_ENABLED=0 $(TEST) $(UNRACED)
	CGO_ENABLED=0 $(TEST) -parallel $(AT_ONCE) ./test/e2e
	CGO_ENABLED=0 $(GO) test -C test/interop -count=1 ./...

test-ci: test ## what continuous integration runs

test-full: export AFLOAT_REAL_CLOCK = 1
test-full: ## also the long tests, and those that need stock Redis clients, spin, Chromium or root
	.ci/install redis-cli:redis-tools spin:spin chromium:chromium mkfs.xfs:xfsprogs node:nodejs npm:npm ip:iproute2 nft:nftables jq:jq curl:curl /usr/lib/python3/dist-packages/redis:python3-redis
	npm ci --prefix test/e2e/testdata/clients --no-audit --no-fund
	$(GO) test -race -count=1 -timeout 60m -p 1 -parallel 6 . ./test/scenario $(UNRACED) ./test/e2e
	$(GO) test -race -count=1 -parallel 1 -run '$(BUSY_FLEETS)' ./fleet
	AFLOAT_LONG=1 AFLOAT_STRESS=60s $(GO) test -count=1 -timeout 90m ./...
	AFLOAT_LONG=1 $(GO) test -C test/interop -count=1 ./...
	AFLOAT_LONG=1 $(GO) test -C test/powercut -count=1 -timeout 40m -v .
	test/spec/check.sh

check: format lint api vuln ## format, lint, import rules, links, API diff, known vulnerabilities
	$(GO) test -count=1 ./internal/layers ./test/mutants
	$(GO) test -C internal/tools -count=1 .
	$(GO) test -C test/promises -count=1 .

format:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; }

lint:
	$(GO) vet ./...
	$(GO) vet -tags known_failures ./...
	$(GO) vet -tags afloat_v1 ./cmd/afloat
	$(GO) vet -tags afloat_lab ./cmd/afloat
	$(GO) vet -C test/powercut -tags known_failures .
	$(GO) vet -C internal/tools ./...
	$(GO) vet -C test/promises .
	for os in darwin windows; do GOOS=$$os $(GO) build . ./afloattest ./backend/... ./certs ./disk ./fleet/... ./kv || exit 1; done
	$(TOOL) golangci-lint run --build-tags known_failures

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

known-failures: ## the tests of open bugs, which docs/known-failures.md lists; each is expected to fail. ONLY picks some by name
	$(GO) run -C internal/tools ./knownfailures -run '$(ONLY)'

SEED ?= 1
OUT ?= bin/promises
promises: build ## as root: hold what clients see under faults against the promises; takes SEED, STAGES and OUT
	.ci/install ip:iproute2 tc:iproute2 nft:nftables unshare:util-linux setpriv:util-linux mkfs.ext4:e2fsprogs /usr/lib/python3/dist-packages/redis:python3-redis
	SEED=$(SEED) test/promises/run.sh . $(OUT) $(STAGES)

clean:
	rm -rf bin $(LAB_HOSTS) bench/out
