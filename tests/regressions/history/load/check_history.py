"""Checks a recorded history: python check_history.py DIRECTORY [EXAMPLES_PER_RULE]

Replaying the cluster's change stream gives each key's chain of versions. The chain is then checked
against everything that the clients saw, so neither the stream nor the replies are trusted. If the
stream lost its history, the final documents give the chains of the keys that are never deleted.
"""

import bisect
import collections
import copy
import glob
import json
import pickle
import sys

from clients import KEY_COUNT, SHARD_KEYS, VOLATILE, get_time, make_fingerprint

INFINITY = float("inf")
DOCUMENTED_CODES = {None, 50, 91, 175, 217, 225, 262, 462, 117, 43, 286, 11601}
# Expected answers to the random administration commands.
ADMINISTRATION_CODES = {2, 20, 23, 26, 27, 61, 118, 370, 11000}


class Version:
    """`earliest` and `latest` bound the moment at which the version took effect."""

    __slots__ = (
        "fingerprint",
        "time",
        "write_id",
        "kind",
        "earliest",
        "latest",
        "earliest_cause",
        "latest_cause",
    )

    def __init__(self, fingerprint, event_time, write_id, kind):
        self.fingerprint, self.time, self.write_id, self.kind = (
            fingerprint,
            event_time,
            write_id,
            kind,
        )
        self.earliest, self.latest, self.earliest_cause, self.latest_cause = (
            -INFINITY,
            INFINITY,
            None,
            None,
        )

    def bound(self, earliest, latest, cause):
        if earliest > self.earliest:
            self.earliest, self.earliest_cause = earliest, cause
        if latest < self.latest:
            self.latest, self.latest_cause = latest, cause


def describe(record):
    return (
        repr(
            {
                key: value
                for key, value in record.items()
                if key not in ("keys", "documents", "events")
            }
        )[:2500]
        if record
        else None
    )


