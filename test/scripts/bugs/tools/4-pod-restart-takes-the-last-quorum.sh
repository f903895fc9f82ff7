#!/bin/bash
# With two pods down, a rolling restart or a new image takes a third, and the fleet stays down.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the same two pods are down, and nothing is restarted.
test=TestFindNewImageBesideALostZone
. "$(dirname "$0")/kubernetes.sh"
