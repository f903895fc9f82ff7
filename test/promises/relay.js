// Passes each line of standard input to ioredis or node-redis, with default options, and prints what came of it.
const [kind, host] = process.argv.slice(1);

async function main() {
  const client = kind === 'ioredis'
    ? require('afloat-redis').wrap(new (require('ioredis').Cluster)([{ host, port: 7001 }]))
    : require('redis').createCluster({ rootNodes: [{ socket: { host, port: 7001 } }], defaults: { username: 'no-resend', password: 'any' } });
  client.on('error', error => console.error(`${kind}: ${error}`));
  if (kind !== 'ioredis') await client.connect();
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const { N, Key, Args } = JSON.parse(line);
    (async () => kind === 'ioredis' ? client.call(...Args) : client.sendCommand(Key, false, Args))().then(
      value => console.log(JSON.stringify({ N, Text: `${value ?? ''}` })),
      error => console.log(JSON.stringify({ N, Text: `${error}`, Failed: true })));
  }
  process.exit(0);
}

main();
