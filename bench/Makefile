# `make bench` at the root runs this. Pass flags in ARGS; see `go run . -help`.
GO ?= go

.PHONY: all
all:
	CGO_ENABLED=0 $(GO) build -o out/bench .
	out/bench -out out $(ARGS)
