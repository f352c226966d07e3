// Records a history on any cluster. Inject faults meanwhile, and end them before the time is up.
import { text } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { Recorder } from './recorder.js';

const { values } = parseArgs({
  options: {
    uri: { type: 'string', default: process.env.WAYBILL_URI },
    settings: { type: 'string' },
    output: { type: 'string' },
    seconds: { type: 'string', default: '60' },
    sessions: { type: 'string', default: '24' },
    'until-input-ends': { type: 'boolean' },
    'skip-index-builds': { type: 'boolean' },
  },
});
const [seconds, sessionCount] = [Number(values.seconds), Number(values.sessions)];
if (!values.uri || !values.output || !(seconds > 0 && sessionCount > 0)) {
  console.error(
    'usage: record.js --uri URI --output FILE [--settings FILE] [--seconds 60] [--sessions 24]\n' +
      '                 [--until-input-ends] [--skip-index-builds]',
  );
  process.exit(2);
}

const clusterArguments = values.settings ? ['--settings', values.settings] : undefined;
const recorder = new Recorder(values.uri, values.output, clusterArguments);
try {
  await recorder.createCollections();
  if (!values['skip-index-builds']) await recorder.startIndexBuilds();
  recorder.startWorkload(sessionCount);
  recorder.startAdministration();
  const awaitsInput = values['until-input-ends'];
  console.log(awaitsInput ? 'recording until the input ends' : `recording for ${seconds} s`);
  await (awaitsInput ? text(process.stdin) : sleep(seconds * 1000));
  await recorder.recordFinalState();
} finally {
  await recorder.close();
}
console.log(`wrote ${values.output}`);
