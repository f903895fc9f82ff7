# The speed work beside 0.1.0

0.1.0 (23a0a9ec) and 23b937f3 ran in turn, three times each and without a warm-up, on an idle AMD EPYC with 32 cores and one disk.
Going back is about three times as quick, with nearly twice the p99 while it lasts. Going forward is no quicker. A lone write is a third slower.
Each cell has all three runs, in order.

## The sample service

Five hosts at `GOMAXPROCS=1`, not pinned, hold 33 groups and 150 MB of values each, under 1,250 writes a second with Zipf keys.
Each build rolls from its own v1 to its own v2. The stores' clean pages are dropped from the cache before each phase.
Two such fleets ran side by side on the one disk, one without a cap and one with each host's reads and writes capped at 100 MiB/s.
The cap is cgroup v1's `blkio.throttle`, which does not hold back the kernel's own writeback.

| | 0.1.0 | 23b937f3 | 0.1.0, capped | 23b937f3, capped |
|---|---|---|---|---|
| forward, s | 13.9, 14.6, 14.1 | 13.8, 13.9, 12.4 | 17.8, 18.6, 18.6 | 18.7, 17.4, 18.4 |
| back, s | 33.0, 31.7, 32.4 | 9.2, 9.4, 8.7 | 34.5, 35.0, 26.7 | 13.0, 12.9, 13.1 |
| a blackout's longest pause, s | 3.82, 3.98, 3.92 | 3.37, 3.40, 3.26 | 3.99, 4.21, 3.92 | 3.56, 3.39, 3.39 |
| p99 of writes at rest (4 s), ms | 2.6, 3.1, 4.0 | 4.6, 4.5, 4.0 | 2.6, 3.1, 3.1 | 4.6, 4.5, 3.9 |
| p99 going forward, ms | 5.8, 6.0, 5.6 | 6.9, 7.2, 6.1 | 5.2, 5.9, 5.4 | 6.4, 7.2, 5.9 |
| that of the touched groups, ms | 5.7, 6.0, 5.5 | 6.8, 7.2, 6.1 | 5.3, 5.9, 5.3 | 6.4, 7.1, 5.8 |
| p99 going back, ms | 4.7, 4.7, 4.6 | 8.2, 9.0, 7.4 | 4.9, 4.7, 4.5 | 9.0, 8.7, 9.0 |
| longest pause going forward, ms | 10, 38, 12 | 15, 29, 30 | 63, 61, 23 | 12, 44, 50 |
| longest pause going back, ms | 41, 46, 45 | 32, 42, 28 | 47, 49, 41 | 47, 38, 33 |

Every answer was right, every key was read back, no request failed and no step needed a second try.
The blackout is a kill of all hosts that also empties their runtime folders. Its pause includes the time, about 0.4 s, until they are started again.
With five hosts every group is on every host, so the touched groups are all groups.
Their p99 going back is left out: in 11 of 12 runs it was 3.1 to 3.8 s, the length of the blackout that followed at once, which the load seems to have booked under the same phase. The twelfth, of 23b937f3, gave 8.8 ms.
The table's other latencies are cut by the script's own clock.

## A lone write, and the peak

This is the library under `bench/`'s own state machine, with five processes and 32 groups. Each load lasted only 2 s, so the peak is a burst.

| | 0.1.0 | 23b937f3 |
|---|---|---|
| lone write, p50, µs | 643, 771, 663 | 907, 903, 855 |
| lone write, p99, µs | 1,047, 1,247, 1,031 | 1,391, 1,351, 1,311 |
| lone write, CPU, µs | 1,137, 1,305, 1,141 | 1,832, 1,848, 1,750 |
| peak, thousands of writes/s | 1,182, 1,104, 1,243 | 1,217, 1,111, 1,107 |
| peak, CPU for a write, µs | 12.0, 12.6, 11.0 | 12.2, 12.0, 12.2 |

