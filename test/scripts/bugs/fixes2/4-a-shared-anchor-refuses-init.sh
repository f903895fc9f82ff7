#!/bin/sh
# Two clusters of the library keep their anchors in one folder, and each has a host 1. The second cannot be founded (712).
# Run from the project's root. Exit 1: the bug shows. 0: it does not. 2: no set-up. CONTROL=1 gives the second a folder of its own.
# ANCHORS names a durable folder on another file system than /dev/shm, which has the stores.
TMPDIR=/dev/shm exec /usr/bin/python3 -B -u - <<'END'
import os, sys; sys.path.insert(0, os.path.abspath("test/scripts/bugs/core"))
import rig
from rig import *
anchors = tempfile.mkdtemp(dir=os.environ.get("ANCHORS", "/var/tmp"))
subprocess.run(["go", "build", "-o", f"{WORK}/app", "test/scripts/bugs/core/app.go"], check=True)
for host in 1, 2, 3:
    start(host, f"-anchor={anchors}")
must(1, "init")
for host in 1, 2, 3:
    running[-host] = running.pop(host)  # The first cluster goes on running.
rig.BASE, rig.RUNTIME, rig.folder = BASE + 10, RUNTIME + "/second", lambda host: f"{WORK}/second{host}"
os.mkdir(anchors + "/second")
for host in 1, 2, 3:
    start(host, f"-anchor={anchors}" + "/second" * CONTROL)
refusal = call(1, "init", seconds=10).get("err")
rig.RUNTIME = RUNTIME; clean(); shutil.rmtree(anchors)
end(int(bool(refusal)), f"BUG: {refusal}" if refusal else "OK: both clusters are founded")
END
