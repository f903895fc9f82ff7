#!/bin/sh
# Runs a Python script of this folder in namespaces of its own, whose network has only loopback. Needs root.
exec unshare --net --mount --pid --fork --kill-child --mount-proc sh -c 'ip link set lo up && /usr/bin/python3 -B "$@"' sh "$(dirname "$0")/$1"
