// Makes an ioredis or node-redis client safe to use with Afloat's Redis proxy (door): none of its writes is ever
// sent twice. See docs/reference/redis.md.
//
//   const redis = require("afloat-redis").wrap(new Redis(...)); // or new Redis.Cluster(...), or createClient(...)
"use strict";
const { NotRun, Unknown } = require("./line");
const { wrapIORedis } = require("./ioredis");
const { wrapNodeRedis } = require("./node-redis");

function wrap(client) {
  if (typeof client.pipeline === "function") {
    wrapIORedis(client);
  } else if (typeof client._self?._executePipeline === "function" && "socketEpoch" in client) {
    wrapNodeRedis(client._self);
  } else {
    throw new TypeError("afloat-redis: give it a client of ioredis, or one from createClient of node-redis 6. " +
      "The cluster client of node-redis reorders commands, and is not needed: a door serves every key.");
  }
  return client;
}

module.exports = { wrap, NotRun, Unknown };
