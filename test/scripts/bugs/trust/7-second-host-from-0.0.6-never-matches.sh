#!/bin/bash
# A fleet of 0.0.6 with certificates is upgraded to this sound build by hand: drain, safe-to-stop, restart, and wait for status, as
# the changelog says. Every host must leave its probation (417, 767). OLD_BIN has the programs of 0.0.6.
# HOW=restart uses `rollout restart` on the replaced file. CONTROL=1 leaves the certificates out. GOAL names another program to install.
. "$(dirname "$0")/lib.sh"
OLD=${OLD_BIN:-}/afloat; [ -x "$OLD" ] || setup_failed "set OLD_BIN"
cp "$OLD" "$W/program"; RELEASES=(--release "v2=$W/program")
if [ "$CONTROL" = 0 ]; then cluster_file 3 3 6 '{"certs": "certs"}'; "$NEW" certs --dir "$W/certs" >/dev/null 2>&1; else cluster_file 3 3 6; fi
for n in 1 2 3; do start_host $n; done; found_with "$OLD"
replace_file "${GOAL:-$NEW}" "$W/program"
stuck() { trust 1 2 3 2>/dev/null; "$NEW" status 2>&1 | tail -n 5; echo "BUG: a sound host stays on probation"; exit 1; }
if [ "${HOW:-}" = restart ]; then
	LIMIT=170 run rollout restart --yes --start-timeout 40s || stuck
else
	for n in 1 2 3; do
		run host drain --host $n && run host safe-to-stop --host $n || stuck
		stop_host $n; start_host $n
		healthy 60 || stuck
	done
fi
echo "ok: every host is upgraded"