class Checker:
    def __init__(self, records):
        self.records = collections.defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)
        self.violations, self.counts = collections.defaultdict(list), collections.Counter()
        self.chains = collections.defaultdict(lambda: [Version(None, 0, None, "initial")])
        self.versions_by_write, self.collection_events = collections.defaultdict(list), []
        self.streams = {record["name"]: record for record in self.records["stream"]}
        self.has_stream = self.streams["cluster"]["is_complete"]
        self.observations, self.indexes, self.deletes = [], {}, collections.defaultdict(list)

    def report(self, rule, message):
        self.violations[rule].append(message)

    def is_checked(self, collection, key):
        return self.has_stream or (
            collection not in VOLATILE
            and key % 2 == 0
            and not self.records["run"][0]["arguments"].get("delete_all_keys")
        )

    def append_version(self, collection, key, document, event_time, kind):
        write_id = (
            document["log"][-1] if document and kind in ("insert", "update", "replace") else None
        )
        version = Version(make_fingerprint(document), event_time, write_id, kind)
        self.chains[collection, key].append(version)
        if write_id:
            self.versions_by_write[write_id].append(
                (collection, key, len(self.chains[collection, key]) - 1)
            )
        return version

    def replay_stream(self):
        state, last_time = collections.defaultdict(dict), 0
        for event in self.streams["cluster"]["events"]:
            kind, collection, event_time = (
                event["operationType"],
                event["ns"].get("coll"),
                event["time"],
            )
            if event_time < last_time:
                self.report("S3 stream time goes backward", repr(event)[:500])
            last_time, documents = event_time, state[collection]
            if kind == "dropDatabase":
                if state["right"]:
                    self.report(
                        "S3 dropDatabase precedes the drop of its collection", repr(event)[:500]
                    )
                continue
            if kind in ("drop", "rename"):
                state[collection] = {}
                versions = [
                    self.append_version(collection, key, None, event_time, kind)
                    for key in documents
                ]
                if kind == "rename":
                    target = event["to"]["coll"]
                    versions += [
                        self.append_version(target, key, None, event_time, "drop_target")
                        for key in state[target]
                    ]
                    versions += [
                        self.append_version(target, key, document, event_time, kind)
                        for key, document in documents.items()
                    ]
                    state[target] = documents
                self.collection_events.append((event, versions))
                continue
            key = event["documentKey"]["_id"]
            if (kind == "insert") == (key in documents):
                self.report("S2 event contradicts the replayed state", repr(event)[:700])
                if kind != "insert":
                    continue
            if kind == "delete":
                del documents[key]
            elif kind == "update":
                document = documents[key] = copy.copy(documents[key])
                for path, value in event["updateDescription"]["updatedFields"].items():
                    field, _, index = path.partition(".")
                    if index:
                        array = document[field] = list(document[field])
                        array[int(index) : int(index) + 1] = [value]
                    else:
                        document[field] = value
            else:
                documents[key] = event["fullDocument"]
            if collection == "unique":
                pairs = [
                    (d["k"], u)
                    for d in documents.values()
                    if d["k"] == key % 20
                    for u in set(d["u"])
                ]
                is_enforced = not self.records["run"][0]["arguments"].get("unique_builds") or any(
                    period["first"] < event_time <= period["last"]
                    for period in self.records["unique_period"]
                )
                self.counts["unique events checked"] += is_enforced
                if is_enforced and len(pairs) != len(set(pairs)):
                    self.report("Q6 duplicate unique key", repr(event)[:500])
                continue
            document = documents.get(key)
            if document and (
                document["n"] != len(document["log"])
                or len(set(document["log"])) != len(document["log"])
            ):
                self.report("W4 applied twice", f"{collection} {key} write {document['log'][-1]}")
            self.append_version(collection, key, document, event_time, kind)
        self.state = state

    def replay_final_documents(self):
        for record in self.records["final"]:
            for key, log in (record["logs"] or {}).items():
                if self.is_checked(record["collection"], key):
                    for length in range(1, len(log) + 1):
                        document = {
                            "_id": key,
                            "k": key,
                            "a": key,
                            "g": key // 4,
                            "n": length,
                            "log": log[:length],
                        }
                        self.append_version(
                            record["collection"],
                            key,
                            document,
                            None,
                            "update" if length > 1 else "insert",
                        )

    def normalize(self, fingerprint):
        return fingerprint if self.has_stream or not fingerprint else fingerprint[:3]

    def find_versions(self, collection, key, fingerprint):
        if (collection, key) not in self.indexes:
            index = self.indexes[collection, key] = collections.defaultdict(list)
            for position, version in enumerate(self.chains[collection, key]):
                index[self.normalize(version.fingerprint)].append(position)
                if version.fingerprint:
                    index["exists"].append(position)
        return self.indexes[collection, key].get(
            fingerprint if fingerprint == "exists" else self.normalize(fingerprint), []
        )

    def get_outcomes(self, record):
        """Returns the first successful attempt and, per statement, applied, failed, skipped,
        unknown or not_applied.
        """
        answered = [attempt for attempt in record["attempts"] if attempt["reply"]["ok"]]
        count = len(record["statements"])
        if not answered:
            is_refused = all(
                a["reply"].get("not_sent")
                or "NoWritesPerformed" in a["reply"].get("errorLabels", [])
                for a in record["attempts"]
            )
            return None, ["not_applied" if is_refused else "unknown"] * count

        def summarize(reply):
            return (
                {
                    key: reply.get(key)
                    for key in ("n", "nModified", "upserted", "value", "lastErrorObject")
                },
                [(error["index"], error["code"]) for error in reply.get("writeErrors", [])],
            )

        for attempt in answered[1:]:
            self.counts["repeated replies compared"] += 1
            if summarize(attempt["reply"]) != summarize(answered[0]["reply"]):
                self.report(
                    "W4 a retry got another reply" + (" (late)" if attempt.get("is_late") else ""),
                    describe(record),
                )
        errors = {
            error["index"]: error["code"] for error in answered[0]["reply"].get("writeErrors", [])
        }
        for code in errors.values():
            self.counts[f"writeErrors {code}"] += 1
        stop = min(errors) if errors and record["is_ordered"] else count
        return answered[0], [
            ("duplicate" if errors[i] == 11000 else "failed")
            if i in errors
            else "skipped"
            if i > stop
            else "applied"
            for i in range(count)
        ]

    def check_write(self, record):
        attempt, outcomes = self.get_outcomes(record)
        collection, start = record["collection"], record["attempts"][0]["start"]
        end, reply = (attempt["end"], attempt["reply"]) if attempt else (INFINITY, {})
        record["interval"], record["versions"] = (start, end), []
        event_count, is_countable = 0, attempt is not None
        for statement, outcome in zip(record["statements"], outcomes, strict=False):
            self.counts[f"statements {outcome}"] += 1
            kind, keys = statement["kind"], statement["keys"]
            if kind.startswith("delete"):
                is_countable = False
                for key in keys:
                    if outcome in ("applied", "unknown") or (
                        outcome == "failed" and kind == "delete_many"
                    ):
                        self.deletes[collection, key].append(
                            (record, outcome == "applied", get_time(reply))
                        )
                continue
            found = self.versions_by_write.pop(statement["id"], [])
            event_count += len(found)
            is_countable &= all(self.is_checked(collection, key) for key in keys)
            found_keys = [key for _, key, _ in found]
            if len(set(found_keys)) != len(found) or (len(found) > 1 and kind != "update_many"):
                self.report(
                    "W4/W5 applied twice", f"{statement['id']} at {found}: {describe(record)}"
                )
            if any(name != collection or key not in keys for name, key, _ in found):
                self.report(
                    "B3 applied to another document or collection", f"{found}: {describe(record)}"
                )
            if (
                found
                and outcome not in ("applied", "unknown")
                and not (kind == "update_many" and outcome == "failed")
            ):
                self.report(
                    "E1/E2 reported as not applied, but applied",
                    f"{statement['id']} {outcome} {found}: {describe(record)}",
                )
            for name, key, position in found:
                version = self.chains[name, key][position]
                version.bound(start, end, record)
                record["versions"].append((name, key, position))
                if attempt and version.time and version.time > get_time(reply):
                    self.report(
                        "S3 operationTime precedes the write's event",
                        f"{version.time}: {describe(record)}",
                    )
                if version.time and version.time <= record["after"]:
                    self.report(
                        "S3 event precedes the session's earlier operation",
                        f"{version.time}: {describe(record)}",
                    )
                if attempt and record["name"] == "findAndModify":
                    expected = self.chains[name, key][
                        position if record["returns_new"] else position - 1
                    ].fingerprint
                    if self.normalize(expected) != self.normalize(reply["value"]):
                        self.report(
                            "W2 findAndModify returned another version",
                            f"expected {expected}: {describe(record)}",
                        )
            checked_keys = [key for key in keys if self.is_checked(collection, key)]
            if outcome == "applied" and kind in ("insert", "upsert") and not found and checked_keys:
                self.report("B1 acknowledged write lost", f"{statement['id']}: {describe(record)}")
            elif outcome == "applied" and (
                kind == "update_many" or (not found and len(checked_keys) == len(keys))
            ):
                for key in set(checked_keys) - set(found_keys):
                    self.observations.append((record, collection, key, None, start, end))
            elif outcome == "duplicate" and checked_keys:
                self.observations.append((record, collection, keys[0], "exists", start, end))
                if kind == "upsert":
                    self.report("W9 an upsert failed with a duplicate key", describe(record))
        if (
            is_countable
            and reply.get("n", reply.get("lastErrorObject", {}).get("n")) != event_count
        ):
            self.report(
                "B1/W5 the reply's count differs from the applied writes",
                f"{event_count} applied: {describe(record)}",
            )
        if (
            is_countable
            and "nModified" in reply
            and reply["nModified"] + len(reply.get("upserted", [])) != event_count
        ):
            self.report(
                "W5 nModified differs from the applied writes",
                f"{event_count} applied: {describe(record)}",
            )

    def check_deletes(self):
        totals = {}
        for (collection, key), chain in list(self.chains.items()):
            positions = [
                position for position, version in enumerate(chain) if version.kind == "delete"
            ]
            unknown_count = 0
            for record, is_answered, operation_time in self.deletes.pop((collection, key), []):
                if not is_answered:
                    unknown_count += 1
                    continue
                own = [position for position in positions if chain[position].time <= operation_time]
                positions = positions[len(own) :]
                total = totals.setdefault(id(record), [record, 0, 0])
                total[1] += min(1, len(own))
                if len(own) > 1 + unknown_count:
                    self.report(
                        "W4 a delete was applied twice", f"{collection} {key}: {describe(record)}"
                    )
                if not own:
                    self.observations.append((record, collection, key, None, *record["interval"]))
                elif unknown_count:
                    total[2] += 1
                    unknown_count = max(0, unknown_count - len(own) + 1)
                else:
                    chain[own[0]].bound(*record["interval"], record)
                    record["versions"].append((collection, key, own[0]))
                    reply = next(a["reply"] for a in record["attempts"] if a["reply"]["ok"])
                    if "value" in reply and reply["value"] != chain[own[0] - 1].fingerprint:
                        self.report("W2 findAndModify removed another version", describe(record))
            if len(positions) > unknown_count:
                self.report(
                    "E1/W4 a delete event without a delete",
                    f"{collection} {key} at {[chain[p].time for p in positions]}",
                )
        for record, event_count, uncertain_count in totals.values():
            reply = next(a["reply"] for a in record["attempts"] if a["reply"]["ok"])
            if (
                not event_count - uncertain_count
                <= reply.get("n", reply.get("lastErrorObject", {}).get("n"))
                <= event_count
            ):
                self.report(
                    "B1/W5 a delete's count differs from its events",
                    f"{event_count} events: {describe(record)}",
                )

    def check_collection_events(self):
        """Gives each drop and rename event the interval of its command, if no earlier command has
        an unknown outcome.
        """
        events, unknown = list(self.collection_events), []
        for record in self.records["administration"]:
            if record["name"] not in ("drop", "dropDatabase", "renameCollection"):
                continue
            reply = record["reply"]
            if not reply["ok"]:
                if reply.get("code") != 26 and not reply.get("not_sent"):
                    unknown.append(record)
                continue
            own = [entry for entry in events if entry[0]["time"] <= get_time(reply)]
            events = events[len(own) :]
            is_certain = not any(record["start"] - other["end"] < 30 for other in unknown)
            kinds = [(event["operationType"], event["ns"]["coll"]) for event, _ in own]
            is_drop = record["name"] != "renameCollection"
            name = (
                "right"
                if record["name"] == "dropDatabase"
                else record["command"][record["name"]].rpartition(".")[2]
            )
            allowed = [[], [("drop", name)]] if is_drop else [[("rename", name)]]
            if is_certain and kinds not in allowed:
                self.report("S2 events of a drop or rename", f"{kinds}: {describe(record)}")
            for _, versions in own:
                for version in versions:
                    version.bound(
                        record["start"] if is_certain else -INFINITY, record["end"], record
                    )
            if is_drop:
                for key in range(KEY_COUNT):
                    self.observations.append(
                        (record, name, key, None, record["start"], record["end"])
                    )

    def list_read_results(self, record):
        if "count" in record:
            return {}
        if "values" in record:
            results = {key: "exists" for key in record["values"] or []}
        else:
            results = dict(record["documents"])
        if record["is_complete"]:
            results.update({key: None for key in record["keys"] if key not in results})
        return results

    def collect_reads(self):
        for record in self.records["read"]:
            keys = [key for key, _ in record["documents"]]
            self.counts[
                "reads " + ("primary" if record["preference"] == "primary" else "follower")
            ] += 1
            if len(set(keys)) != len(keys):
                self.report("W5 a scan repeated a document", f"{keys}: {describe(record)}")
            if not set(keys) <= set(record["keys"]):
                self.report("Q1 a query returned a non-match", f"{keys}: {describe(record)}")
            if "sort" in record and keys != sorted(keys, reverse=-1 in record["sort"].values()):
                self.report("Q1 sort order", f"{keys}: {describe(record)}")
            for key, fingerprint in self.list_read_results(record).items():
                if self.is_checked(record["collection"], key):
                    self.observations.append(
                        (
                            record,
                            record["collection"],
                            key,
                            fingerprint,
                            record["start"],
                            record["end"],
                        )
                    )

    def propagate_bounds(self, is_reported):
        for name, chain in self.chains.items():
            for earlier, later in zip(chain, chain[1:], strict=False):
                later.bound(earlier.earliest, INFINITY, earlier.earliest_cause)
            for later, earlier in zip(chain[::-1], chain[-2::-1], strict=False):
                earlier.bound(-INFINITY, later.latest, later.latest_cause)
            for position, version in enumerate(chain):
                if is_reported and version.earliest > version.latest:
                    self.report(
                        "W2 not linearizable",
                        f"{name} version {position} {version.kind} {version.fingerprint} by "
                        f"{version.earliest - version.latest:.4f} s:\n"
                        f"   not before {describe(version.earliest_cause)}\n   not after "
                        f"{describe(version.latest_cause)}",
                    )
                    break

    def list_possible(self, collection, key, positions, start, end):
        chain = self.chains[collection, key]
        first = bisect.bisect_left(
            positions, True, key=lambda p: p + 1 == len(chain) or chain[p + 1].latest >= start
        )
        last = bisect.bisect_left(positions, True, key=lambda p: chain[p].earliest > end)
        return positions[first:last]

    def check_observations(self):
        lag_s, follower_results = 2.3, collections.defaultdict(list)
        refinements = []
        for record, collection, key, fingerprint, start, end in self.observations:
            positions, chain = (
                self.find_versions(collection, key, fingerprint),
                self.chains[collection, key],
            )
            is_follower = record.get("preference", "primary") != "primary"
            possible = self.list_possible(
                collection, key, positions, start - (lag_s if is_follower else 0), end
            )
            self.counts["observations"] += 1
            if not positions:
                self.report(
                    "B1/W6 a read returned a version that was never committed",
                    f"{collection} {key} {fingerprint}: {describe(record)}",
                )
            elif not possible:
                everything = self.list_possible(collection, key, range(len(chain)), start, end)
                self.report(
                    "W7 follower read beyond the lag bound"
                    if is_follower
                    else f"W2/W5 stale or missing document in a {record['type']}",
                    (
                        f"{collection} {key} got {fingerprint} at {positions[-3:]}, expected one "
                        "of "
                        f"{[(p, chain[p].kind, chain[p].latest) for p in everything][:4]}: "
                        f"{describe(record)}"
                    ),
                )
            elif all(
                chain[p].kind == "drop_target"
                and p + 1 < len(chain)
                and chain[p + 1].time == chain[p].time
                for p in possible
            ):
                self.report(
                    "M5 the target of a rename was absent",
                    f"{collection} {key}: {describe(record)}",
                )
            else:
                refinements.append((record, chain, possible, start, end, is_follower))
                if record["type"] == "read":
                    follower_results[id(record)].append((collection, key, possible))
                    successor = chain[possible[-1] + 1] if possible[-1] + 1 < len(chain) else None
                    if (
                        record["preference"] == "secondary"
                        and successor
                        and successor.time
                        and successor.time <= record["after"]
                    ):
                        self.report(
                            f"W6 follower read misses a {successor.kind} before afterClusterTime",
                            (
                                f"{collection} {key} {fingerprint} next {successor.time}: "
                                f"{describe(record)}"
                            ),
                        )
        for record, chain, possible, start, end, is_follower in refinements:
            if chain[possible[0]].kind not in ("drop", "drop_target", "rename") or not is_follower:
                chain[possible[0]].bound(-INFINITY, end, record)
            if not is_follower and possible[-1] + 1 < len(chain):
                chain[possible[-1] + 1].bound(start, INFINITY, record)
        floors = {}
        for record in sorted(
            self.records["read"] + self.records["write"],
            key=lambda r: r.get("start") or r["interval"][0],
        ):
            if record["client"] % 4 == 3:
                continue
            if record["type"] == "write":
                is_timely = any(
                    a["reply"]["ok"] and not a.get("is_late") for a in record["attempts"]
                )
                results = [
                    (name, key, [position])
                    for name, key, position in record["versions"]
                    if is_timely
                ]
            else:
                results = follower_results.get(id(record), [])
            for collection, key, possible in results:
                floor, cause = floors.get((record["client"], collection, key), (0, None))
                if possible[-1] < floor:
                    self.report(
                        "W6 a session went backward",
                        (
                            f"{collection} {key} {possible} after {floor} "
                            f"{self.chains[collection, key][floor].kind}: {describe(record)}\n   "
                            f"after {describe(cause)}"
                        ),
                    )
                else:
                    floors[record["client"], collection, key] = (
                        min(p for p in possible if p >= floor),
                        record,
                    )

    def check_counts(self):
        for record in self.records["read"]:
            if record.get("count") is None or not self.has_stream:
                continue
            start, lowest, highest = (
                record["start"] - (0 if record["preference"] == "primary" else 2.3),
                0,
                0,
            )
            for key in record["keys"]:
                highest += bool(
                    self.list_possible(
                        record["collection"],
                        key,
                        self.find_versions(record["collection"], key, "exists"),
                        start,
                        record["end"],
                    )
                )
                lowest += not self.list_possible(
                    record["collection"],
                    key,
                    self.find_versions(record["collection"], key, None),
                    start,
                    record["end"],
                )
            self.counts["counts"] += 1
            if not lowest <= record["count"] <= highest:
                self.report("Q8 count", f"expected {lowest} to {highest}: {describe(record)}")

    def check_final_state(self):
        first = {}
        for record in self.records["final"]:
            collection, documents = record["collection"], dict(record["documents"])
            if record["error"]:
                self.report("T3 final read failed", describe(record)[:500])
                continue
            if self.has_stream:
                first[collection] = {
                    key: d if collection == "unique" else make_fingerprint(d)
                    for key, d in self.state[collection].items()
                }
            expected = first.setdefault(collection, documents)
            if documents != expected or len(documents) != len(record["documents"]):
                keys = [
                    key
                    for key in {*documents, *expected}
                    if documents.get(key) != expected.get(key)
                ]
                self.report(
                    "S5/Q5 final documents differ",
                    (
                        f"{collection} {record['source']}: "
                        f"{[(k, documents.get(k), expected.get(k)) for k in keys[:4]]}"
                    ),
                )
        for record in self.records["chunks"]:
            bounds = record["bounds"]
            if bounds and (
                "MinKey" not in bounds[0][0]
                or "MaxKey" not in bounds[-1][1]
                or any(a[1] != b[0] for a, b in zip(bounds, bounds[1:], strict=False))
            ):
                self.report("M1 config.chunks has a gap or an overlap", repr(bounds)[:900])

    def check_other_streams(self):
        def summarize(event):
            return (
                event["time"],
                event["operationType"],
                event.get("ns", {}).get("coll"),
                event.get("documentKey", {}).get("_id"),
            )

        for name, stream in self.streams.items():
            self.counts[f"stream {name} events"], self.counts[f"stream {name} resumes"] = (
                len(stream["events"]),
                stream["resume_count"],
            )
            for code, labels, _message, _ in stream["errors"]:
                self.counts[f"stream error {code} {labels}"] += 1
            # Counted only: at 69cc460, streams with updateLookup do this
            # (follower_read_misses_streamed_write.py).
            self.counts[f"stream {name} events after operationTime"] = sum(
                e["time"] > e.get("operation_time", INFINITY) for e in stream["events"]
            )
            if not stream["is_complete"]:
                self.counts[f"stream {name} INCOMPLETE"] += 1
                if not stream.get("lost_count"):
                    self.report("S9 a stream did not catch up", f"{name}: {stream['errors'][-2:]}")
            if name == "cluster":
                continue
            expected = []
            for event in self.streams["cluster"]["events"]:
                field, value = ("db", "load") if name == "database" else ("coll", name)
                if value in (event["ns"].get(field), event.get("to", {}).get(field)):
                    expected.append(summarize(event))
                    if name != "database" and event["operationType"] in ("drop", "rename"):
                        expected.append((event["time"], "invalidate", None, None))
            got = [summarize(event) for event in stream["events"]]
            length = (
                None if self.has_stream and stream["is_complete"] else min(len(got), len(expected))
            )
            if got[:length] != expected[:length]:
                index = next(
                    (
                        i
                        for i, pair in enumerate(zip(got, expected, strict=False))
                        if pair[0] != pair[1]
                    ),
                    min(len(got), len(expected)),
                )
                self.report(
                    "S3/S6 streams differ",
                    (
                        f"{name} at {index}: got {got[max(0, index - 1) : index + 3]}, expected "
                        f"{expected[max(0, index - 1) : index + 3]}"
                    ),
                )
            for event in stream["events"] if self.has_stream else []:
                if event.get("fingerprint") and event["operationType"] == "update":
                    chain = self.chains[event["ns"]["coll"], event["documentKey"]["_id"]]
                    if not any(
                        chain[p].time >= event["time"]
                        for p in self.find_versions(
                            event["ns"]["coll"], event["documentKey"]["_id"], event["fingerprint"]
                        )
                    ):
                        self.report("S7 updateLookup returned an older version", repr(event)[:600])

    def check_error_codes(self):
        for record in self.records["error"]:
            if record["code"] not in DOCUMENTED_CODES | ADMINISTRATION_CODES:
                self.report("E11 an undocumented error", describe(record))
        settings = self.records["run"][0]["arguments"]["set"]
        if any(setting.startswith("log_window_bytes=") for setting in settings):
            return
        for name, stream in self.streams.items():
            if not stream["is_complete"]:
                self.report("S8 a stream ended within the default log window", name)

    def check_all(self):
        self.replay_stream()
        if not self.has_stream:
            self.chains.clear()
            self.versions_by_write.clear()
            self.replay_final_documents()
        for record in self.records["write"]:
            self.check_write(record)
        for write_id, found in self.versions_by_write.items():
            self.report("W3 a write that no client sent", f"{write_id} {found}")
        if self.has_stream:
            self.check_deletes()
            self.check_collection_events()
        self.collect_reads()
        self.propagate_bounds(False)
        self.check_observations()
        self.propagate_bounds(True)
        self.check_counts()
        self.check_final_state()
        self.check_other_streams()
        index_drops = [
            record for record in self.records["administration"] if record["name"] == "dropIndexes"
        ]
        for record in self.records["error"]:
            if record.get("name") == "getMore" and record["code"]:
                self.counts[f"getMore errors {record['code']}"] += 1
            if (
                record["code"] == 175
                and record.get("collection") in SHARD_KEYS
                and not any(
                    drop["command"]["dropIndexes"] == record["collection"]
                    and 0 < record["time"] - drop["start"] < 60
                    for drop in index_drops
                )
            ):
                self.report(
                    "E6 code 175 without a drop, a rename or a new shard key", describe(record)
                )
        self.check_error_codes()
        if not self.counts["statements applied"] or not self.counts["observations"]:
            self.report("the load wrote or read nothing", dict(self.counts))
        for record in self.records["exception"]:
            self.report("load script exception", record["text"])
        for problem in self.records["run"][0]["problems"]:
            self.report(problem.partition(":")[0], problem)
        return self.violations


