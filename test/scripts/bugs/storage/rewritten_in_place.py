"""A sector goes bad, while the host runs, in a small file that every batch writes again in place."""
from lib import *
from baddisk import BadDisk
def one(case):
    f = Fleet(1, 2, ['--election-timeout', '300ms']); h = f.hosts[0]; disk = BadDisk(f, h.vol)
    h.start(wait=.5); f.init()
    if case == 'pebble': must(h.storage('migrate', '--to', 'pebble')); must(h.storage('drop', '--yes'))
    f.write(h, ['a', 'b', 'c'], 3000); time.sleep(1); path, = glob.glob(h.data + '/COPY-*.0')
    if CONTROL:
        with open(path, 'r+b') as x: x.write(bytes(4096))
    else: disk.spoil(path, 0)
    try: f.write(h, ['d', 'e', 'f'])
    except OSError: time.sleep(2)
    print(f'{case}:', 'the host serves' if h.up() else 'the host has stopped: ' + last(h.said(), 2000).replace(h.data, '')[-200:])
    return not h.up()
cases(['flat', 'pebble'], one, 'a bad sector in the copy of an old batch stopped the host')
