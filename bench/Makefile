# `make bench` at the root runs this. Pass flags in ARGS; see `go run . -help`.
GO ?= go

# The main job adds its rows to the summary that the comparison writes, and each runs even if the other fails.
.PHONY: all build peers mainjob wide
all:
	$(MAKE) -j1 -k peers mainjob

# AFLOAT names the checkout of the library that is measured. It may be an older one, back to f88932a2.
AFLOAT ?= ..
PROGRAM ?= out/bench
PACKAGE ?= .
build:
	mkdir -p $(dir $(PROGRAM)) && cp go.mod $(PROGRAM).mod && cat go.sum $(AFLOAT)/go.sum > $(PROGRAM).sum
	$(GO) mod edit -replace github.com/afloat-raft/afloat=$(abspath $(AFLOAT)) $(PROGRAM).mod
	CGO_ENABLED=0 $(GO) build -mod=mod -modfile $(PROGRAM).mod -o $(PROGRAM) $(PACKAGE)

peers: build
	$(PROGRAM) -out out $(ARGS)

# This needs ../bin, from `make build`. Pass flags in MAINJOB; see `go run ./mainjob -help`.
mainjob:
	CGO_ENABLED=0 $(GO) build -o out/mainjob ./mainjob
	out/mainjob -summary out/summary.json $(MAINJOB)

# This needs ../bin too, and ip and nft. Pass flags in WIDE; see `go run ./wide -help`.
wide:
	CGO_ENABLED=0 $(GO) build -o out/wide ./wide
	out/wide $(WIDE)
