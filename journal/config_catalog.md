# The config catalog: planners over committed state

## Problem

Creating, dropping, re-keying, indexing and migrating each take several steps across shards. The config primary can fail
between any two, and a router repeats its request without knowing how far it got.

## Design

- A log entry is a set of records to write and remove. Applying it decides nothing.
- The primary has at most one uncommitted entry. Every change is therefore planned against committed state and is a
  compare-and-set; commit and abort of a migration need no further mechanism.
- A command is a goal, and a pure function returns the next change toward it (`src/config/commands/plan.h`). A first attempt, a
  retry and a retry on a new primary are the same code.
- Coordinators derive their work from the records alone, so a new primary needs no recovery procedure. It resumes an
  undecided migration instead of aborting it.

## Not built

An overlay of uncommitted changes, as shards have, would pipeline entries. A migration takes four of them, and five if it
splits a range first. The highest rate seen was about 12 migrations per second, when the balancer filled six new shards,
so one entry at a time was never the limit. No comparison was made.

## What the first design missed

- **A retry between a drop and the recreation.** Marks were handed only to the next incarnation. A retried update that
  arrived while the name was free was answered "nothing matched", although it had been applied. Conversely, a delayed
  attempt could apply in a later incarnation after that answer. A retryable write that finds no collection now checks and
  logs a mark at the config service, at the price of one config commit for such a write.
- **A dead shard could block its own removal.** A migration's record stays until both shards have logged the decision. A
  shard that died for good as the recipient of an aborted migration never would. Once it is draining and owns nothing, it
  is now waited for only one minute. This path has no test.
