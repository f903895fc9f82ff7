// Runs pipelines through a Node client that is wrapped, with its default options, for test/e2e/pipelines_test.go, which describes them.
// usage: node pipelines.js ioredis|node-redis HOST PORT [CA_FILE PASSWORD]
const [kind, host, port, caFile, password] = process.argv.slice(2);
const tls = caFile && { ca: require('fs').readFileSync(caFile) };

async function connect() {
  const client = require('../../../../clients/node').wrap(kind === 'ioredis'
    ? new (require('ioredis').Cluster)([{ host, port: +port }], { redisOptions: { tls, password } })
    : require('redis').createClient({ password, socket: { host, port: +port, ...(tls ? { tls: true, ...tls } : {}) } }));
  client.on('error', error => console.error(`${kind}: ${error}`));
  if (kind !== 'ioredis') await client.connect();
  await client.get('warm-up');
  return client;
}

// For these clients a pipeline is any run of commands that is sent without waiting for a reply.
async function run(client, order) {
  const commands = [], document = 'x'.repeat(order.bytes);
  while (require('fs').existsSync(order.stall)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
  for (let step = 0; step < order.steps; step++) {
    const tag = `{${order.prefix}:${step % order.keys}}`;
    commands.push(client.incr(tag));
    if (document) commands.push(client.get(`${tag}document`).then(() => ''), client.set(`${tag}document`, document).then(() => ''));
    if (order.gap) {
      Promise.allSettled(commands.slice(-3)); // or Node would end at an error that has no handler yet
      await require('timers/promises').setTimeout(order.gap);
    }
  }
  const replies = (await Promise.allSettled(commands)).map(r => r.status === 'rejected' ? `-${r.reason}` : `${r.value}`);
  return { replies };
}

connect().then(async client => {
  console.log(require(`${kind === 'ioredis' ? kind : 'redis'}/package.json`).version);
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    console.log(JSON.stringify(await run(client, JSON.parse(line))));
  }
  process.exit(0);
}).catch(error => {
  console.error(error);
  process.exit(1);
});
