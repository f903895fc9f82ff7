#!/bin/bash
# The canary's DEL keeps keys, and it never leaves probation. After enough writes for a snapshot it crashes, and its
# supervisor falls back to 0.0.6, which knows no probation. Deleted keys must stay deleted (134, 773).
# OLD_BIN has the programs of 0.0.6. CONTROL=1 leaves those writes out.
. "$(dirname "$0")/lib.sh"
OLD=${OLD_BIN:-}/afloat; [ -x "$OLD" ] || setup_failed "set OLD_BIN"
faulty_build rare
RELEASES=(--release "old=$OLD" --release "bad=$BAD")
HOST_FLAGS=(--keep-log 16MiB) # so that snapshots come sooner
cluster_file 3 3 3; for n in 1 2 3; do start_host $n; done; found_with "$OLD"
for k in $(keys 20); do [ "$(redis 2 SET "$k" alive)" = OK ] || setup_failed "a write failed"; done
soak_and_pause
for k in $(keys 20); do [ "$(redis 2 DEL "$k")" = 1 ] || setup_failed "a delete failed"; done
[ "$CONTROL" = 0 ] && snapshots
fell_back() { [ "$(report 1 | jq -r .program)" = old ]; }
for _ in 1 2 3; do kill -ABRT "$(cat "$W/host-1.pid")"; within 5 fell_back && break; done
fell_back || setup_failed "the supervisor did not fall back"
leads_all() { lead 1 3; [ "$(report 1 | jq .replicas.leading)" -ge 3 ]; }
within 30 leads_all || setup_failed "host 1 does not lead"
answers=$(for k in $(keys 20); do redis 1 GET "$k" | sed "s/^$/none/"; done)
if grep -qx alive <<<"$answers"; then echo "BUG: $(grep -cx alive <<<"$answers") of 20 deleted keys are read again"; exit 1; fi
[ "$(grep -cx none <<<"$answers")" = 20 ] || setup_failed "host 1 answers $(head -n 1 <<<"$answers")"
echo "ok: no deleted key is read"
