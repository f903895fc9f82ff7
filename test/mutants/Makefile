# `make ONLY=vote` plants only the bugs whose names match. JOBS is the cores to use.
GO ?= go
JOBS ?= 8
ONLY ?= .

# `make random` draws COUNT mutations from each of the PARTS, which are folders, and tries each with at most SEEDS of the simulator's.
PARTS ?= internal/raft,internal/replica,internal/machine,internal/store,internal/transport,.,fleet,kv
COUNT ?= 300
SEED ?= 1
SEEDS ?= 2000
# Only the tests whose names match TESTS, in the folders that match SUITES, take part.
TESTS ?= .
SUITES ?= .

.PHONY: all random
all:
	$(GO) run . -jobs $(JOBS) -only '$(ONLY)'

random:
	$(GO) run . -jobs $(JOBS) -only '$(ONLY)' -tests '$(TESTS)' -suites '$(SUITES)' -parts $(PARTS) -count $(COUNT) -seed $(SEED) -seeds $(SEEDS)
