// Sends the commands in each line of standard input with ioredis or node-redis, wrapped and with default options, and prints what came of each.
const { wrap } = require('afloat-redis'), fs = require('fs'), certs = process.env.CERTS;
const tls = certs ? { cert: fs.readFileSync(`${certs}/tls.crt`), key: fs.readFileSync(`${certs}/tls.key`), rejectUnauthorized: false } : undefined;

async function connect(library, cluster, host, port, password) {
  const complain = error => console.error(`${library}: ${error}`);
  if (library === 'ioredis') {
    const Redis = require('ioredis');
    const client = wrap(cluster ? new Redis.Cluster([{ host, port }], { redisOptions: { tls, password } }) : new Redis({ host, port, tls, password }));
    client.on('error', complain);
    return args => client.call(...args);
  }
  const redis = require('redis'), socket = tls ? { tls: true, ...tls } : {};
  const client = wrap(redis.createClient({ socket: { host, port, ...socket }, password }));
  await client.on('error', complain).connect();
  return args => client.sendCommand(args);
}

async function main() {
  const clients = {};
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const { N, Library, Cluster, Host, Port, Password, Commands } = JSON.parse(line);
    const client = clients[[Library, Cluster, Host, Port, Password]] ??= connect(Library, Cluster, Host, Port, Password || undefined);
    Promise.all(Commands.map(args => client.then(send => send(args)).then(value => `${value ?? ''}`, error => `-${error}`)))
      .then(Replies => console.log(JSON.stringify({ N, Replies })));
  }
  process.exit(0);
}

main();
