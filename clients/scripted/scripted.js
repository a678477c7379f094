'use strict';

const assert = require('node:assert');
const readline = require('node:readline');
const { Emitter } = require('../node');

const [source, bufferBytes, ...events] = process.argv.slice(2);
const emitter = new Emitter(source, { events, bufferBytes: Number(bufferBytes) });

/** An amount of over nine digits is a BigInt. */
function valueOf(amount) {
  if (amount === 'wrong') {
    return 2 ** 60;
  }
  return amount.length > 9 ? BigInt(amount) : Number(amount);
}

function emit(event, hold, after, amount, note) {
  const fields = amount ? { hold, amount: valueOf(amount), note } : { hold };
  return `${emitter.emit(event, fields, { after }) ? 'BUFFERED' : 'DROPPED'} ${emitter.tag()}`;
}

emitter.waitUntilWatched(60000).then((isWatched) => {
  assert(isWatched);
  console.log('connected');
  readline.createInterface({ input: process.stdin }).on('line', (line) => {
    const words = line.split(' ');
    if (words[0] === 'pass') {
      console.log(emitter.tag(words[1]));
    } else if (words[0] === 'close') {
      emitter.close();
      console.log('closed');
    } else {
      console.log(emit(...words));
    }
  });
});
