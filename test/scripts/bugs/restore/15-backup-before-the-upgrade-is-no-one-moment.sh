#!/bin/sh
# While every voter of a group is of 0.1.0, a backup of the kit is not one moment.
# Run from the project's root after `make build`. Exit 1: the bug shows. 0: it does not. 2: no set-up.
# CONTROL=1: all hosts are upgraded first.
# It builds 0.1.0 from git, unless OLD_PAYMENTS names its examples/payments.
exec /usr/bin/python3 -B -u "$(dirname "$0")/mixed_backup.py" all-old
