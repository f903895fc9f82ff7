#!/bin/bash
for pin in "taskset -c 2" "env GOMAXPROCS=6"; do echo "$pin"
for w in idle floor today stretch raw helper1 helper1d helper1same helper2 helper2d aio aiosync; do $pin $1 $w $2; done; done
