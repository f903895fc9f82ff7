// Runs a Node client that is wrapped, with its default options, for test/e2e/stock_test.go, which describes the workload and the report.
// usage: node callers.js ioredis|node-redis plain|cluster HOST PORT CALLERS [CA_FILE PASSWORD]
const [kind, mode, host, port, callers, caFile, password] = process.argv.slice(2);
const tls = caFile && { ca: require('fs').readFileSync(caFile) };
const report = { answers: 0, problems: {} };
let stopping = false;

function problem(what) {
  report.problems[what] = (report.problems[what] || 0) + 1;
}

async function connect() {
  const Redis = require('ioredis'), { createClient, createCluster } = require('redis');
  const node = { host, port: +port }, socket = tls ? { tls: true, ...tls } : {};
  const { wrap } = require('../../../../clients/node');
  const client = {
    'ioredis plain': () => wrap(new Redis({ ...node, tls, password })),
    'ioredis cluster': () => wrap(new Redis.Cluster([node], { redisOptions: { tls, password } })),
    'node-redis plain': () => wrap(createClient({ password, socket: { ...node, ...socket } })),
    // This one cannot be wrapped, but never sends a command again.
    'node-redis cluster': () => createCluster({ rootNodes: [{ socket: node }], defaults: { username: 'no-resend', password: password ?? 'any', socket } }),
  }[`${kind} ${mode}`]();
  client.on('error', error => problem(`error event: ${error}`));
  if (kind !== 'ioredis') await client.connect();
  return client;
}

// These clients put all their callers' commands on one connection, without waiting for replies.
async function call(client, caller) {
  const counts = new Map();
  let prefix = `${caller}`;
  for (let round = 0; !stopping; round++) {
    const key = `${kind} ${mode}:${prefix}:${Math.floor(Math.random() * 1000)}`;
    const before = counts.get(key) || 0;
    const commands = round % 2 ? [client.incr(key)] : [client.incr(key), client.incr(key), client.get(key)];
    const want = round % 2 ? [before + 1] : [before + 1, before + 2, before + 2];
    const results = await Promise.allSettled(commands);
    const failed = results.find(result => result.status === 'rejected');
    const got = results.map(result => Number(result.value));
    if (failed) {
      problem(`${failed.reason}`);
    } else if (`${got}` !== `${want}`) {
      problem(`a counter rose by ${got.map(n => n - before)}, not by ${want.map(n => n - before)}`);
    }
    counts.set(key, want.at(-1));
    if (`${got}` !== `${want}`) prefix += '+'; // its counters are in doubt
    if (caller === 0) await client.incr(`progress of ${kind} ${mode}`).catch(error => problem(`${error}`));
    report.answers += results.length;
    await new Promise(resolve => setTimeout(resolve, 10));
  }
}

process.on('unhandledRejection', error => problem(`unhandled: ${error}`));
process.stdin.on('end', () => { stopping = true; }).resume();
connect().then(async client => {
  await client.get('warm-up');
  console.log('ready');
  await Promise.all(Array.from({ length: +callers }, (_, caller) => call(client, caller)));
  console.log(JSON.stringify(report));
  process.exit(0);
}).catch(error => {
  console.error(error);
  process.exit(1);
});
