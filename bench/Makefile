# `make bench` at the root runs this. Pass flags in ARGS; see `go run . -help`.
GO ?= go

# The main job adds its rows to the summary that the comparison writes, and each runs even if the other fails.
.PHONY: all peers mainjob
all:
	$(MAKE) -j1 -k peers mainjob

peers:
	CGO_ENABLED=0 $(GO) build -o out/bench .
	out/bench -out out $(ARGS)

# This needs ../bin, from `make build`. Pass flags in MAINJOB; see `go run ./mainjob -help`.
mainjob:
	CGO_ENABLED=0 $(GO) build -o out/mainjob ./mainjob
	out/mainjob -summary out/summary.json $(MAINJOB)
