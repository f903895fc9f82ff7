#!/bin/bash
# The canary's build stores right sums and computes wrong replies. It never leaves probation. 20 payments are made with
# ONCE while the rollout is paused, and are answered rightly by the old build. Later the canary is restarted once, and
# `rollout back` succeeds. A retry of a payment must get its first reply (promises 25, 134, 135, 773).
# CONTROL=1 leaves the restart out. HOW=peer restarts a host of the old build instead.
# HOW=fixed takes no fault at all: it rolls forward to a sound build in place of `back` (its control is `back`).
# HOW=fallback: the canary crashes, and its supervisor falls back to the old build.
. "$(dirname "$0")/lib.sh"
faulty_build result
RELEASES=(--release "v1=$V1" --release "bad=$BAD" --release "fixed=$NEW")
HOST_FLAGS=(--keep-log 16MiB) # so that snapshots come sooner
fleet 3 3 2
soak_and_pause
pay() { local n=0; for k in $(keys 20); do redis 2 ONCE 8412 $((++n)) 0 0 INCRBY "$k" 100; done; }
[ "$(pay | grep -cx 100)" = 20 ] || setup_failed "a payment failed"
snapshots
if [ "$CONTROL" = 0 ]; then
	case ${HOW:-canary} in
	canary) stop_host 1; start_host 1 ;;
	peer) stop_host 3; start_host 3; healthy; redis 2 SET a 1 >/dev/null; redis 2 SET b 1 >/dev/null; redis 2 SET a 2 >/dev/null; redis 2 SET b 2 >/dev/null ;;
	fixed) way="forward --to-release fixed" ;;
	fallback) kill -ABRT "$(cat "$W/host-1.pid")" ;;
	esac
	sleep 3
fi
healthy
run rollout ${way:-back} || { echo "ok: the command does not claim success"; exit 0; }
healthy; lead 1 2; health
pay >"$W/again"
wrong=$(grep -xE '[0-9]+' "$W/again" | grep -cvx 100)
if [ "$wrong" -gt 0 ]; then echo "BUG: afterwards $wrong of 20 retries are answered $(grep -vx 100 "$W/again" | head -n 1), and were first answered 100"; exit 1; fi
echo "ok: $(grep -cx 100 "$W/again") of 20 retries get their first reply, and none gets another number"
