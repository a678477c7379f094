'use strict';

const globals = require('globals');
const { recommended } = require('@eslint/js').configs;

const CONSOLE = 'server/src/main/resources/**/*.js';

module.exports = [
  { ignores: ['**/target/', '.build/'] },
  recommended,
  { rules: { 'no-var': 'error', 'prefer-const': 'error', eqeqeq: ['error', 'smart'] } },
  { files: [CONSOLE], languageOptions: { globals: globals.browser } },
  { ignores: [CONSOLE], languageOptions: { sourceType: 'commonjs', globals: globals.node } },
];
