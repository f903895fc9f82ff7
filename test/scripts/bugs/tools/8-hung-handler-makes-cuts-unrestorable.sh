#!/bin/bash
# After a handler hangs, every later cut is called restorable, and its restore never ends. Needs weed (conda-forge: seaweedfs) in the PATH.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the payment does not hang.
HANG=1 exec "$(dirname "$0")/isolated.sh" stopped_group.py
