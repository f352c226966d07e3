// Records a history on any cluster. Inject faults meanwhile, and end them before the time is up.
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
  },
});
const [seconds, sessionCount] = [Number(values.seconds), Number(values.sessions)];
if (!values.uri || !values.output || !(seconds > 0 && sessionCount > 0)) {
  console.error(
    'usage: record.js --uri URI --output FILE [--settings FILE] [--seconds 60] [--sessions 24]',
  );
  process.exit(2);
}

const clusterArguments = values.settings ? ['--settings', values.settings] : undefined;
const recorder = new Recorder(values.uri, values.output, clusterArguments);
try {
  await recorder.createCollections();
  await recorder.startIndexBuilds();
  recorder.startWorkload(sessionCount);
  recorder.startAdministration();
  console.log(`recording for ${seconds} s`);
  await sleep(seconds * 1000);
  await recorder.recordFinalState();
} finally {
  await recorder.close();
}
console.log(`wrote ${values.output}`);
