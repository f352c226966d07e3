# Suspected storage bugs that did not reproduce

Testers (models) suspected these by reading, or saw them once. Each was tried on real processes.

| Suspicion | Trial | Result |
|---|---|---|
| An inverted byte in a table file is [never reported](promise_check.md) | 60 bytes of live files of running members, two thirds of them in a file's last 2,500 bytes, with a scrub every 300 ms | Each was reported within 4 s, and repaired. `ACopyWithAnyInvertedByteOfATableIsRefused` covers every byte of one file. |
| A crash during the conversion of b21c06d's keys loses or doubles documents | 30,000 documents with rounded decimals in `_id` and in an index, 15 of them at bounds between two shards. All six members were killed six times, within 80 ms of the conversion's start. | In three runs, every document was found once by a scan, by its `_id` and through the index. The members were equal. |
| Multi-document and keyless writes [queue without a permit](simulator.md) | 200 clients sent such writes for 6 s with a `maxTimeMS` of 300, to one scan thread. One write alone takes 8 s. | The primary used no CPU 0.3 s later. A write is now cancelled with its caller, which removes its queued jobs. The disk was not slowed. |

Inverting a byte during a compaction may show nothing: the compaction has read the block, and then deletes the file. That happened in a draft of
`halted_followers_replay_changes.py`, and would explain the one unreported byte.
