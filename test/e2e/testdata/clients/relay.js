// Sends each line's commands through a wrapped Node client, and prints what came of them. test/e2e/wrapped_rig_test.go describes the lines.
// usage: node relay.js PACKAGE plain|cluster HOST PORT [CA_FILE PASSWORD]
const [name, mode, host, port, caFile, password] = process.argv.slice(2);
const { wrap, NotRun } = require('../../../../clients/node');
const library = require(name), isIORedis = name.startsWith('ioredis');
const tls = caFile && { ca: require('fs').readFileSync(caFile) };

function create() {
  const node = { host, port: +port }, options = JSON.parse(process.env.RELAY_OPTIONS ?? '{}');
  const redisOptions = { ...options, tls, password };
  if (isIORedis) return mode === 'plain' ? new library({ ...node, ...redisOptions }) : new library.Cluster([node], { ...options, redisOptions });
  const socket = { ...node, ...(tls ? { tls: true, ...tls } : {}) };
  return mode === 'plain' ? library.createClient({ ...options, password, socket }) : library.createCluster({ rootNodes: [{ socket }] });
}

const client = (process.env.RELAY_BARE ? create() : wrap(create())).on('error', () => {});
const value = reply => `=${reply ?? ''}`;
const failure = error => (error instanceof NotRun || error instanceof (library.ReplyError ?? library.ErrorReply)) && !/^UNKNOWN/.test(error.message) ? `-${error.message}` : `?${error}`;

async function sendPipeline(commands) {
  if (isIORedis) {
    const results = await client.pipeline(commands.map(([word, ...args]) => [word.toLowerCase(), ...args])).exec();
    return results.map(([error, reply]) => error ? failure(error) : value(reply));
  }
  return (await commands.reduce((pipeline, args) => pipeline.addCommand(args), client.multi()).execAsPipeline()).map(value);
}

// It does not wait for replies, but issues nothing more once it has seen a failure.
async function sendStream(commands, gap) {
  const replies = [];
  let failed = false;
  for (const args of commands) {
    const send = async () => isIORedis ? client.call(...args) : client.sendCommand(args);
    replies.push(failed ? '-not issued' : send().then(value, error => (failed = true, failure(error))));
    if (gap) await require('timers/promises').setTimeout(gap);
  }
  return Promise.all(replies);
}

(async () => {
  if (!isIORedis) await client.connect();
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const { N, Commands, Stream, GapMs } = JSON.parse(line);
    (Stream ? sendStream(Commands, GapMs) : sendPipeline(Commands))
      .catch(error => Commands.map(() => `?${error}`))
      .then(Replies => console.log(JSON.stringify({ N, Replies })));
  }
  process.exit(0);
})();
