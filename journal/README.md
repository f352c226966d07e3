# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the reason for the choice.
The files describe the code at the time of the decision. [bugs/](bugs) has one write-up for each bug.

## Runtime and network

- [The event loop, the allocator and the compiler](event_loop.md)
- [Work classes, quanta and large messages](scheduler.md)
- [io_uring for sockets and the log](io_uring.md)
- [Batching that spends the latency budget](pacing.md)
- [Routers poll their replies](reply_polling.md)
- [I/O threads for a member's routers](io_threads.md)
- [How nodes that share CPUs take turns](shared_cpus.md)
- [Scans, batches and large documents](large_messages.md)
- [Congested links](congested_links.md)
- [The cost of TLS records](tls_records.md)
- [One wrong wall clock](agreed_time.md)
- [Starting, stopping and restarting node processes](node_processes.md)

## Storage

- [RocksDB layout](storage_layout.md)
- [One order-preserving encoding for every key](key_encoding.md)
- [A write-back cache over RocksDB](storage_cache.md)
- [The value cache against the page cache](cache_split.md)
- [A cache of contiguous segments for scans](scan_cache.md)
- [The cost of a cache miss](miss_path.md)
- [What write-back and compaction cost, and how they stalled the log](write_back.md)
- [Leveled against universal compaction](compaction_style.md)
- [One budget for maintenance](io_budget.md)
- [Freeing removed ranges, and files cut at range bounds](reclamation.md)
- [What a member does with damaged data](damage.md)
- [Value files](value_files.md)
- [Compressing a document once](compress_once.md)
- [Deltas for long documents](deltas.md)
- [Exact document counts](exact_counts.md)
- [Staying on RocksDB 7.8.3](rocksdb_version.md)
- [Suspected storage bugs that did not reproduce](suspected_storage_bugs.md)

## Replication

- [No loss without consent](consent_to_loss.md)
- [Evidence of a loss from outside the disks](commit_evidence.md)
- [Logs and lists across recoveries](recovery_identity.md)
- [Replacing dead members without an operator](spares.md)
- [A clean reboot while another member is down](marker_deposit.md)
- [Zones: preferred primaries, near reads and a sole survivor](zones.md)
- [A copy in another region, and pinned key ranges](regions.md)
- [Changing settings and credentials on running nodes](live_settings.md)
- [The cluster's UUID and version](cluster_identity.md)
- [Few syncs and few messages per write](group_commit.md)
- [Shipping the log as a stream](log_shipping.md)
- [The shard's point path](shard_point_path.md)
- [A member's time is cache misses](member_cache_misses.md)
- [Leases, failover time and idle sets](leases.md)
- [An election timeout that adapts](election_timeout.md)
- [One rule for a primary that makes no progress](progress_rule.md)
- [Deciding whether a disk may vote](recovering_members.md)
- [Telling an emptied replica set from the original](set_identity.md)
- [Rebuilding a follower while it pulls](rebuild.md)
- [The backlog after a failover](failover_backlog.md)
- [Spreading primaries over hosts](primary_placement.md)
- [Where replication cannot promise more](limits_of_replication_promises.md)
- [Suspected faults of replication that did not show](replication_leads.md)

## Writes, queries and indexes

- [Whole documents or exact patches in a shard's log](log_entry_contents.md)
- [Retry records that cost almost nothing](retry_records.md)
- [Writes that exceed a quantum or a log entry](large_writes.md)
- [Keeping large documents and index builds within the memory bound](memory_bound.md)
- [One set of memory budgets for each node](memory_budget.md)
- [Planning index scans without a multikey flag](secondary_indexes.md)
- [Choosing a query's plan by trials](query_planner.md)
- [Joins in the router, and sorts that exceed memory](joins_and_spilling.md)
- [Collations](collation.md)
- [Window functions, views and `$out`](windows_and_views.md)
- [Geospatial and text search](geo_and_text.md)
- [A public test suite and three applications](conformance.md)
- [Validators as part of a collection's metadata](validators.md)
- [Requests by a shard key other than `_id`](shard_key_lookups.md)
- [Batches of writes without the shard key](keyless_batches.md)
- [Transactions: snapshots and the commit protocol](transactions.md)
- [Applying an entry with many index changes](large_entries.md)
- [The change events of a transaction](transaction_events.md)
- [Global indexes: a superset of entries, without two-phase commit](global_indexes.md)
- [Bounding the work of one query](query_work_limits.md)
- [Where clients cannot be promised more](limits_of_client_promises.md)

## Router

- [The router's path for one request](router_request_path.md)
- [A router's point commands as steps](router_steps.md)
- [Other requests, through a real driver](driver_workloads.md)
- [Hot keys, hot ranges and reconnections](surges.md)
- [Refreshing routers' maps](routing_refresh.md)
- [A router under overload](router_overload.md)
- [Large requests on a router's loop](router_neighbours.md)
- [Seeing and stopping operations, and sharing a router's limits](router_operations.md)
- [One stalled shard and the clients' connection pools](shard_isolation.md)
- [Admission control](admission_control.md)
- [What an error says about a write](error_outcomes.md)
- [Probing a silent member, not a slow one](probes.md)

## Catalog and range moves

- [The config catalog: planners over committed state](config_catalog.md)
- [Rebuilding a lost config service](config_recovery.md)
- [Lost ranges refuse requests](lost_ranges.md)
- [One function decides what a shard lacks](shard_steps.md)
- [Moving a range through the log](migration.md)
- [What delays other ranges during a migration](migration_stalls.md)
- [Moves that compress each document once](fast_moves.md)
- [The balancer](balancer.md)
- [Range size follows the data](range_size.md)
- [The config primary's turns with a large catalog](large_catalog.md)
- [Revocations that every shard logs](revocation.md)
- [renameCollection](rename.md)

## Backups and change streams

- [A consistent cut without stopping migrations](backup.md)
- [Backups of terabytes](backup_at_size.md)
- [The record of changes](change_log.md)
- [The archiver reads beyond a stalled transaction](archive_spool.md)
- [The cost of a change stream and of the archive](change_stream_cost.md)
- [History by time](log_retention.md)
- [Gaps and closed times as log entries](history_gaps.md)

## Tests and build

- [The simulator and its checkers](simulator.md)
- [An independent check of the promises](promise_check.md)
- [The isolation checker](isolation_checker.md)
- [The differential test and its reference](differential_test.md)
- [Finding the requests that wedge a shard](extreme_commands.md)
- [Checking every answer in the load generator](load_generator.md)
- [A manual for incidents](manual.md)
- [Build time](build_time.md)
- [The number of tuning constants](constants.md)

## Measurements

- [Where the time goes at the full size](where_the_time_goes.md)
- [Baseline](baseline.md)
- [Valkey behind proxies as the peer for the main job](valkey_peer.md)
- [The fewest CPUs: results and what is still missing](fewest_cpus.md)
- [The tail at 70% load](tail_latency.md)
- [The peak on separate machines](multi_host.md)
- [Measurements after release 0.2.0](measurements_after_0_2_0.md)
- [Measurements before release 0.2.0](measurements_before_0_2_0.md)
- [Stalls before release 0.2.0](stalls_before_0_2_0.md)
- [Separate machines before release 0.2.0](multi_host_before_0_2_0.md)
- [Performance before release b21c06d](performance_with_leases.md)
- [Measurements before release b21c06d](release_measurements.md)
- [Stalls and overload before commit b21c06d](stall_measurements.md)
- [What the fixes after release 0.3.0 cost the main job](cost_of_fixes.md)
