#!/bin/bash
# Runs a command beside a real S3 server, SeaweedFS, in a network namespace that reaches nothing else. The command finds the empty bucket
# s3://afloat through the variables of `afloat archive`, and AFLOAT_TEST_BUCKET names it. $S3_METRICS has the server's counts of requests.
# usage, as root, with weed in the PATH (conda-forge's package seaweedfs has it): with-s3.sh COMMAND...
set -eu
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
ip link set lo up
dir=$(mktemp -d)
trap 'kill -9 "$server"; rm -rf "$dir"' EXIT
export AWS_ENDPOINT_URL=http://127.0.0.1:8333 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=only-for-tests AWS_EC2_METADATA_DISABLED=true
export AFLOAT_TEST_BUCKET=s3://afloat S3_METRICS=http://127.0.0.1:9327/metrics
unset AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN AWS_REGION AWS_DEFAULT_REGION
weed server -dir "$dir" -ip 127.0.0.1 -s3 -metricsPort 9327 -master.telemetry=false -master.volumeSizeLimitMB 512 -volume.max 32 >"$dir/log" 2>&1 &
server=$!
for _ in {1..120}; do
	curl -sf -o /dev/null --noproxy '*' -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
		-H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$AWS_ENDPOINT_URL/afloat" && { "$@"; exit; }
	sleep 0.5
done
tail "$dir/log" >&2
echo "$0: the server has not started" >&2
exit 1
