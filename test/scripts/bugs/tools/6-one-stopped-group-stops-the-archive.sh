#!/bin/bash
# One handler's panic stops its group, and the archiver then copies no group's log. Needs weed (conda-forge: seaweedfs) in the PATH.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the payment does not panic.
exec "$(dirname "$0")/isolated.sh" stopped_group.py
