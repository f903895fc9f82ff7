#!/bin/bash
# Stages of the independent check on one machine. Each of five hosts has a network namespace, and reaches its
# peers through a router of its own, which does the harm. The load and the checker are the witness's.
#
#   on-real-links.sh CHECKOUT STAGE      needs root, ip, tc, nft, jq, and CHECKOUT/bin/afloat; takes under a minute
#
#   overload     every host may send RATE (40mbit), with a queue of PACKETS (32), and half of the groups are flooded.
#                It fails on an election, a pause of 2 s, or a command that is neither done nor refused.
#                With PACKETS= the queue holds QUEUE (100ms) and BURST (128kb) instead. MTU is 60000 unless set.
#   large-out    host 1's packets of over 1,000 bytes are lost. So, with large-in, are those to it.
#   lossy        LOSS (30) percent of host 1's packets are lost, both ways.
#   narrow       host 1 may send RATE.
#                These fail on a pause of 2 s, or on more elections than two for each group that host 1 led.
set -u
checkout=$(realpath "$1") hosts=${HOSTS:-5} stage=${2:-overload} ns=pauses$$
if [ "$stage" = overload ]; then mtu=${MTU:-60000}; else mtu=${MTU:-1500}; fi
bin=${BIN:-$checkout/bin} work=$(mktemp -d "${SCRATCH:-/dev/shm}/overload.XXXXXX") pids=()
finish() {
	((${#pids[@]})) && kill -KILL "${pids[@]}" 2>/dev/null
	wait 2>/dev/null
	for n in hub $(seq "$hosts") $(seq -f r%g "$hosts"); do ip netns del "$ns-$n" 2>/dev/null; done
	[ -n "${KEEP-}" ] && mkdir -p "$KEEP" && cp "$work"/{history,marks,verdict,*.log} "$KEEP"
	rm -rf "$work"
}
trap finish EXIT
cannot() { echo "could not set up: $*"; exit 2; }
hub() { ip netns exec "$ns-hub" "$@"; }
afloat() { hub "$bin/afloat" "$@" --cluster "$work/cluster.json"; }
status() { afloat status --json --timeout 2s | jq -enc "input | $1"; } # jq 1.6 would take no input for success
await() { for _ in {1..200}; do "$@" >/dev/null 2>&1 && return; sleep 0.3; done; cannot "$*"; }
mark() { echo "$(date +%s%N) $*" >>"$work/marks"; }

witness=${WITNESS:-$work/witness}
[ -x "$witness" ] || go build -C "$checkout" -o "$witness" ./internal/lab/witness/cmd || cannot "no witness"
ip netns add "$ns-hub" && hub ip link set lo up || cannot "no network namespace"
hub ip link add peers mtu "$mtu" up type bridge && hub ip link add clients mtu 60000 up type bridge || cannot "no bridge"
hub ip addr add 10.2.0.254/24 dev clients
seq "$hosts" | jq -s '{name: "overload", groups: 16, replicas: 5, insecure: true, hosts: map({id: ., zone: "z\(. % 5)",
	raft: "10.1.\(.).1:29101", client: "10.2.0.\(.):29001", admin: "10.2.0.\(.):29201"})}' >"$work/cluster.json"
