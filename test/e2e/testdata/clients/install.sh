#!/usr/bin/env bash
# Installs the Node clients in this folder, and the newest redis-py that clients/ supports in bin/redis-py. The oldest is Debian's python3-redis.
set -euo pipefail
cd "$(dirname "$0")"
npm ci --no-audit --no-fund
newest=$(realpath -m ../../../../bin/redis-py)
[ -d "$newest/redis" ] || micromamba create -y -q -p "$newest" -c conda-forge --no-deps redis-py=7.4.0
