# The differential test and its reference

## Problem

MongoDB's answer is the right answer, but its manual leaves out most corner cases, and parts of its behavior are
unspecified. A comparison of 1,000,000 commands is useful only if every difference that it prints is a real one.

## The reference

| Option | Result |
|---|---|
| Compare through the Node driver | It merges number types and reorders fields called `0` or `1`. When it copied documents it also replaced `_id: null`, which caused most of the first run's 1,518 differences in 20,000 commands. The test now reads raw BSON. |
| MongoDB with the same indexes | Not used: indexes are created hidden, so constraints apply but answers come from scans. That makes the reference an independent check of Waybill's planner. |
| MongoDB's optimized pipelines | 2 differences in 300,000 commands came from `$match` being moved before an `$addFields` or an `$unwind` whose output it reads, and others from a rewrite of `$all` that MongoDB could not parse again. The reference now has a barrier after each stage. |

## What it found in Waybill

No difference came from matching, sorting, shard targeting or index bounds. They were in:

- which error is reported when a command has two (update before filter before projection; an operand before a conflict);
- result types: `$mod` by a whole double, `$add` whose partial sum overflows an int32, the sign of a zero product;
- the position of an `$elemMatch` projection among computed fields, and of `$unwind`'s index;
- `$dateToString`'s default format, `$round` of huge decimals, `$pull` with `$not`, `$indexOfCP` of an empty string.

The first run of 1,000,000 commands printed 6 differences of three kinds. Each kind appeared at most three times, so a
run of 100,000 would probably have missed it.

A later run on seeds 500,001 to 502,000 printed a new kind: `$avg` of the longs -2^63 and 2^63 - 1 is -0.5 here, which is
exact, and 0 on MongoDB. That run also found a fault here: a match of `$indexOfCP` need only start before the end index.
The next 1,000,000 commands printed four more kinds, once each, so **a clean run of that size does not show that no
difference is left**.

## Recognizing MongoDB's faults

| Option | Assessment |
|---|---|
| Copy them | A wrapped `$round`, an inexact sum and an internal assertion are wrong answers. Rejected. |
| Do not generate such commands, or accept any reply to them | Hides Waybill's own faults in the same commands. Rejected. |
| **Compare with a corrected answer** | Chosen. The run counts each by name. |

| Name | First seed | Corrected answer |
|---|---|---|
| `projection_before_sort` | 600,559 | The same `find` with a limit, which keeps MongoDB from projecting first |
| `rounding_overflow` | 600,749 | The same `$round` of a long |
| `inexact_total` | 500,731 | The exact total of the terms that MongoDB returns with `$push` |
| `planner_failure` | 600,224 | The same filter inside two `$nor` |
| `unique_key_transfer` | 601,570 | The same update on MongoDB, after inserting the documents in Waybill's order |

`documented_differences.test.js` shows each case, then corrupts Waybill's reply and requires a reported difference.

Seeds from 700,001 then showed one difference in 1,000,000 commands, a `unique_key_transfer`. Three further runs of that size,
from seeds 710,001, 720,001 and 730,001, showed no undocumented one.

The sort's cause came from `explain`: without a limit, MongoDB runs an inclusion projection before the sort, and a
projection of `a.b` removes the scalars of the array `a`. I had first suspected its sort keys.

The generator has no `$$NOW` or `$rand`, whose values differ between servers. Reading the code showed that `$$NOW` had
one value for each shard and batch; the router now sends its value with the command.

## Wrong guesses

- That an upsert adds its filter's fields in sorted order. 7.0 uses a hash order, and the reported case from 8.3
  expects the filter's order, which Waybill follows.
- That `nModified` means "the bytes changed". MongoDB also counts `$inc` on NaN, `$push` with `$sort` and others. Listing
  those cases in the test kept failing on new ones; it now accepts a lower count only if that count still includes every
  document whose bytes changed.
