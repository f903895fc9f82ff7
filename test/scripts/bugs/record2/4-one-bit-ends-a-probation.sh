#!/bin/bash
# The canary's DEL keeps keys, and it never leaves probation. One bit of its file notes/probation is wrong when it
# crashes, and its supervisor falls back to the old build. Deleted keys must stay deleted (3, 134, 773, 702).
# CONTROL=1 leaves the bit alone.
. "$(dirname "$0")/lib.sh"
faulty_build rare
RELEASES=(--release "v1=$V1" --release "bad=$BAD")
HOST_FLAGS=(--keep-log 16MiB) # so that snapshots come sooner
fleet 3 3 3
for k in $(keys 20); do [ "$(redis 2 SET "$k" alive)" = OK ] || setup_failed "a write failed"; done
soak_and_pause
for k in $(keys 20); do [ "$(redis 2 DEL "$k")" = 1 ] || setup_failed "a delete failed"; done
snapshots
[ "$CONTROL" = 0 ] && { python3 -c 'import sys; f = open(sys.argv[1], "r+b"); f.seek(40); b = f.read(1); f.seek(40); f.write(bytes([b[0] ^ 1]))' "$W/host-1/notes/probation" || setup_failed "no note"; }
kill -ABRT "$(cat "$W/host-1.pid")"
sleep 12
programs; lead 1 3; health
alive=$(for k in $(keys 20); do redis 1 GET "$k"; done | grep -c '^alive')
if [ "$alive" -gt 0 ]; then echo "BUG: $alive of 20 deleted keys are read again"; exit 1; fi
echo "ok: no deleted key is read"
