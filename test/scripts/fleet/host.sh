#!/bin/bash
# Starts or harms one host, on its own machine. It takes from the environment:
#   BIN      the folder with afloat and afloat-v1
#   CLUSTER  the cluster file
#   STORES   a folder on the disk under test
#   RESULTS  a folder for logs
#   HOST_FLAGS, if set, for `afloat host`
#   SPARE    for a host that the cluster file does not list: its zone, its address and the first of three ports
set -eu
[ $# -ge 2 ] || { echo "usage: $0 ID start|kill|reboot|pause|resume|stop|measure..." >&2; exit 2; }
id=$1
home=$STORES/host-$id
runtime=/dev/shm/afloat-$(basename "$CLUSTER" .json)-$id

alive() { [ -e "/proc/$1/exe" ]; }

# The supervisor leads a process group, so that one signal reaches it and the host.
signal() {
	local leader
	leader=$(cat "$runtime/supervisor" 2>/dev/null) && alive "$leader" || return 0
	kill "-$1" -- "-$leader"
	case $1 in KILL | TERM) while pgrep -g "$leader" -r R,S,D,T >/dev/null; do sleep 0.05; done ;; esac
}

start() {
	mkdir -p "$home" "$runtime"
	local place=(--cluster "$CLUSTER") zone address port certs
	if [ -n "${SPARE:-}" ]; then
		read -r zone address port <<<"$SPARE"
		place=(--join "$(jq -r '[.hosts[:5][].admin] | join(",")' "$CLUSTER")" --cluster-name "$(jq -r .name "$CLUSTER")"
			--zone "$zone" --raft "$address:$port" --client "$address:$((port + 1))" --admin "$address:$((port + 2))")
		certs=$(jq -r '.certs // empty' "$CLUSTER")
		[ -z "$certs" ] && place+=(--insecure) || place+=(--certs "$(cd "$(dirname "$CLUSTER")" && realpath "$certs")")
	fi
	# shellcheck disable=SC2086 # HOST_FLAGS are words
	setsid "$BIN/afloat" supervise --release "v1=$BIN/afloat-v1" --release "v2=$BIN/afloat" --state "$home/release" \
		-- host "${place[@]}" --id "$id" --data "$home/store" --runtime-dir "$runtime/marks" \
		${HOST_FLAGS:-} </dev/null >>"$RESULTS/host-$id.log" 2>&1 &
	echo $! >"$runtime/supervisor"
	date +%s >>"$RESULTS/host-$id.starts"
}

for action in "${@:2}"; do
	case $action in
	start) start ;;
	kill) signal KILL ;;
	reboot) signal KILL && rm -rf "$runtime" ;; # a reboot empties tmpfs, so nothing vouches for the disk
	pause) signal STOP ;;
	resume) signal CONT ;;
	stop) signal TERM && rm -rf "$runtime" ;;
	measure) echo "$(date +%s) $(du -sB1 "$home" | cut -f1)" | tee -a "$RESULTS/host-$id.du" ;;
	*) echo "$0: no action $action" >&2 && exit 2 ;;
	esac
done