for n in $(seq "$hosts"); do
	# The cap is on a router, since TCP does not overfill a queue on its own machine.
	host=$ns-$n router=$ns-r$n
	ip netns add "$host" && ip netns add "$router" && ip -n "$host" link set lo up || cannot "no network namespace"
	hub ip link add "clients$n" mtu 60000 up master clients type veth peer name clients mtu 60000 netns "$host" &&
		hub ip link add "peers$n" mtu "$mtu" up master peers type veth peer name peers mtu "$mtu" netns "$router" &&
		ip -n "$router" link add host mtu "$mtu" up type veth peer name peers mtu "$mtu" netns "$host" || cannot "no veth"
	printf '%s\n' "addr add 10.2.0.$n/24 dev clients" "addr add 10.1.$n.1/24 dev peers" "link set clients up" "link set peers up" \
		"route add default via 10.1.$n.2" | ip -n "$host" -batch -
	{
		printf '%s\n' "addr add 10.1.$n.2/24 dev host" "addr add 10.3.0.$n/24 dev peers" "link set peers up"
		for other in $(seq "$hosts"); do ((other == n)) || echo "route add 10.1.$other.0/24 via 10.3.0.$other"; done
	} | ip -n "$router" -batch -
	ip netns exec "$router" sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward' || cannot "no routing"
	ip netns exec "$ns-$n" "$bin/afloat" host --cluster "$work/cluster.json" --id "$n" --data "$work/$n" \
		--runtime-dir "$work/run$n" --insecure --keep-log "${KEEP_LOG:-256KiB}" >"$work/host$n.log" 2>&1 &
	pids+=($!)
done
found() { afloat init --no-commit --token "$(afloat init --dry-run | sed -n 's/^token: //p')"; }
await found
await status .healthy
ip netns exec "$ns-hub" "$witness" record 10.2.0.1:29001 "${SEED:-6}" >"$work/history" 2>"$work/recorder.log" &
recorder=$! pids+=($!)
await grep -q ready "$work/recorder.log"
await status '.healthy and .groups.displaced == 0'
cap() {
	ip netns exec "$ns-r$1" tc qdisc add dev peers root handle 1: tbf rate "${RATE:-40mbit}" burst "${BURST:-128kb}" latency "${QUEUE:-100ms}" || cannot "no tbf"
	[ -z "$2" ] || ip netns exec "$ns-r$1" tc qdisc add dev peers parent 1:1 pfifo limit "$2" || cannot "no pfifo"
}
lose() {
	ip -n "$ns-1" link set peers gso_max_segs 1
	ip netns exec "$ns-r1" nft "table ip harm { chain harm { type filter hook forward priority 0; $* drop; }; }" || cannot "no nftables"
}
before=$(status .elections) allowed=$((2 * $(status '.hosts[0].replicas.leading')))
if [ "$stage" = overload ]; then mark overload overload; else mark one "$stage"; fi
case $stage in
overload) for n in $(seq "$hosts"); do cap "$n" "${PACKETS-32}"; done && allowed=0 && kill -HUP "$recorder" ;;
large-out) lose iifname host meta length gt 1000 ;;
large-in) lose oifname host meta length gt 1000 ;;
lossy) lose numgen random mod 100 lt "${LOSS:-30}" ;;
narrow) cap 1 "" ;;
*) cannot "no stage $stage" ;;
esac
sleep 20
[ "$stage" != overload ] || { kill -HUP "$recorder" && sleep 5; }
after=$(status .elections)
mark many end
for n in $(seq "$hosts"); do
	ip netns exec "$ns-r$n" tc qdisc del dev peers root
	ip netns exec "$ns-r$n" nft flush ruleset
done 2>/dev/null
kill "$recorder" && wait "$recorder"
kill -KILL "${pids[@]}" 2>/dev/null
wait 2>/dev/null
pids=()
"$witness" check "$work/marks" <"$work/history" >"$work/verdict" 2>/dev/null
held=$?
awk -v stage="$stage" '$1 == stage { print $4, "writes;", $7, "unknown; longest pause", $8, "ms" } /^(answered set, flood|BROKEN)/' "$work/verdict"
elections=$(jq -nc "$after as \$a | $before | with_entries(.value = \$a[.key] - .value | select(.value > 0))")
echo "elections: $elections; connections closed as silent: $(cat "$work"/host*.log | grep -c 'gone silent')"
[ "$held" = 0 ] || { echo "$stage caused a pause or a timeout"; exit 1; }
(($(jq 'add // 0' <<<"$elections") <= allowed)) || { echo "$stage caused more than $allowed elections"; exit 1; }
