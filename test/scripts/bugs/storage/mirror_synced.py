"""The sector of the rollback mirror's SYNCED, which holds no data, goes bad while the host runs."""
from lib import *
from baddisk import BadDisk
def one(_):
    f = Fleet(1, 2, ['--election-timeout', '300ms', '--scrub-interval', '2s']); h = f.hosts[0]; disk = BadDisk(f, h.vol)
    h.start(V1, wait=.5); f.init(); f.write(h, ['a']); h.stop(signal.SIGTERM); h.start(); f.check(h)
    must(h.storage('migrate', '--to', 'pebble')); f.write(h, [f'k{i}' for i in range(20)]); time.sleep(1)
    path, = glob.glob(h.data + '/flat-*/SYNCED'); scrubs = h.state()['scrub_passes']
    if CONTROL: open(path, 'r+b').write(bytes(os.path.getsize(path)))
    else: disk.spoil(path, 0)
    time.sleep(8); f.write(h, ['b', 'c']); code, out = f.cmd('status')
    print(f'after {h.state()["scrub_passes"] - scrubs} scrubs status exits {code}, and says:', *re.findall('Way back.*', out))
    h.stop(signal.SIGTERM); code, out = h.store(V1, 'rollback')
    print(f'the old release\'s rollback exits {code}:', last(out, 2000).replace(h.data, '')[:260])
    error = code or not h.start(V1) or f.check(h, 6)
    return bool(error or f.wrong)
cases(['flat'], one, 'the way back was called open, and the old release could not take it')
