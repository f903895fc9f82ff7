from bucket import *
import pty

start_s3()
key, pub = make_key("archive")
wrong, _ = make_key("wrong")
live = Fleet("live", 0).found()
spare = Fleet("spare", 1).start()
URL = "s3://afloat/pay"
a = live.spawn("archiver.log", "archive", "--to", URL, "--encrypt-to", pub)
standby = spawn([AFLOAT, "standby", "--from", URL, "--key", key, "--dir", DIR + "/standby"], "standby.log")
if not until(lambda: "the standby has" in open(standby.log).read(), 60):
    end(2, "no standby: " + open(standby.log).read())
live.ask("SET", "a", 1)
held = lambda: json.load(open(DIR + "/standby/afloat-copy.json"))["cut"]["number"]
n = held()
until(lambda: held() > n, 20)
if CONTROL:  # The folder is one cut behind.
    kill(standby)
    live.ask("SET", "a", 2)
    time.sleep(6)
# The operator is at a terminal, and reads the question for six seconds.
terminal, inside = pty.openpty()
p = subprocess.Popen([AFLOAT, "promote", "--cluster", spare.file, "--from", URL, "--key", wrong, "--dir", DIR + "/standby"], stdin=inside, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
time.sleep(1)
live.ask("SET", "a", 3)
time.sleep(6)
os.write(terminal, b"yes\n")
say("promote with a wrong key:\n" + p.communicate(timeout=60)[0], "exit", p.returncode)
fenced = "takes no more cuts" in run(AFLOAT, "archive", "check", "--from", URL)[1]
until(lambda: a.poll() is not None, 8)
say("the live fleet's archiver", "runs" if a.poll() is None else "has ended: " + open(a.log).read().splitlines()[-1])
end(*((1, "BUG: the promotion failed on its key, after it had fenced the archive for good") if fenced and p.returncode else (0, "the key was checked first")))