The lone write is worse in every run, by about as much as [the fix of K24](cost-of-the-fixes.md) was measured to cost. The peaks overlap.

## The kit

`go run -C bench ./kit -system kit-processes -phases within,rollout -for 4s` ran at 23a0a9ec and dccb5249 in turn. It has three hosts, a million accounts, and as many transfers as they can take. Every balance was right.

| | 0.1.0 | dccb5249 |
|---|---|---|
| at rest, thousand transfers/s | 379, 283, 414 | 403, 379, 399 |
| at rest, p99, ms | 33, 57, 30 | 29, 30, 29 |
| the rollout with its commit, s | 4, 4, 4 | **19, 14, 14** |
| meanwhile, thousand transfers/s | 183, 139, 202 | 187, 188, 198 |
| meanwhile, p99, ms | 60, 35, 40 | **1,210**, 35, 39 |

In the new build's first run, the machine's processors waited 376 s in all for the hypervisor, and in the second run of 0.1.0 55 s. In the others they waited 3 s at most.
**The kit gains nothing at this size, and its rollout takes 10 s longer.** That was not traced. The likely cause is the rehearsal, since the benchmark gave 0.1.0 no level to rehearse, and a commit now refuses that.

## An earlier commit, timed by mistake

The first comparison took 6b193753, which is 135 commits before 23b937f3 and has no `HurrySwitch`. It says nothing of the finished work.
It had 250 MB a host, one fleet at a time, and 6 s of rest. Every answer was right, and no request failed.

| | 0.1.0 | 6b193753 | 0.1.0, capped | 6b193753, capped |
|---|---|---|---|---|
| forward, s | 19.9, 17.8, 17.5 | 21.6, 21.5, 21.6 | 25.4, 26.4, 26.1 | 27.6, 26.8, 27.4 |
| back, s | 43.4, 39.7, 36.6 | 52.5, 42.4, 47.9 | 37.9, 40.4, 34.9 | 38.0, 49.8, 47.4 |
| forward again, s | 28.4, 27.3, 27.6 | 32.8, 30.4, 32.2 | 31.1, 31.4, 28.5 | 32.3, 32.7, 34.0 |
| commit, s | 10.7, 14.8, 9.9 | 14.4, 13.0, 10.4 | 13.3, 12.4, 11.6 | 10.7, 11.3, 12.7 |
| a blackout's longest pause, s | 3.54, 4.00, 3.67 | 3.64, 3.60, 3.89 | 4.08, 3.89, 3.90 | 3.87, 3.88, 3.78 |
| p99 at rest, ms | 3.6, 2.6, 2.6 | 3.7, 3.1, 4.5 | 3.1, 3.4, 2.6 | 3.7, 4.0, 3.5 |
| p99 going forward, ms | 5.5, 4.9, 4.5 | 5.9, 5.5, 5.8 | 4.2, 5.1, 4.0 | 5.1, 5.4, 5.2 |
| p99 going back, ms | 4.0, 4.0, 3.8 | 5.4, 4.4, 4.9 | 3.8, 4.2, 3.8 | 4.6, 4.2, 4.7 |
| p99 going forward again, ms | 4.5, 4.4, 4.2 | 5.8, 4.9, 5.4 | 4.6, 4.9, 4.2 | 4.9, 5.2, 5.2 |
| p99 in the commit, ms | 8.7, 10.2, 11.5 | 13.3, 9.0, 13.8 | 10.0, 11.3, 7.8 | 9.7, 10.8, 11.3 |

The whole machine used 1,261 to 1,334 CPU seconds a run with 6b193753, and 943 to 1,067 with 0.1.0. So part of the higher p99 above may be older than the last 135 commits.

## Not measured

- Going forward again, and the commit, with 23b937f3. The first comparison had used up the time.
- The kit with a large state, or on a capped disk.
- A rollout from the real 0.1.0 to the new build, the sample service's own lone write and peak, hosts with one busy core, and more than one machine.

