// Emits as ClientsInPodsTest asks. Usage: pod.js CASE PREFIX [CLUSTER]
'use strict';

const assert = require('node:assert');
const { execSync } = require('node:child_process');
const { once } = require('node:events');
const { readlinkSync } = require('node:fs');
const { setTimeout: sleep } = require('node:timers/promises');
const { Worker, isMainThread } = require('node:worker_threads');
const { Emitter } = require('../../../../clients/node');

const [name, prefix, cluster] = process.argv.slice(2);
const startMs = performance.now();
const emitter = new Emitter(prefix, { events: ['lend', 'give_back'], cluster, bufferBytes: 2 << 20 });
const lend = (book) => assert(emitter.emit('lend', { book: `${prefix}-${book}` }));
const giveBack = (book, more) => emitter.emit('give_back', { book: `${prefix}-${book}`, ...more });

const CASES = {
  nobody() {
    lend('unheard');
    const { problem, ...counts } = emitter.stats();
    assert.deepStrictEqual(counts, { emitted: 1, dropped: 0, watched: false });
    assert.match(problem, cluster ? /the cluster/ : /no answer from an agent/);
    assert(!emitter.close(200));
    new Emitter('unclosed', { events: ['lend'] });
  },

  async last_request() {
    ['kept', 'returned'].forEach(lend);
    console.log('watched');
    await once(process.stdin, 'data');
    assert(giveBack('returned'));
    assert(emitter.close(60000));
  },

  exit() {
    process.on('exit', () => lend('kept-at-exit'));
    lend('kept');
    process.exit();
  },

  async children() {
    if (isMainThread) {
      await once(new Worker(__filename, { argv: process.argv.slice(2) }), 'exit');
    } else {
      // It may be late, so it is of a type that no rule uses.
      assert(emitter.emit('ping', {}));
      assert(emitter.isWatched() || performance.now() - startMs > 1900);
    }
    assert(emitter.close(60000));
  },

  async killed_child() {
    if (!isMainThread) {
      giveBack('lost');
      // The main thread would send the event from this copy, which another container could not.
      const thread = readlinkSync('/proc/thread-self').split('/').pop();
      execSync(`rm -r "$SLICEWATCH_SPOOL_DIR"/*/copy-*-${thread}`);
      process.removeAllListeners('exit').exit();
    }
    lend('lost');
    console.log('watched');
    await once(process.stdin, 'data');
    await once(new Worker(__filename, { argv: process.argv.slice(2) }), 'exit');
    console.log('killed');
    await once(process.stdin, 'data');
    // The gap ends 1.1 s after the worker's event.
    await sleep(1500);
    lend('kept');
    assert(emitter.close(60000));
  },

  async overflow() {
    lend('dropped');
    console.log('watched');
    await once(process.stdin, 'data');
    while (giveBack('filler', { note: 'x'.repeat(10000) }));
    assert(!giveBack('dropped'));
    console.log('overflowed');
    assert(emitter.close(60000));
  },

  async steady() {
    let [count, isEnough] = [0, false];
    process.stdin.once('data', () => (isEnough = true));
    for (; !isEnough; count++) {
      lend(count % 20 === 0 ? `kept${count}` : count);
      assert(giveBack(count));
      await sleep(2);
    }
    assert(emitter.close(60000));
    console.log(`${Math.ceil(count / 20)} kept`);
  },
};

async function main() {
  assert(name === 'nobody' || !isMainThread || (await emitter.waitUntilWatched(60000)));
  await CASES[name]();
}

main();
