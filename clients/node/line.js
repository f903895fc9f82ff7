// All callers of a Node client share one connection, and do not wait for each other's replies. After a failure, the
// proxy refuses that slot's commands until one is marked as leading, which says that its client has had every reply.
// So after a failure, a Line holds new commands back until all others are answered. That usually takes one round trip.
"use strict";

class Unknown extends Error {
  name = "Unknown";
  message = "UNKNOWN the command was sent once, and its reply was lost";
}

class NotRun extends Error {
  name = "NotRun";
  message = "ERR not run: an earlier command has failed, or went by another connection";
}

// These concern no key. The libraries send them to connect, so they must never wait for other commands.
const GREETINGS = new Set(["ASKING", "AUTH", "CLIENT", "CLUSTER", "COMMAND", "HELLO", "INFO", "PING", "QUIT", "READONLY", "SELECT"]);
// The position of the key among each of these commands' arguments. A valid command has no key in any other slot.
const KEY_AT = new Map([["GET", 0], ["SET", 0], ["SETNX", 0], ["INCR", 0], ["INCRBY", 0], ["ONCE", 5]]);

/** Returns a command's name with its ASCII letters in upper case. A server ignores the case of no other letters. */
function wordOf(name) {
  return String(name).replace(/[a-z]+/g, letters => letters.toUpperCase());
}

/** Returns a command's name marked as a first attempt, by writing one of its letters in lower case. */
function marked(word, leads) {
  const at = leads ? 1 : 2;
  return word.slice(0, at) + word.charAt(at).replace(/[A-Z]/, letter => letter.toLowerCase()) + word.slice(at + 1);
}

/** Returns the part of a command's key that decides its slot, or undefined if the command may concern any slot. */
function hashTag(word, args) {
  if (!KEY_AT.has(word)) return undefined;
  const key = String(args[KEY_AT.get(word)]);
  return /^[^{]*\{([^}]+)\}/.exec(key)?.[1] ?? key;
}

class Line {
  /** How many commands have failed so far. */
  failures = 0;
  #unanswered = 0;
  #draining = false;
  #held = [];

  /**
   * Calls send, now or later, with whether all earlier commands have been answered. send returns a promise of the reply.
   * It calls refuse instead, if a command that may share the slot fails meanwhile.
   */
  submit(tag, send, refuse) {
    if (this.#draining) {
      this.#held.push({ tag, send, refuse });
    } else {
      this.track(tag, send(this.#unanswered === 0));
    }
  }

  /** Refuses the held command whose function this is, and those that are held after it. It does nothing if the command is not held. */
  withdraw(send) {
    this.#refuseFrom(this.#held.findIndex(held => held.send === send));
  }

  /** Holds back all later commands. It is for a command that will fail before it reaches the proxy, which cannot refuse those behind it. */
  drain() {
    this.#draining = true;
  }

  /** Counts a command as unanswered until its reply settles. */
  track(tag, reply) {
    this.#unanswered++;
    reply.then(() => this.#answered(), () => this.#failed(tag));
  }

  #failed(tag) {
    const isBehind = held => tag === undefined || held.tag === undefined || held.tag === tag;
    this.failures++;
    this.#draining = true;
    this.#refuseFrom(this.#held.findIndex(isBehind));
    this.#answered();
  }

  // A held command that is refused has failed too, so the commands that are held after it are refused as well.
  #refuseFrom(first) {
    if (first >= 0) this.#held.splice(first).forEach(held => held.refuse(new NotRun()));
  }

  #answered() {
    if (--this.#unanswered === 0 && this.#draining) {
      this.#draining = false;
      for (const { tag, send, refuse } of this.#held.splice(0)) this.submit(tag, send, refuse);
    }
  }
}

module.exports = { GREETINGS, Line, NotRun, Unknown, hashTag, marked, wordOf };
