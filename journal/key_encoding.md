# One order-preserving encoding for every key

## Problem

Shard keys, document keys, index keys, sort keys and group keys must all order and compare as MongoDB's values do. The
hard part is numbers: `5`, `5.0`, a long `5` and a decimal `5.000` are one key, so they must encode, hash and route
alike, while `9007199254740993` (a long) and `0.1` (a decimal) fall strictly between two doubles.

## Options

| Option | Assessment |
|---|---|
| Store BSON and give RocksDB a BSON comparator | Every layer (routing table, cursors, range deletes) would have to know BSON. Not built. |
| Convert every number to a decimal | Exact, but each key of the main job would pay for a 34-digit conversion. Not built. |
| Convert every number to a double | Two longs above 2^53 would collide. Rejected. |
| **The greatest double not above the number, then a decimal form only if the number is not that double** | Chosen. 10 bytes for common numbers, 28 for the rest. |

Hashes are 64-bit integers and nearly never equal a double, so the long form has an integer-only path; the decimal
library runs only for decimals. A property test checks that both paths give the same bytes.

The first design escaped a zero byte in a string as `00 FF`. Worked through on paper, it fails for descending index
fields: `"a"` is then a prefix of `"a\0"`, and the interval of one key takes in the other. Escaping `00` as `01 01` and
`01` as `01 02` leaves a one-byte terminator and no key that is a prefix of another.

The encoding drops a number's type. Nothing reads values back from keys except range bounds and duplicate-key messages,
so there are no covered projections; counts need no values and do use index keys alone.

## Cost

`build/release/query_benchmark`, one run on a shared host, for a shipment of about 2 KB:

| Step | CPU time |
|---|---|
| Key of the filter `{_id: ...}` | 78 ns |
| Validate a shipment for insert | 579 ns |
| Parse and apply `$inc`, `$set` and `$push` with `$slice` | 1,546 ns |
| Parse and apply a projection with `$slice` | 864 ns |
| Match one comparison / add to a group with two accumulators | 64 ns / 155 ns |

Validation is Waybill's own and not libbson's, so that one pass also enforces the nesting limit and, like MongoDB,
accepts strings that are not UTF-8. libbson's was not timed.

## Rounded decimals

Format 1 gave a decimal that is a double rounded to 34 digits the key of that double. MongoDB tells the two apart, also as `_id`, so
the decimal needs a key of its own, and stored keys must change.

| Option | Assessment |
|---|---|
| Change the encoding, and tell operators how to find affected documents | Built first. On upgraded data, look-ups missed them and deletes left index entries behind. |
| Keep the stored encoding, and test every match again | Not built. Both values could not be `_id`s, and an index could not order them. |
| Convert in the background while serving | Not built. Answers would be wrong until the scan arrives. |
| Convert before a collection is served | Chosen. It costs one sequential read of each shard at the upgrade. |

The hash of such a decimal stays that of its double, because the new hash would place the document on another shard.
