#!/bin/sh
# Checks every model, and that every broken variant is rejected.
# Usage: check.sh [list], or check.sh followed by one line of a list.
# It needs Go, and for the .pml files spin and a C compiler. JOBS checks run at a time.
set -eu
here=$(cd "$(dirname "$0")" && pwd)

# Each of the next two searches a model, writes the file out, and sets found, size and reason.

search_go() {
	found=incomplete
	if go run -C "$here/$model" . "$@" >out 2>&1; then
		found=fails
		[ "$(head -n 1 out)" != holds ] || found=holds
	fi
	size=$(sed -n 2p out) reason=$(sed 2d out)
}

search_promela() {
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
	size=$(awk '/states, stored/ { printf "%d states", $1 }' out)
	reason=$(grep 'assertion violated' out | cut -c1-160)
}

# verify EXPECTED MODEL WORD... runs one line of a list.
verify() {
	expected=$1 model=$2
	shift 2
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cd "$work"
	began=$(date +%s)
	if [ -d "$here/$model" ]; then search_go "$@"; else search_promela "$@"; fi
	printf '%-10s %24s %4d s  %s %s\n' "$found" "$size" $(($(date +%s) - began)) "$model" "$*"
	[ -z "${VERBOSE:-}" ] || echo "$reason"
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