def load_records(directory):
    return [
        record
        for path in sorted(glob.glob(f"{directory}/*.pickle"))
        for record in pickle.load(open(path, "rb"))
    ]


def check_directory(directory, example_count=2):
    checker = Checker(load_records(directory))
    violations = checker.check_all()
    print("counts", dict(sorted(checker.counts.items())))
    print(
        "faults", dict(collections.Counter(record["kind"] for record in checker.records["fault"]))
    )
    print(
        "administration",
        dict(
            collections.Counter(
                (r["name"], r["reply"].get("code", r["reply"]["ok"]))
                for r in checker.records["administration"]
            )
        ),
    )
    codes = collections.Counter(record["code"] for record in checker.records["error"])
    print("error codes", dict(codes))
    levels = collections.Counter()
    for path in glob.glob(f"{directory}/logs/*.log"):
        for line in open(path, errors="replace"):
            if (
                '"level":"error"' in line.replace(" ", "")
                or "fatal" in line
                or not line.startswith("{")
            ):
                levels[json.loads(line).get("event") if line.startswith("{") else line[:100]] += 1
    print("error log entries", dict(levels))
    for rule, messages in violations.items():
        print(f"VIOLATION {rule}: {len(messages)}")
        for message in messages[:example_count]:
            print("  ", message)
    print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(check_directory(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 2))
