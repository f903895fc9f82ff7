"""Builds a program of version 0.1.0 from the project's history."""
from rig import *


def build_old(package, name):
    source, out = DIR + "/0.1.0", DIR + "/" + name
    os.makedirs(source, exist_ok=True)
    subprocess.run("git archive 23a0a9ec | tar -x -C '%s'" % source, shell=True, check=True)
    subprocess.run(["go", "build", "-o", out, package], cwd=source, check=True)
    return out
