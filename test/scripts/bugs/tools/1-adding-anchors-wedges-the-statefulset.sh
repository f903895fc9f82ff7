#!/bin/bash
# The printed steps for adding anchors add none, and the StatefulSet then replaces no pod, not even a deleted one.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: the same steps, with a new image tag in place of the anchors' patch.
test=TestFindAddAnchors
. "$(dirname "$0")/kubernetes.sh"
