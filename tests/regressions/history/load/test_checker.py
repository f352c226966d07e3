"""Shows that the checker can fail: python test_checker.py DIRECTORY, where DIRECTORY holds a
history that passes.

Each mutation changes the history as one server bug would, and must be reported.
"""

import pickle
import sys

from check_history import Checker, load_records


def select_records(records, record_type, predicate=lambda record: True):
    matches = [record for record in records if record["type"] == record_type and predicate(record)]
    return matches[len(matches) // 2 :]


def get_events(records, name):
    return next(
        record["events"]
        for record in records
        if record["type"] == "stream" and record["name"] == name
    )


def is_stable_read(record, preference):
    return (
        record["preference"] == preference
        and record["collection"] == "ranged"
        and record["is_complete"]
        and record["client"] % 4 != 3
        and record["documents"]
        and "sort" not in record
    )


def select_applied_write(records):
    return select_records(
        records,
        "write",
        lambda r: (
            r["name"] == "update"
            and len(r["statements"]) == len(r["attempts"]) == 1
            and r["statements"][0]["kind"] == "upsert"
            and r["attempts"][0]["reply"].get("n") == 1
        ),
    )[0]


def lose_write(records):
    select_applied_write(records)["statements"][0]["id"] = 1


def report_write_as_refused(records):
    select_applied_write(records)["attempts"][0]["reply"] = {
        "ok": 0,
        "code": 262,
        "errorLabels": ["NoWritesPerformed"],
    }


def change_retry_reply(records):
    select_records(
        records,
        "write",
        lambda r: len(r["attempts"]) == 2 and all("n" in a["reply"] for a in r["attempts"]),
    )[0]["attempts"][1]["reply"]["n"] += 1


def delay_read(records, preference, delay_s):
    for record in select_records(records, "read", lambda r: is_stable_read(r, preference))[:50]:
        record["start"] += delay_s
        record["end"] += delay_s


def return_stale_primary_reads(records):
    delay_read(records, "primary", 0.5)


def return_stale_follower_reads(records):
    delay_read(records, "secondary", 1)


def omit_scanned_document(records):
    record = select_records(
        records, "read", lambda r: is_stable_read(r, "primary") and len(r["documents"]) > 8
    )[0]
    del record["documents"][::2]


def repeat_scanned_document(records):
    record = select_records(records, "read", lambda r: is_stable_read(r, "primary"))[0]
    record["documents"].append(record["documents"][0])


def return_uncommitted_version(records):
    record = select_records(records, "read", lambda r: is_stable_read(r, "secondary"))[0]
    record["documents"][0] = (record["documents"][0][0], (1, 1, 1, 1, 0))


def change_count(records):
    record = select_records(records, "read", lambda r: r.get("count") is not None)[0]
    record["count"] = len(record["keys"]) + 1


def omit_event(records):
    for name in ("cluster", "database"):
        events = get_events(records, name)
        events.remove(
            [
                event
                for event in events
                if event["ns"].get("coll") == "ranged" and event["operationType"] == "update"
            ][200]
        )


def swap_events(records):
    events = get_events(records, "database")
    events[100], events[101] = events[101], events[100]


def omit_final_index_entry(records):
    select_records(records, "final", lambda r: r["source"][2] and r["documents"])[0][
        "documents"
    ].pop()


def main():
    serialized = pickle.dumps(load_records(sys.argv[1]))
    if Checker(pickle.loads(serialized)).check_all():
        sys.exit("the unchanged history does not pass")
    missed_count = 0
    for mutate in (
        lose_write,
        report_write_as_refused,
        change_retry_reply,
        return_stale_primary_reads,
        return_stale_follower_reads,
        omit_scanned_document,
        repeat_scanned_document,
        return_uncommitted_version,
        change_count,
        omit_event,
        swap_events,
        omit_final_index_entry,
    ):
        records = pickle.loads(serialized)
        mutate(records)
        rules = list(Checker(records).check_all())
        missed_count += not rules
        print(f"{mutate.__name__}: {rules[:3] or 'MISSED'}", flush=True)
    sys.exit(1 if missed_count else 0)


if __name__ == "__main__":
    main()
