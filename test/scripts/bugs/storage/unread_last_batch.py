"""A sector inside the last batch of the log cannot be read at the next start. The batch's copy is whole."""
from lib import *
from baddisk import BadDisk
def one(backend):
    f = Fleet(1, 2, ['--election-timeout', '300ms']); h = f.hosts[0]; disk = BadDisk(f, h.vol)
    h.start(wait=.5); f.init()
    if backend != 'flat': must(h.storage('migrate', '--to', backend)); must(h.storage('drop', '--yes'))
    f.write(h, [f'k{i}' for i in range(20)], 3000); time.sleep(1); f.write(h, ['before', 'last'], 20000); h.stop()
    holds = lambda p: os.path.isfile(p) and b'last:1:' in open(p, 'rb').read()
    log = next(p for p in glob.glob(f'{h.data}/{backend}-*/**', recursive=True) if holds(p))
    at = (open(log, 'rb').read().rindex(b'last:1:') + 8192) // 4096 * 4096
    if CONTROL:
        with open(log, 'r+b') as x: x.seek(at); x.write(bytes(4096))
    else: disk.spoil(log, at)
    copied = any(holds(p) for p in glob.glob(h.data + '/COPY-*'))
    error = not h.start(wait=20) or f.check(h, 6)
    print(f'{backend}: a whole copy was there: {copied}; salvaged: {"is salvaged" in h.said()}; reading says: {error or f.wrong or "all there"}')
    if error and h.up():
        f.cmd('host', 'accept', '--host', 1)
        for g in (1000000, 1, 2): f.cmd('group', 'recover', '--group', g, '--yes')
        print('    after a forced recovery:', f.check(h, 10) or [w[0] for w in f.wrong] or 'all there')
    return bool(error or f.wrong)
cases(['flat', 'pebble', 'bolt'], one, 'a last batch with a bad sector was not put back from its copy')
