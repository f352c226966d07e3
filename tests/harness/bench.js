// Runs `waybill bench` and parses its result.
import { startProcess, waitUntil, waybillBinary } from './process.js';

/**
 * Starts `waybill bench`. `flags` maps flag names without "--" to values; true is a bare flag.
 * @param {Record<string, string | string[] | number | boolean>} flags
 * @param {import('./process.js').ProcessOptions} [options]
 */
export function startBench(flags, options) {
  const argumentList = Object.entries(flags).flatMap(([name, value]) => {
    if (typeof value === 'boolean') return value ? [`--${name}`] : [];
    return [`--${name}`, value].flat();
  });
  const { child, output, result } = startProcess(
    waybillBinary,
    ['bench', ...argumentList],
    options,
  );
  return {
    child,
    /** Resolves when the load has finished and the workload is running. */
    waitUntilRunning: (timeoutMs = 600_000) =>
      waitUntil(
        'the workload runs',
        () => output.stderr.includes('running for') || child.exitCode !== null,
        timeoutMs,
      ),
    /** Ends the workload early; the final verification and the report still follow. */
    stop: () => child.kill('SIGINT'),
    /** The exit code, the standard error and the JSON report. Rejects if there is no report. */
    result: result.then(({ exitCode, stdout, stderr }) => {
      const lastLine = stdout.trimEnd().split('\n').at(-1) ?? '';
      if (!lastLine.startsWith('{')) {
        throw new Error(`waybill bench exited with code ${exitCode} and no report\n${stderr}`);
      }
      return { exitCode, stderr, report: JSON.parse(lastLine) };
    }),
  };
}
