// Decides which cases of the unified test format apply.

/** Features that docs/compatibility.md lists as unsupported, as they appear in a case's JSON. */
const unsupportedFeatures = Object.entries({
  'pre- and post-images': /changeStreamPreAndPostImages/,
  'truncatedArrays in change events': /"newSize"/,
  mapReduce: /"mapReduce"/,
  'client bulkWrite': /"clientBulkWrite"/,
  collation: /"collation"/,
  '$out and $merge': /"\$out"|"\$merge"/,
  $listLocalSessions: /"\$listLocalSessions"/,
  'search indexes': /SearchIndex/,
  'snapshot reads': /"snapshot"/,
  transactions: /"startTransaction"/,
  'views, validators, clustered and time series collections':
    /"createCollection".*"viewOn"|"validator"|"clusteredIndex"|"timeseries"|"modifyCollection"/,
});

/**
 * Compares the server's version, 7.0.34, with `version`.
 * @param {string} version
 */
function compareServerVersion(version) {
  const parts = version.split('.').map(Number);
  return [7, 0, 34].map((part, index) => part - (parts[index] ?? 0)).find(Boolean) ?? 0;
}

/**
 * @param {any} requirement
 * @param {RegExp} topologyPattern
 */
function isSatisfied(
  { minServerVersion, maxServerVersion, topologies, serverless, auth },
  topologyPattern,
) {
  return (
    (!minServerVersion || compareServerVersion(minServerVersion) >= 0) &&
    (!maxServerVersion || compareServerVersion(maxServerVersion) <= 0) &&
    (!topologies || topologies.some((/** @type {string} */ name) => topologyPattern.test(name))) &&
    serverless !== 'require' &&
    !auth
  );
}

/**
 * Returns why `testCase` of `file` is skipped, or undefined if it must pass.
 * @param {any} file
 * @param {any} testCase
 */
export function getSkipReason(file, testCase) {
  const json = JSON.stringify([file.createEntities, testCase.operations]);
  // Most cases of change streams name only replica sets, but describe any server's events.
  const topologyPattern = json.includes('"createChangeStream"') ? /sharded|replicaset/ : /sharded/;
  for (const { runOnRequirements } of [file, testCase]) {
    if (
      runOnRequirements &&
      !runOnRequirements.some((/** @type {any} */ one) => isSatisfied(one, topologyPattern))
    ) {
      return 'not for a sharded 7.0 server without authentication';
    }
  }
  const feature = unsupportedFeatures.find(([, pattern]) => pattern.test(json));
  return feature && `unsupported: ${feature[0]}`;
}
