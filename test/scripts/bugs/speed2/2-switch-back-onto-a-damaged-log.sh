#!/bin/bash
# During `rollout back`, one byte of a waiting host's flat log (its mirror) goes bad, some seconds before that host's turn. Pebble is sound.
# The switch must notice (7, 233, 742), and must not hand the old program a damaged store.
# CONTROL=1 damages the same byte just before the command instead. OLD names the old program.
. "$(dirname "$0")/lib.sh"
RELEASES=(--release "v1=${OLD:-$V1}" --release "v2=$NEW")
cluster_file 3 3 2; for n in 1 2 3; do start_host $n; done; found_with "${OLD:-$NEW}"
run rollout forward --to-release v2 --to-backend pebble --yes || setup_failed "the rollout failed"
[ "$(redis 1 SET payment PAYMENT-MARKER-0001)" = OK ] || setup_failed "the write failed"
for k in $(keys 50); do echo "SET $k 1"; done | redis 1 >/dev/null
head -c 500000 /dev/urandom >"$W/value" # Other writes, in group 1, so that flat saves a checkpoint.
cli 1 -r 160 -x SET "$(tag_for 1 2)big" <"$W/value" | grep -qv OK && setup_failed "the load failed"
sleep 4
damage() { python3 - "$W/host-$1" <<'P' || setup_failed "the entry was not found"
import glob, os, sys
for path in glob.glob(sys.argv[1] + "/flat*/*.log"):
    with open(path, "r+b") as f:
        if (at := f.read().find(b"PAYMENT-MARKER")) >= 0:
            f.seek(at); f.write(b"X"); f.flush(); os.fsync(f.fileno()); print("damaged", path, at); sys.exit(0)
sys.exit(1)
P
}
VICTIMS=${VICTIMS:-2}
[ "$CONTROL" = 1 ] && for n in $VICTIMS; do damage $n; done
run rollout back --yes --soak "${SOAK:-10s}" --patience 15s --start-timeout 20s & back=$!
within 60 grep -q soaking "$W/last.out" || setup_failed "the rollback did not soak"
sleep 3; programs
[ "$CONTROL" = 0 ] && for n in $VICTIMS; do damage $n; done
wait $back; sleep 3
programs; health
grep -iE 'damag|switched|differ' "$W/host-2.log" | cut -c1-260 | head -n 12
timeout 30 "$NEW" group checksum --group 2 --patience 5s
if grep -q 'switched backends.*authority=flat' "$W/host-2.log"; then echo "BUG: host 2 has switched from sound Pebble to a damaged flat log"; exit 1; fi
echo "ok: the switch was refused"
