"""On bolt, the first sector of the page that holds the batch before the last is zeroed while the host is down."""
from lib import *
def one(_):
    f = Fleet(1, 2, ['--election-timeout', '300ms']); h = f.hosts[0]
    h.start(wait=.5); f.init(); must(h.storage('migrate', '--to', 'bolt')); must(h.storage('drop', '--yes'))
    f.write(h, [f'{{{t}}}{i}' for i in range(10) for t in 'ab'], 3000); time.sleep(2)
    f.write(h, ['{a}before', '{b}last'], 3000); h.stop()  # the two are in different groups
    trace = b'{b}last:1:' if CONTROL else b'{a}before:1:'
    with open(glob.glob(h.data + '/bolt-*/log.db')[0], 'r+b') as x:
        data = x.read(); page = data.rindex(trace) // 4096
        while struct.unpack_from('<QH', data, page * 4096) != (page, 2): page -= 1  # the leaf's header
        x.seek(page * 4096); x.write(bytes(512))
    copied = any(trace in open(p, 'rb').read() for p in glob.glob(h.data + '/COPY-*'))
    error = not h.start(wait=15) or f.check(h, 4)
    print(f'a whole copy was there: {copied}; salvaged: {"is salvaged" in h.said()}; reading says: {error or f.wrong or "all there"}')
    if error and h.up():
        f.cmd('host', 'accept', '--host', 1)
        for g in (1000000, 1, 2): f.cmd('group', 'recover', '--group', g, '--yes')
        print('    after a forced recovery these keys are gone:', f.check(h, 10) or [w[0] for w in f.wrong], *re.findall('known_losses="[^"]*"', h.said()))
    return bool(error or f.wrong)
cases(['bolt'], one, 'the batch before the last was not put back from its copy')
