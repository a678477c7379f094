'use strict';

const assert = require('node:assert');
const readline = require('node:readline');
const { Emitter } = require('../node');

const [source, bufferBytes, ...events] = process.argv.slice(2);
const emitter = new Emitter(source, { events, bufferBytes: Number(bufferBytes), cluster: process.env.SCRIPTED_CLUSTER });

/** An amount of over nine digits is a BigInt. */
function valueOf(amount) {
  if (amount === 'wrong') {
    return 2 ** 60;
  }
  return amount.length > 9 ? BigInt(amount) : Number(amount);
}

function emit(event, hold, after, amount, note) {
  const fields = amount ? { hold, amount: valueOf(amount), note, '@time': 1, '@event': 'other', '@source': 'other' } : { hold };
  return `${emitter.emit(event, fields, { after }) ? 'BUFFERED' : 'DROPPED'} ${emitter.tag()}`;
}

const isAtOnce = 'SCRIPTED_AT_ONCE' in process.env;
emitter.waitUntilWatched(isAtOnce ? 0 : 60000).then((isWatched) => {
  assert(isWatched || isAtOnce);
  console.log('connected');
  readline.createInterface({ input: process.stdin }).on('line', (line) => {
    const words = line.split(' ');
    if (words[0] === 'pass') {
      console.log(emitter.tag(words[1]));
    } else if (words[0] === 'close') {
      console.log(emitter.close(...words.slice(1).map((seconds) => seconds * 1000)) ? 'closed' : 'unsent');
    } else if (words[0] === 'user') {
      process.setuid(Number(words[1]));
      console.log('changed');
    } else {
      console.log(emit(...words));
    }
  });
});
