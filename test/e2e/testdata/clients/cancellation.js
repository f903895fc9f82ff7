// Checks how a wrapped node-redis treats timeouts, signals and arguments that it cannot send. It needs a real Redis, for BLPOP.
// usage: node cancellation.js PACKAGE PORT
const assert = require('assert/strict');
const { wrap, NotRun, Unknown } = require('../../../../clients/node');
const [name, port] = process.argv.slice(2);
const { createClient, AbortError } = require(name);
const connect = () => wrap(createClient({ socket: { host: '127.0.0.1', port: +port } })).connect();
const errorsOf = async replies => (await Promise.allSettled(replies)).map(({ reason }) => reason?.constructor);

(async () => {
  const client = await connect(), other = await connect();
  await client.flushAll();

  // Nothing runs behind a command that the library refuses by itself.
  const aborted = client.withAbortSignal(AbortSignal.abort());
  assert.deepEqual(await errorsOf([aborted.incr('{a}first'), client.incr('{a}second')]), [AbortError, NotRun]);
  assert.deepEqual(await errorsOf([client.sendCommand(['SET', '{a}first', 1]), client.incr('{a}second')]), [TypeError, NotRun]);
  assert.equal(await client.get('{a}second'), null);

  // A command that is under way keeps its place.
  for (const rejectInFlight of [false, true]) {
    const stop = new AbortController();
    const replies = [client.sendCommand(['INCR', `${rejectInFlight}`], { abortSignal: stop.signal, rejectInFlight }), client.incr(`${rejectInFlight}`)];
    stop.abort();
    assert.deepEqual(await errorsOf(replies), [rejectInFlight ? Unknown : undefined, undefined]);
    assert.equal(await replies[1], 2);
  }
  assert.deepEqual(await Promise.all([client.incr('turn'), client.sendCommand(['INCR', 'turn'], { asap: true })]), [1, 2]);

  // A caller stops waiting for a server that is silent, also while the wrapper holds its command back.
  await assert.rejects(client.sendCommand(['BLPOP', 'silence', '0'], { timeout: 10, rejectInFlight: true }), Unknown);
  await assert.rejects(aborted.incr('{a}first'), AbortError);
  assert.deepEqual(await errorsOf([client.sendCommand(['INCR', '{b}first'], { timeout: 10 }), client.incr('{b}second')]), [NotRun, NotRun]);
  await other.lPush('silence', 'over');
  assert.deepEqual(await client.mGet(['{b}first', '{b}second']), [null, null]);
  process.exit(0);
})();
