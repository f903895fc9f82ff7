/**
 * Makes a client safe for an Afloat door, and returns it. Call it before the client's first command.
 *
 * It takes a Redis or a Cluster of ioredis, or what node-redis's createClient returns. It throws a TypeError for anything else.
 */
export function wrap<Client extends { sendCommand(...args: never[]): unknown }>(client: Client): Client;

/** A command was sent and got no reply. A write may or may not be applied. */
export class Unknown extends Error {}

/** A command was not sent, since it would have run out of order, or behind a failure. It is safe to send again. */
export class NotRun extends Error {}
