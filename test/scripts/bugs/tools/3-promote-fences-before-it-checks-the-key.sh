#!/bin/bash
# A promotion with a wrong key fences the archive for good, and then fails. Needs weed (conda-forge: seaweedfs) in the PATH.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the standby's folder is one cut behind, so the key is used before the fence.
exec "$(dirname "$0")/isolated.sh" fence_first.py
