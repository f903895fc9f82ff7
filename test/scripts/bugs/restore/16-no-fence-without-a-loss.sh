#!/bin/sh
# An archiver must never take a sound fleet for one that has gone back: not after power cuts under load, restarts, a rollout, a forced
# recovery, a restore or a promotion, nor with a wrong clock or hosts of 0.1.0. Name some of the parts in no_false_fence.py to run only those.
# Run as root from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
exec unshare --mount /usr/bin/python3 -B -u "$(dirname "$0")/no_false_fence.py" "$@"
