// Decides which cases of the unified test format apply.

/** Features that docs/compatibility.md lists as unsupported, as they appear in a case's JSON. */
const unsupportedFeatures = Object.entries({
  'pre- and post-images': /changeStreamPreAndPostImages/,
  'truncatedArrays in change events': /"newSize"/,
  showExpandedEvents: /"showExpandedEvents":true/,
  mapReduce: /"mapReduce"/,
  'client bulkWrite': /"clientBulkWrite"/,
  $listLocalSessions: /"\$listLocalSessions"/,
  'search indexes': /SearchIndex/,
  'clustered and time series collections': /"clusteredIndex"|"timeseries"/,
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
 * @param {any} file
 * @param {any} testCase
 */
const formatCase = (file, testCase) => JSON.stringify([file.createEntities, testCase.operations]);

/**
 * Returns why `testCase` of `file` does not apply to a sharded MongoDB 7.0, or undefined.
 * @param {any} file
 * @param {any} testCase
 */
export function getInapplicabilityReason(file, testCase) {
  if (testCase.skipReason) return 'disabled by the specification';
  const json = formatCase(file, testCase);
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
  return undefined;
}

/**
 * Returns which feature of `testCase` Waybill refuses, or undefined if the case must pass.
 * @param {any} file
 * @param {any} testCase
 */
export function getUnsupportedReason(file, testCase) {
  const json = formatCase(file, testCase);
  const feature = unsupportedFeatures.find(([, pattern]) => pattern.test(json));
  return feature && `unsupported: ${feature[0]}`;
}
