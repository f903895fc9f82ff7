#!/bin/bash
# A sound build is rolled out. One host is taken back and forward again, as a trial of the way back. Before the commit a second,
# faulty build follows. Its canary must be quarantined, while the groups serve (9, 135, 764, 772, 773). No host fails.
# CONTROL=1 leaves the trial out. HOW=all takes every host back by --hosts, and goes straight to the faulty build. HOSTS=5 has five replicas.
# HOW=back does a whole rollback instead, which passes.
. "$(dirname "$0")/lib.sh"
faulty_build fee; sound_build next
RELEASES=(--release "v2=$NEW" --release "next=$W/afloat-next" --release "bad=$BAD")
fleet "${HOSTS:-3}" "${HOSTS:-3}" 8
traffic 2 100
step() { run rollout "$@" --yes || setup_failed "a sound step failed"; }
step forward --to-release next
case $CONTROL${HOW:-} in
0) step back --hosts 2; step forward ;;
0all) step back --hosts "$(seq -s, "${HOSTS:-3}")" ;;
0back) step back ;;
esac
healthy || setup_failed "the fleet is not healthy"
run rollout forward --to-release bad --yes && setup_failed "the faulty build was not caught"
sleep 3
done=$(writes 3 20)
run rollout back --yes; sleep 3
echo "after the rollback, $(writes 3 20) of 20 writes are done, and $(health)"
if [ "$done" -lt 20 ]; then echo "BUG: the faulty canary was taken as the reference; $done of 20 writes were done, with all hosts up"; exit 1; fi
echo "ok: the groups serve"
