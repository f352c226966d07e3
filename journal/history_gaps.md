# Gaps and closed times as log entries

## Problem

A recovery from old disks can look exactly like one from a power cut. Readers guessed from the election's votes (`is_lossy`, `has_outdated_voter`, a lag of a second) and
searched the config log for lost migrations. Three cases remained in which a reader continued without an error:

1. A lagging reader omitted writes whose range had moved, if the config log was trimmed or the donor had not confirmed the move.
2. A token from the last surviving entry's second, or a start time, continued after writes that were given up.
3. After a reboot with earlier clocks, a write got a time that a causal read had covered.

## Gaps

The repair compares a recovered shard with the catalog anyway. If the catalog has a shard version that the shard lacks, the shard has lost committed entries. The repair
erases that evidence, so the config service sends no step until the shard has logged a gap. Until a gap or a confirmation, no reader passes the recovery.

| Option | Result |
|---|---|
| A gap as an entry that readers meet in the log | It follows the recovery, so a reply that ends between the two would already have advanced the reader. |
| A gap as an entry that changes the shard's state, which readers consult at the recovery's entry | **Chosen.** It needs no new kind of entry, and release 0.2.0 preserves it, so no cluster version gates it. |
| The last donated migration of each shard in the catalog | Exact, but unknown for earlier moves and after `recover-config`, so the versions would be needed too. |

My first version logged a false gap in one of 200 seeds: a collection's creation finished between the shard's report and the comparison. The shard now asks again if its
state has changed meanwhile.

A collection that was dropped after the lost move causes no gap; none of its writes is live. A recovery that a primary of 0.2.0 won counts as a gap only if it was lossy, so that earlier
power cuts do not end streams at the upgrade.

## Closed times

| Option | Result |
|---|---|
| Close times within the last entry's reservation without logging (0.2.0) | A token in that reservation may or may not have seen lost entries. |
| One bit per shard in the token, for "closed by a reservation" | Exact, but an event's `_id` would differ between routers. |
| An entry that closes 32,768 ticks ahead | It saves entries only on shards that get no write at all, and needs a new kind of entry. |
| Log every closed time, at most once per 25 ms | **Chosen.** A token after the last surviving entry then proves a loss. A busy log needs no extra entry. |

The first entry of a term records whether its predecessor logged its closed times, so tokens of 0.2.0 keep their tolerance across an upgrade by a reboot.

A time without history cannot be decided, so a shard refuses it between its last surviving entry and its recovery. I first meant to apply that to the config service too. A copy
followed by a stream would then fail after any reboot, because the config log is usually idle. The shards verify the config service, so it is exempt. An idle primary logs an
empty entry every one to two minutes, which bounds the needless refusals; at 10 s it would write 35 MB a day.

## Causal reads

Reservations remain for them. A read whose time is beyond the last entry's reservation commits an empty entry first, so about one read per second waits for a commit. On disks without room for
an entry, reads go on under the restart markers' bound. Refusing them would turn a full disk into an outage of reads, to cover a reboot with earlier clocks in that state.
