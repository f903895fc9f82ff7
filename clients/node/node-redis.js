// node-redis sends nothing twice. But it would take its backlog to the next connection, and drop a command that is
// aborted or has waited too long while it keeps the later ones. Either would run a command after an earlier one has
// failed. So the library gets each command without a timeout or a signal, and the wrapper watches those.
"use strict";
const { GREETINGS, Line, Unknown, hashTag, marked, wordOf } = require("./line");

const IN_TURN = { timeout: undefined, abortSignal: undefined, asap: false };
const isEncodable = arg => typeof arg === "string" || arg instanceof Buffer;

/** Calls giveUp when the time is up or the signal fires, unless the outcome has settled. */
function watch(outcome, { timeout, abortSignal }, giveUp) {
  const timer = timeout ? setTimeout(giveUp, timeout) : undefined;
  abortSignal?.addEventListener("abort", giveUp);
  const stop = () => {
    clearTimeout(timer);
    abortSignal?.removeEventListener("abort", giveUp);
  };
  outcome.then(stop, stop);
}

function wrapNodeRedis(client) {
  const sendCommand = client.sendCommand, line = new Line();
  client.options.disableOfflineQueue = true;

  // These methods use `this`, since they are also called on objects that inherit from the client and have their own options.
  client.sendCommand = function ([name, ...args], given) {
    const word = wordOf(name);
    if (GREETINGS.has(word)) return sendCommand.call(this, [name, ...args], given);
    const options = { ...this._commandOptions, ...given };
    let sent = false, giveUp;
    const outcome = new Promise((resolve, reject) => {
      const send = leads => {
        const aborted = options.abortSignal?.aborted; // The library refuses such a command with its own error.
        if (aborted || !args.every(isEncodable)) line.drain();
        const reply = (async () => sendCommand.call(this, [marked(word, leads), ...args], aborted ? given : { ...given, ...IN_TURN }))();
        sent = true;
        reply.then(resolve, reject);
        return reply;
      };
      // As in the library, a caller stops waiting for a command that is under way only with rejectInFlight.
      giveUp = () => sent ? options.rejectInFlight && reject(new Unknown()) : line.withdraw(send);
      line.submit(hashTag(word, args), send, reject);
    });
    if (!sent || options.rejectInFlight) watch(outcome, options, giveUp);
    return outcome;
  };
  client._executePipeline = function (commands) {
    return Promise.all(commands.map(({ args }) => this.sendCommand(args)));
  };
}

module.exports = { wrapNodeRedis };
