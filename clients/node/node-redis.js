// node-redis sends nothing twice. But it would take its backlog to the next connection, and drop a command
// that has waited too long while it keeps the later ones. Either would run a command after an earlier one has failed.
"use strict";
const { GREETINGS, Line, hashTag, marked } = require("./line");

function wrapNodeRedis(client) {
  const sendCommand = client.sendCommand, line = new Line();
  client.options.disableOfflineQueue = true;

  // These methods use `this`, since they are also called on objects that inherit from the client and have their own options.
  client.sendCommand = function ([name, ...args], options) {
    const word = String(name).toUpperCase();
    if (GREETINGS.has(word)) return sendCommand.call(this, [name, ...args], options);
    return new Promise((resolve, reject) => line.submit(hashTag(word, args), leads => {
      const reply = (async () => sendCommand.call(this, [marked(word, leads), ...args], { ...options, timeout: undefined }))();
      resolve(reply);
      return reply;
    }, reject));
  };
  client._executePipeline = function (commands) {
    return Promise.all(commands.map(({ args }) => this.sendCommand(args)));
  };
}

module.exports = { wrapNodeRedis };
