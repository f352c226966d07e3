// The workloads of compare.js, as flags of `waybill bench`.

/** @typedef {Record<string, string | number | boolean>} Flags */

/**
 * The variants of the main job. `documents` counts shipments of the default size.
 * @param {number} documents
 * @param {number} manyConnections
 * @returns {Record<string, Flags>}
 */
export function getVariants(documents, manyConnections) {
  const increasingKey = { increasing: true };
  const otherKey = { 'shard-key': 'tracking_number' };
  const orderedUpdates = { mix: 'update_batch=1', ordered: true, connections: 32 };
  const mixedBatches = { mix: 'read=80,insert_batch=10,delete_batch=10' };
  return {
    projected_reads: { mix: 'projected_read=1' },
    unknown_keys: { mix: 'unknown_read=1' },
    in_lookups: { mix: 'multi_read=1' },
    other_shard_key: otherKey,
    hashed_keys: { hashed: true, increasing: true },
    increasing_keys: increasingKey,
    batched_inserts: { mix: 'insert_batch=1', connections: 32 },
    batched_updates: { mix: 'update_batch=1', connections: 32 },
    // Deletes alone would empty the collection within the run.
    batched_deletes: { mix: 'delete_batch=1,insert_batch=1', connections: 32 },
    ordered_updates: orderedUpdates,
    ordered_updates_increasing: { ...orderedUpdates, ...increasingKey },
    ordered_updates_other_key: { ...orderedUpdates, ...otherKey },
    mixed_batches: mixedBatches,
    mixed_batches_increasing: { ...mixedBatches, ...increasingKey },
    mixed_batches_other_key: { ...mixedBatches, ...otherKey },
    find_and_modify: { mix: 'find_and_modify=1' },
    follower_reads: { mix: 'follower_read=80,update=16,insert=4' },
    hot_document: { 'hot-key-share': 1, mix: 'read=80,update=20' },
    small_documents: { 'document-bytes': 200 },
    large_documents: { 'document-bytes': 50_000, documents: Math.ceil(documents / 25) },
    range_scans: { mix: 'range_scan=1', connections: 32 },
    many_connections: { connections: manyConnections, 'timeout-ms': 120_000 },
    depot_mix: { mix: 'depot' },
  };
}

/** Variants whose connections all go to one router. */
export const singleRouterVariants = ['many_connections'];

/** The variants that waybill_workload_floor models, and the flags that it shares with them. */
export const floorVariants = [
  'batched_inserts',
  'range_scans',
  'large_documents',
  'ordered_updates',
  'mixed_batches',
];
export const floorFlagNames = [
  'documents',
  'document-bytes',
  'connections',
  'batch-size',
  'scan-limit',
];
