#!/bin/sh
# Checks every model with spin, and that spin rejects every broken variant.
# Usage: check.sh [list], or check.sh followed by one line of a list.
# It needs spin and a C compiler. JOBS checks run at a time.
set -eu
here=$(cd "$(dirname "$0")" && pwd)

# verify EXPECTED MODEL DEFINE... runs one line of a list.
verify() {
	expected=$1 model=$2
	shift 2
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cd "$work"
	began=$(date +%s)
	# States are stored whole: no hashing that could skip one.
	# shellcheck disable=SC2046
	{ spin $(printf -- '-D%s ' "$@") -a "$here/$model.pml" &&
		${CC:-cc} -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=12000 -o pan pan.c &&
		./pan -n -w25 -m2000000; } >out 2>&1 || echo "did not run" >>out

	if grep -q 'assertion violated' out && ! grep -q 'invalid array index' out; then
		found=fails
	elif grep -q 'errors: 0$' out && ! grep -qiE 'not completed|too small|out of memory|MEMLIM|did not run' out; then
		found=holds
	else
		found=incomplete
	fi
	states=$(awk '/states, stored/ { printf "%d", $1 }' out)
	printf '%-10s %9s states %4d s  %s %s\n' "$found" "$states" $(($(date +%s) - began)) "$model" "$*"
	[ -z "${VERBOSE:-}" ] || grep 'assertion violated' out | cut -c1-160
	[ "$found" = "$expected" ] || { echo "FAIL: expected that it $expected"; cat out; exit 1; }
}

case ${1:-} in
holds | fails) verify "$@" ;;
*)
	checks=$(grep -E "^(holds|fails) " "${1:-$here/checks.txt}")
	echo "$checks" | xargs -L 1 -P "${JOBS:-4}" "$here/check.sh"
	echo "ok: all $(echo "$checks" | wc -l) checks came out as expected"
	;;
esac
