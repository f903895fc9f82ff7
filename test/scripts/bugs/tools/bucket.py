"""A real S3 server, SeaweedFS, on loopback; and a proxy before it that can be cut. Run these scripts through isolated.sh."""
import os, socket, subprocess, threading, time
from rig import *

S3 = BASE + 190
for name in [n for n in os.environ if n.startswith("AWS_") or n.lower().endswith("_proxy")]:
    del os.environ[name]
os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:%d" % S3, AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="only-for-tests", AWS_EC2_METADATA_DISABLED="true")


def s3(method, path, *more):
    return subprocess.run(["curl", "-sf", "-m", "5", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "tester:only-for-tests",
                           *more, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "http://127.0.0.1:%d/%s" % (S3, path)], capture_output=True)


def start_s3(folder=None):
    folder = folder or DIR + "/weed"
    os.makedirs(folder, exist_ok=True)
    ports = [("-%s" % name, S3 + i) for i, name in enumerate("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc".split())]
    # The server's parts meet at sockets in /tmp that are named for their ports, which scripts in other namespaces use too. So its folder is its /tmp.
    own_tmp = ["unshare", "--mount", "sh", "-c", 'exec 3<"$(command -v weed)" && mount --bind "$0" /tmp && exec /proc/self/fd/3 "$@"', folder]
    p = spawn([*own_tmp, "server", "-dir", "/tmp", "-ip", "127.0.0.1", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false", "-master.electionTimeout=1s", "-master.volumeSizeLimitMB", 512, "-volume.max", 32, *sum(ports, ())], "weed.log")
    if not until(lambda: s3("PUT", "afloat") and s3("PUT", "afloat/warm", "--data-binary", "x" * 9000).returncode == 0, 60, 0.5):
        raise RuntimeError("no S3 server: " + open(p.log).read()[-600:])
    return p


def make_key(name):
    """Uses age-keygen from the PATH, or builds the one of the project's own dependency."""
    tool = shutil.which("age-keygen") or go_build("filippo.io/age/cmd/age-keygen", "age-keygen")
    key = "%s/%s.key" % (DIR, name)
    subprocess.run([tool, "-pq", "-o", key], check=True, capture_output=True)
    subprocess.run([tool, "-y", "-o", key[:-3] + "pub", key], check=True)
    return key, key[:-3] + "pub"


def metric(fleet, h, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:%d/metrics" % (fleet.base + 20 + h), timeout=5).read().decode()
    found = re.search(r"^%s(?:\{.*\})? (\S+)" % name, text, re.M)
    return float(found[1]) if found else None
