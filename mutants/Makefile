# `make ONLY=vote` plants only the bugs whose names match. JOBS is the cores to use.
GO ?= go
JOBS ?= 8
ONLY ?= .

# `make random` draws COUNT mutations from each of the PARTS, and tries each with at most SEEDS of the simulator's.
PARTS ?= core,requests,store
COUNT ?= 300
SEED ?= 1
SEEDS ?= 2000

.PHONY: all random
all:
	$(GO) run . -jobs $(JOBS) -only '$(ONLY)'

random:
	$(GO) run . -jobs $(JOBS) -only '$(ONLY)' -parts $(PARTS) -count $(COUNT) -seed $(SEED) -seeds $(SEEDS)
