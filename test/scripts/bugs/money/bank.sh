# Shared by the scripts beside this file: a build of bank.go, and hosts and clients of it on loopback, with certificates.
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
AFLOAT=$PWD/bin/afloat PORT=${BASE_PORT:-12000} HOSTS=${HOSTS:-3}
W=$(mktemp -d) && RUN=$(mktemp -d -p /dev/shm) || exit 2
export AFLOAT_CLUSTER=$W/cluster.json GOMAXPROCS=2
BANK=$W/bank PIDS=() SHIFT=()
CERTS=$W/certs
declare -A TO FROM
cleanup() { kill -9 "${PIDS[@]}"; wait; [ -n "$KEEP" ] || rm -rf "$W"; rm -rf "$RUN"; }
trap 'cleanup 2>/dev/null' EXIT
no_setup() { echo "could not set up: $*"; exit 2; }
# BUILT names a build to use instead, such as one on 0.1.0.
[ -n "$BUILT" ] && cp "$BUILT" "$BANK" || CGO_ENABLED=0 go build -o "$BANK" "$HERE/${PROGRAM:-bank.go}" || no_setup build

admin() { echo "127.0.0.1:$((PORT + 20 + $1 + ${SHIFT[$1]:-0}))"; }
# write_file lists the hosts of $LISTED, or all. SHIFT[N] moves host N's ports.
write_file() {
	local i list=
	for i in ${LISTED:-$(seq "$HOSTS")}; do
		list+="{\"id\":$i,\"zone\":\"z$(((i - 1) % ${REPLICAS:-3}))\",\"raft\":\"127.0.0.1:$((PORT + i + ${SHIFT[$i]:-0}))\",\"admin\":\"$(admin "$i")\"},"
	done
	echo "{\"name\":\"bank\",\"certs\":\"$CERTS\",\"groups\":$NGROUPS,\"replicas\":${REPLICAS:-3},${PLACEMENT:+\"placement\":$PLACEMENT,}\"hosts\":[${list%,}]}" >"$W/next.json"
	mv "$W/next.json" "$AFLOAT_CLUSTER"
}
start() {
	"$BANK" host "$1" "$W/h$1" "$RUN" "${@:2}" >>"$W/h$1.log" 2>&1 </dev/null &
	PIDS[$1]=$!
}
stop() { kill "-${2:-TERM}" "${PIDS[$1]}"; wait "${PIDS[$1]}" 2>/dev/null; unset "PIDS[$1]"; }
healthy() {
	for _ in $(seq 60); do "$AFLOAT" status >"$W/status" 2>&1 && return; sleep 0.5; done
	cat "$W/status"; return 1
}
# fleet GROUPS starts the hosts, and founds the cluster.
fleet() {
	local i token=
	NGROUPS=$1; write_file
	[ -z "$CERTS" ] || { "$AFLOAT" certs --dir "$W/certs" ${VALID:+--valid-for $VALID} && "$AFLOAT" certs --dir "$W/certs" --client shop --consumer warehouse ${VALID:+--valid-for $VALID}; } >/dev/null 2>&1 || no_setup certs
	for i in $(seq "$HOSTS"); do start "$i"; done
	for i in $(seq 30); do token=$("$AFLOAT" init --dry-run 2>/dev/null | sed -n 's/^token: //p'); [ -n "$token" ] && break; sleep 1; done
	"$AFLOAT" init --token "$token" >/dev/null && healthy || no_setup init
}
# client NAME FOLDER starts a client process with the certificate in that folder.
client() {
	local to from
	mkfifo "$W/$1.in" "$W/$1.out"
	"$BANK" client "$W/certs/$2" <"$W/$1.in" >"$W/$1.out" &
	PIDS[100 + ${#TO[@]}]=$!
	exec {to}>"$W/$1.in" {from}<"$W/$1.out"
	TO[$1]=$to FROM[$1]=$from
}
# ask NAME SECONDS VERB... has a client run a command, and leaves the answer in $ANSWER.
ask() {
	echo "${@:2}" >&"${TO[$1]}"
	read -r ANSWER <&"${FROM[$1]}" || no_setup "the client $1 has gone"
	[[ $ANSWER == ok* ]]
}
need() { ask "$@" || no_setup "$*: $ANSWER"; }
