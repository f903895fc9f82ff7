#!/bin/bash
# A restarted archiver reports a lag from 0, though no cut can be restored. Needs weed (conda-forge: seaweedfs) in the PATH.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the archiver is not restarted.
exec "$(dirname "$0")/isolated.sh" lag_reset.py
