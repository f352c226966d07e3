import js from '@eslint/js';
import globals from 'globals';

export default [
  { ignores: ['build/', 'src/'] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.node },
    rules: { eqeqeq: 'error', 'no-var': 'error', 'prefer-const': 'error' },
  },
  {
    files: ['**/*.mongosh.js'],
    languageOptions: { globals: { db: 'readonly', sh: 'readonly', print: 'readonly' } },
  },
];
