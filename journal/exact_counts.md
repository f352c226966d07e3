# Exact document counts

## Problem

A primary keeps the sizes of a collection's segments in memory, and logged them only every ten seconds. A successor measured 64 MiB of each collection again and
kept the rest, so each failover added the last inserts and deletes as a permanent error: 29,940 for 29,900 documents after ten step-downs. A rename discarded the
sizes, and the shard answered with the part that it had measured since: 3,568 of 20,000. Three earlier fixes had [bounded the error](bugs/stale_count_after_failover.md)
instead of removing it. An independent tester (a model) found both.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Measure everything after a failover | A new primary would read its whole shard, when its cache is coldest. It remains the fallback before an upgrade is finalized. |
| One total per collection in every entry | A move needs the count of a range, which a total does not give |
| The segment's size in every entry that changes it | Every update that appends an event would pay a put on three members. A batch of inserts under a hashed key would pay almost one per document. |
| Mark a segment as changed before its first write | Uniform writes mark all of them |
| Read the log since the checkpoint | It costs writes nothing. But it is a million entries at a failover, and a rebuilt member lacks them. |
| **One journal record in each entry that inserts or deletes** | It lists the keys, so it is independent of how segments are divided or merged. Updates pay nothing, a single insert one small put, and a batch its keys once more. |

## Design

A checkpoint names its log index, and each journal record its own. A successor adds the later records, at most about 4,096, because that many make a checkpoint due.
The records reuse their keys after each checkpoint, so they do not accumulate. Their keys hold the term, because a new primary accepts writes before it has read its
predecessor's records.

Segments belong to a shard key and no longer to a `key_version`, which a rename raises. A request for a size waits until every owned key has an exact count, and the
scans that it waits for are not paced. That happens after a move, for the moved range and the segments at its bounds, and once after the upgrade. The collections take
turns in the measurements, so a small one does not wait for a large one.

Byte totals are not journaled for updates, so they can lack an eighth of one segment after a failover. A primary measures one further inherited 64 MiB of each collection every
15 minutes, which removes that error without a scan that requests would notice.

## Cost

CPU seconds of three members, before and after, in three alternating runs on four CPUs of a host whose load was about 100:

| Work | Before | After |
|---|---|---|
| Loading 100,000 documents of 2 KB in batches | 3.97, 3.97, 4.34 | 4.04, 4.72, 4.34 |
| 50,000 single inserts | 11.1, 10.5, 12.0 | 10.6, 13.3, 12.6 |

The differences are within the variation of these runs, which is too large to exclude a cost of a tenth for inserts. Updates were not measured: they add one comparison.

A later attempt ran one binary before and after `finalize-upgrade`, side by side, with 2,000 single inserts/s each. The members' CPU time with the journal was +7%, -5%, +49%, -35% and +53% in five
rounds on a busy host, so it decides nothing either. It needs a quiet machine.

## Tests

`StatisticsTest`, and `tests/regressions/storage/counts_are_exact.py`, whose forms both fail on cb28899. Half of the simulator's seeds answer an unfiltered `count` from the totals,
and in half a successor measures nothing again. Its final comparison of the counts with the stored keys then found an ignored journal in 3 of 98 seeds. With a budget of 256 bytes
instead of none it found it in 0 of 100: the simulator's collections are so small that this measured them again.
