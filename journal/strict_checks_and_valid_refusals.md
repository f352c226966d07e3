# Two strict checks failed on documented refusals

**Found by** sweeps of fresh seeds (run by a model): 3 of 2,500 on commit f4339d3, and one seed with emphasized power losses.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 73000587, 73002042, 73002398 | Code 286 although no history was lost | The workload kept only a token's `_data`. Without `_history`, a position within the outage of a power cut is [refused](start_time_in_given_up_history.md) if a member had been absent. | The workload keeps the whole token, as drivers do. The check is unchanged. |
| 7500015 with `--emphasize power_loss` | Code 96 without permission | All three voters had read errors. The check also required damage on an empty learner, whose rebuild was failing. | Only voters count. |

No simulated client resumes from `_data` alone now. `tests/regressions/streams` covers such tokens.
