'use strict';

const assert = require('node:assert');
const readline = require('node:readline');
const { Emitter } = require('../node');

const emitter = new Emitter(process.argv[2], { events: ['hold', 'capture', 'release'] });
emitter.waitUntilWatched(60000).then((isWatched) => {
  assert(isWatched);
  console.log('connected');
  readline.createInterface({ input: process.stdin }).on('line', (line) => {
    const [event, hold, after] = line.split(' ');
    console.log(emitter.emit(event, { hold }, { after }) ? 'BUFFERED' : 'DROPPED', emitter.tag());
  });
});
