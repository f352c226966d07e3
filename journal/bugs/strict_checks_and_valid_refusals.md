# Two strict checks failed on documented refusals

**Found by** sweeps of fresh seeds (run by a model): 3 of 2,500 on commit f4339d3, and one seed with emphasized power losses.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 73000587, 73002042, 73002398 | Code 286 although no history was lost | The workload kept only a token's `_data`. Without `_history`, a position within the outage of a power cut is [refused](start_time_in_given_up_history.md) if one voter was behind, as after an absence or with an empty or old disk. | The workload keeps the whole token, as drivers do, and sends only `_data` in 30% of the resumptions. Only those may fail so, and only after such a recovery. |
| 7500015 with `--emphasize power_loss` | Code 96 without permission | All three voters had read errors. The check also required damage on an empty learner, whose rebuild was failing. | A learner without a store does not count. |

A reviewer (a model) found my first version too loose: it sent no `_data` alone, and excused every learner. The refusal is a cost
for start times and for tokens of commit 69cc460.

Seed 73001907, which failed with a whole token, was [a product bug](lagging_and_empty_members_end_stream.md).

Seeds 82005749 and 82007101 of commit a0bad65 failed in the check of code 14031. In the one that was traced, a primary with a full disk recorded
the refusal and handed over, and the retry got that record 4 ms later. The check knew of the full disk only as of its last tick, which preceded the
write. It now takes the time of the reply while a member's disk is full.
