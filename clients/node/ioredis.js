// ioredis encodes a command anew for each attempt, however it retries, and only then is its connection known. So the
// wrapper decides there whether an attempt may be sent. One that must not run is replaced by a PING, which keeps its
// place among the replies.
"use strict";
const { GREETINGS, Line, NotRun, Unknown, hashTag, marked, wordOf } = require("./line");

// These commands change no key, so they may be sent again. Any other counts as a write.
const READS = new Set(["GET", "ECHO", "READWRITE", ...GREETINGS]);
const PING = "*1\r\n$4\r\nPING\r\n";

/** Sets the options about routing and resending. */
function setOptions(client) {
  // Without this, version 5 never settles the commands of a broken connection. The wrapper decides which are sent again.
  const resend = node => { node.options.autoResendUnfulfilledCommands = true; };
  if (!client.isCluster) return resend(client);
  client.on("+node", resend).nodes().forEach(resend);
  // The "replicas" are other proxies, and commands that go by two proxies keep no order.
  client.options.scaleReads = "master";
  // It would otherwise serve no key while any one group lacks its quorum.
  client.options.enableReadyCheck = false;
}

function wrapIORedis(client) {
  const sendCommand = client.sendCommand, line = new Line();
  const promises = new WeakMap(); // of each command that has been seen; a pipeline that retries gives it another
  let last, writesSent = 0;
  setOptions(client);

  function guard(command, word, leads) {
    const { name, toWritable, transformReply } = command, failures = line.failures;
    const self = { socket: undefined, settled: false, succeeded: false };
    let ahead = leads ? undefined : last, writesWhenSent, refusal;
    last = self;
    const settle = succeeded => {
      Object.assign(self, { settled: true, succeeded });
      ahead = undefined;
    };
    command.promise.then(() => settle(true), () => settle(false));

    // A read, or a write with a request id, is sent again only if no write has followed it, which it could see or overtake.
    const mayBeSent = () => !self.socket || (READS.has(word) || word === "ONCE") && writesWhenSent === writesSent;
    // A proxy keeps commands in order only within one connection.
    const isInOrder = socket => !ahead || ahead.socket === socket || ahead.succeeded && failures === line.failures;

    command.toWritable = socket => {
      if (self.settled || refusal || !mayBeSent() || !isInOrder(socket)) {
        // Once it has lost its master, a cluster client picks a proxy at random for each command, until it has asked for the slots.
        if (client.isCluster && !refusal) client.refreshSlotsCache();
        refusal ??= self.socket ? new Unknown() : new NotRun();
        return PING;
      }
      if (!self.socket && !READS.has(word)) writesSent++;
      [self.socket, writesWhenSent, command.name] = [socket, writesSent, marked(word, leads)];
      try {
        return toWritable.call(command, socket);
      } finally {
        command.name = name;
      }
    };
    command.transformReply = reply => {
      if (refusal) throw refusal;
      return transformReply.call(command, reply);
    };
  }

  client.sendCommand = (command, pipeline, ...rest) => {
    const word = wordOf(command.name), seen = promises.get(command);
    const pass = () => sendCommand.call(client, command, pipeline, ...rest);
    promises.set(command, command.promise);
    if (GREETINGS.has(word) && !pipeline || seen === command.promise) return pass();
    if (seen) {
      line.track(undefined, command.promise);
      return pass();
    }
    // A pipeline is written only when all its commands have been passed on. Without a tag, they are refused all or none.
    line.submit(pipeline ? undefined : hashTag(word, command.args), leads => {
      guard(command, word, leads);
      pass();
      return command.promise;
    }, error => command.reject(error));
    return command.promise;
  };
}

module.exports = { wrapIORedis };
