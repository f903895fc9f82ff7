#!/bin/bash
# A pod whose anchor volume is lost never starts, and the image has nothing with which to follow the remedy.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the data volume is lost instead.
test=TestFindLostAnchorVolume
. "$(dirname "$0")/kubernetes.sh"