## To repeat it

In each checkout, as root, with `job.sh` and `sum.py` from below:

```sh
export CGO_ENABLED=0
go build -o bin/afloat ./cmd/afloat
go build -tags afloat_v1 -o bin/afloat-v1 ./cmd/afloat
go build -C bench -o ../bin/ .
CAP=0 MB=150 BASE_PORT=12000 bash job.sh >a 2>&1 &
CAP=100 MB=150 BASE_PORT=12100 bash job.sh >b 2>&1; wait; cat a b
bin/bench -rounds 1 -for 2s -burst-gb 0 -plan afloat/32/one,peak
```

For the comparison with 6b193753, run `job.sh` with `MB=250`, for one cap after the other. Its sleeps were 3, 6 and 4 s in place of 2, 4 and 2, and its loop was over `forward back forward commit`, followed by `mark rest2; sleep 5`.

`job.sh`:

```bash
set -eu
T=$(mktemp -d) F=test/scripts/fleet H="1 2 3 4 5"
export BIN=$PWD/bin CLUSTER=$T/${T##*.}.json STORES=$T RESULTS=$T
G=/sys/fs/cgroup/blkio$(sed -n 's/.*:blkio://p' /proc/self/cgroup)/job$$-
all() { for i in $H; do "$@" $i & done; wait; }
up() ( [ $CAP = 0 ] || echo $BASHPID >$G$1/cgroup.procs; GOMAXPROCS=1 $F/host.sh $1 start )
off() { $F/host.sh $1 reboot; }
cold() { find $T/host-$1 -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null; }
mark() { echo $1 $EPOCHREALTIME >>$T/marks; }
go() { $F/drive.sh "$@" >/dev/null; }
trap 'set +e; kill $(cat $T/*.pid) 2>/dev/null; all off; sleep .3; [ $CAP = 0 ] || rmdir $G?; rm -rf $T' EXIT
[ $CAP = 0 ] || for i in $H; do mkdir $G$i; done
$F/cluster-file.sh speed 33 127.0.0.1{,,,,} >$CLUSTER
all up; go init healthy
$F/load.sh ballast ballast $MB; $F/load.sh await ballast >/dev/null
[ $CAP = 0 ] || for f in $G?/blkio.throttle.{read,write}_bps_device; do echo $(stat -c %Hd:%Ld $T) $((CAP<<20)) >$f; done
$F/load.sh traffic fleet 1250 --watch=true --request-timeout 2m; sleep 2
mark rest; sleep 4
for s in forward back; do mark -; all cold; mark $s; go $s; done
mark down; all off; all cold; mark blackout; all up; go serving healthy; sleep 2; mark -
for l in fleet ballast; do $F/load.sh stop $l >$T/$l.out || { tail -n 4 $T/$l.out; exit 1; }; done
python3 sum.py $T
```

`sum.py`:

```python
import sys,json,re
sys.path[:0]=['test/scripts/fleet']
from report import percentile as p
T=sys.argv[1]+'/'
r,b=(json.load(open(T+n+'.json')) for n in('fleet','ballast'))
m=[(l.split()[0],float(l.split()[1])) for l in open(T+'marks')]
for (n,a),(_,z) in zip(m,m[1:]):
 s=[x for x in r['seconds'] if a<=x['at']+.5<z]
 if n not in('-','down'):print(n,'%.1fs'%(z-a),'p99',p(s,99),'pause',round(max([x['longest_pause_ms'] for x in s]+[0])))
print('touched',[(c[0],c[6]) for l in open(T+'fleet.txt') if len(c:=re.split(r'\s\s+',l.strip()))>9 and c[0] in('forward','back')])
print('tries',max(l.split()[3] for l in open(T+'steps.tsv')),'failed',sum(x['failed'] for x in r['phases']+b['phases']),[*r['checks'].values()],[*b['checks'].values()])
```
