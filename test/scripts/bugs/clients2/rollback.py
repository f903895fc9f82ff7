from rig import *

source, OLD = os.path.join(TOP, "0.1.0"), os.path.join(TOP, "server-0.1.0")
os.mkdir(source)
subprocess.run(f"git archive 23a0a9ec | tar -x -C '{source}'", shell=True, check=True)
subprocess.run(["go", "build", "-trimpath", "-o", OLD, os.path.join(HERE, "server.go")], cwd=os.path.join(source, "hashicorp"), check=True)
flags = [bootstrap("abc"), "-keeps-state", "-restore-takes=2s"]
for n in "abc":
    start(n, *flags)
paid = pay("p", 10)
at = leader()
must(at, "/snapshot")
stored = lambda: {name for name in os.listdir(os.path.join(folder(at), "afloat", "snapshots")) if not name.endswith(".tmp")}
before = stored()
threading.Thread(target=call, args=(at, "/restore?index=1000", "BAD\n")).start()
if not until(lambda: stored() - before, 10):
    raise RuntimeError("the trial does not begin")
kill(at)
paid += pay("q", 10)
if CONTROL:  # The trigger: the first start after the kill is on 0.1.0.
    start(at, *flags)
    if not until(lambda: must(at, "/lines") == paid, 30):
        raise RuntimeError("the server does not catch up")
    kill(at)
start(at, *flags, program=OLD)
paid += pay("r", 10)
if until(lambda: call(at, "/lines")[1] == paid, 20):
    end(0, "ok: the server has all payments")
end(1, f"BUG: of {len(paid)} acknowledged payments the server has {len(must(at, '/lines'))}")
