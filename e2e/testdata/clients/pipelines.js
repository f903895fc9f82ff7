// Runs pipelines through a Node client with its default options, for e2e/pipelines_test.go, which describes them.
// usage: node pipelines.js ioredis|node-redis HOST PORT [CA_FILE PASSWORD]
const [kind, host, port, caFile, password] = process.argv.slice(2);
const tls = caFile && { ca: require('fs').readFileSync(caFile) };

// When a host has closed its connection, ioredis sends each command for that host's slots to some other host at
// random, until it next reads the slots. No server can put commands in order that come on two connections.
// So this notes where each key's commands are first sent. It changes nothing.
const firstHosts = new Map();
if (kind === 'ioredis') {
  const { prototype } = require('ioredis'), { sendCommand } = prototype, seen = new WeakSet();
  prototype.sendCommand = function (command, ...rest) {
    const tag = /^\{.*\}/.exec(command.args[0])?.[0];
    if (tag && !seen.has(command)) firstHosts.set(tag, (firstHosts.get(tag) ?? new Set()).add(this.options.port));
    seen.add(command);
    return sendCommand.call(this, command, ...rest);
  };
}

async function connect() {
  const client = kind === 'ioredis'
    ? new (require('ioredis').Cluster)([{ host, port: +port }], { redisOptions: { tls, password } })
    : require('redis').createCluster({
      rootNodes: [{ socket: { host, port: +port } }],
      defaults: { password, socket: tls ? { tls: true, ...tls } : {} },
    });
  client.on('error', error => console.error(`${kind}: ${error}`));
  if (kind !== 'ioredis') await client.connect();
  await client.get('warm-up');
  return client;
}

// For these clients a pipeline is any run of commands that is sent without waiting for a reply.
async function run(client, order) {
  const commands = [], document = 'x'.repeat(order.bytes);
  firstHosts.clear();
  while (require('fs').existsSync(order.stall)) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
  for (let step = 0; step < order.steps; step++) {
    const tag = `{${order.prefix}:${step % order.keys}}`;
    commands.push(client.incr(tag));
    if (document) commands.push(client.get(`${tag}document`).then(() => ''), client.set(`${tag}document`, document).then(() => ''));
  }
  const replies = (await Promise.allSettled(commands)).map(r => r.status === 'rejected' ? `-${r.reason}` : `${r.value}`);
  return { replies, split: Object.fromEntries([...firstHosts].filter(([, hosts]) => hosts.size > 1).map(([tag]) => [tag, true])) };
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
