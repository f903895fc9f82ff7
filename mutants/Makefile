# `make ONLY=vote` plants only the bugs whose names match. JOBS is the cores to use.
GO ?= go
JOBS ?= 8
ONLY ?= .

.PHONY: all
all:
	$(GO) run . -jobs $(JOBS) -only '$(ONLY)'
