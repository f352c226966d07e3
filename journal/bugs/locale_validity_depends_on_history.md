# Two valid locales kept a shard from starting

Found by a tester of libraries (a model). After indexes with `ar` and then `ar_SA`, every member exited at its start with `collation.locale="ar" is unknown`. Followers that had served `zh_Hans` failed to apply an index with `zh`.

## Cause

A name was valid if the opened collator reported it. ICU caches a tailoring under the name of whichever child opened it first.

## Fix

The name is looked up in ICU's resource bundles, which have no such history. Over all of ICU's locales and collation types, the 632 names that a fresh process accepted are those accepted now.
The first attempt also accepted `de_` and `es_`, and refused `@collation=search`.

A stored collation of another ICU version can name a locale that this one lacks, which would also have stopped a member. It now loads with the nearest locale; its keys are refused anyway.

## Test

`tests/regressions/libraries/two_locales_prevent_restart.py`, `locale_depends_on_earlier_queries.py`, and two cases of `src/document/collation_test.cc`.
