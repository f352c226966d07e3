# Compiling a validator or a regular expression stopped a shard

**Found by** a tester of extreme requests (a model). The fixer (a model) found the partial filters.

**Symptom:** After one `create` with a validator of 10 KB, the shard served no write for 9 to 20 s, and a later index build caused 51 elections. One `$regexFind` blocked each primary in turn for 3.5 s.
With 62 partial indexes of 64 KiB, each index change stalled every member for 0.15 to 0.28 s.

**Cause:** PCRE2 looks up the other case of every code point of a range, which takes 5 ms for `[\x{100}-\x{10ffff}]`, and nothing charged that. `Schema::compile` compiled the validator and all partial filters on the loop,
before an entry and again when each member applied it.

**Fix:** `Regex::compile` first charges an estimate, so an attempt on the loop moves to the background, and more than about a second is refused with code 96. Measurements of 20 shapes of patterns showed a second cost, of up to
54 ms, which grows with the repeats and groups times the length. A stored validator or partial filter is compiled at its first use, outside attempts and without that limit, so what 0.3.0 accepted keeps working.

**Cost:** The first write after each change of a validated collection's schema goes through a background thread. A query or a view with more than about 220 such classes is now refused.

**Tests:** `tests/regressions/inputs/validator_compilation_stops_shard.py`, `index_of_validated_collection_stops_shard.py`, `regex_compilation_blocks_shard.py`, and `limits/requests_at_limits_stop_no_loop.py` with
`regex_reads`, `regex_writes`, `definitions` and `partial_indexes`.
