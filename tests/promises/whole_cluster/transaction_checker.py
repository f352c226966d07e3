"""Checks the history of transaction_workload.py and the backups of backups.py.

Each checker yields its violations. Each mutation damages a passing history in place.
"""

import collections
import subprocess
import tempfile

from recording import select_records, write_history
from topology import WAYBILL

HISTORY_LOST = 286


def list_operations(records, kind=None, outcome=None):
    return [
        record
        for record in select_records(records, "operation")
        if kind in (None, record["kind"]) and outcome in (None, record["outcome"])
    ]


def get_last_appends(operation):
    """Returns the last event per key. A transaction has one change per document."""
    return {step["key"]: step["append"] for step in operation["steps"] if "append" in step}


def get_final_lists(records):
    return {step["key"]: step["read"] for step in list_operations(records, "final")[0]["steps"]}


def list_multi_key_commits(records):
    commits = list_operations(records, "transaction", "completed")
    return [commit for commit in commits if len(get_last_appends(commit)) > 1]


def check_isolation(records):
    """Snapshot isolation, durability, and the real-time order of snapshots and plain reads."""
    operations = [
        {
            **{name: record[name] for name in ("start_us", "end_us", "outcome", "steps")},
            "single_document": record["kind"] == "plain",
        }
        for record in list_operations(records)
    ]
    with tempfile.NamedTemporaryFile() as file:
        write_history(file.name, operations)
        command = [WAYBILL, "check-history", "--transactions", file.name]
        result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        yield (result.stdout + result.stderr)[:3000]


def check_repeated_commits(records):
    for record in list_operations(records, "transaction"):
        first, repeated = record.get("driver_outcome"), record.get("repeated_outcome")
        if repeated == "unknown" or first not in ("unknown", repeated):
            yield f"the driver's outcome is {first}, and another router's {repeated}: {record}"


def check_stream(records):
    changes, final_lists = select_records(records, "change"), get_final_lists(records)
    for error in select_records(records, "stream_error"):
        if error["code"] == HISTORY_LOST:
            yield f"the stream has lost its history: {error}"
    for previous, change in zip(changes, changes[1:], strict=False):
        if change["time"] < previous["time"]:
            yield f"{change} follows {previous}"
    streamed_lists = collections.defaultdict(list)
    for change in changes:
        streamed_lists[change["key"]].append(change["event"])
    operations = list_operations(records)
    last_events = {event for one in operations for event in get_last_appends(one).values()}
    for key in final_lists.keys() | streamed_lists.keys():
        expected = [event for event in final_lists.get(key, []) if event in last_events]
        if streamed_lists[key] != expected:
            yield f"key {key} has the changes {streamed_lists[key]}, expected {expected}"
    changes_by_event = {change["event"]: change for change in changes}
    for commit in list_operations(records, "transaction", "completed"):
        events = get_last_appends(commit).values()
        own_changes = [changes_by_event[event] for event in events if event in changes_by_event]
        times = {tuple(change["time"]) for change in own_changes}
        if len(times) > 1 or not all(change["has_session"] for change in own_changes):
            yield f"one transaction has several times, or no lsid: {own_changes}"


def list_restores(records, kind):
    """Yields each restored backup with its lists."""
    for restore in select_records(records, kind):
        yield restore, {int(key): events for key, events in restore["lists"].items()}


def check_backups(records):
    final_lists = get_final_lists(records)
    for backup, lists in list_restores(records, "backup"):
        for key, events in lists.items():
            if final_lists.get(key, [])[: len(events)] != events:
                yield f"{backup['name']} has {events} for key {key}, which is no prefix of its list"
        held_events = {event for events in lists.values() for event in events}
        for operation in list_operations(records):
            appends = {step["append"] for step in operation["steps"] if "append" in step}
            is_due = (
                operation["outcome"] == "completed" and operation["end_us"] < backup["start_us"]
            )
            if appends - held_events and (is_due or appends & held_events):
                yield f"{backup['name']} lacks {appends - held_events} of {operation}"


def check_roll_forwards(records):
    final_lists, changes = get_final_lists(records), select_records(records, "change")
    for failure in select_records(records, "failed_roll_forward"):
        yield failure["message"]
    for cut, lists in list_restores(records, "roll_forward"):
        last_events = {one["key"]: one["event"] for one in changes if one["time"] < cut["before"]}
        for key in lists.keys() | last_events.keys():
            events = final_lists.get(key, [])
            expected = events[: events.index(last_events[key]) + 1] if key in last_events else []
            if lists.get(key, []) != expected:
                yield f"before {cut['before']}, key {key} has {lists.get(key)}, expected {expected}"


def count_coverage(records):
    transactions = list_operations(records, "transaction")
    return {
        "commits of several documents": len(list_multi_key_commits(records)),
        "aborted transactions": len(list_operations(records, "transaction", "refused")),
        "failed commits that another router answered": sum(
            "error" in one and "repeated_outcome" in one for one in transactions
        ),
        "snapshot sessions": len(list_operations(records, "snapshot", "completed")),
        "plain operations": len(list_operations(records, "plain", "completed")),
        "changes": len(select_records(records, "change")),
        "moves of lists": len(select_records(records, "move")),
        "restored backups": len(select_records(records, "backup")),
        "roll-forwards": len(select_records(records, "roll_forward")),
    }


def remove_committed_event(records):
    key, event = get_last_appends(list_multi_key_commits(records)[0]).popitem()
    get_final_lists(records)[key].remove(event)


def report_commit_as_aborted(records):
    list_multi_key_commits(records)[0]["outcome"] = "refused"


def make_snapshot_stale(records):
    snapshot = list_operations(records, "snapshot", "completed")[-1]
    for step in snapshot["steps"]:
        step["read"] = []


def contradict_commit(records):
    list_multi_key_commits(records)[0]["repeated_outcome"] = "refused"


def remove_change(records):
    records.remove(select_records(records, "change")[10])


def repeat_change(records):
    records.append(select_records(records, "change")[-1])


def remove_session_of_change(records):
    changes = select_records(records, "change")
    next(change for change in changes if change["has_session"])["has_session"] = False


def add_part_of_transaction(records):
    backup, final_lists = select_records(records, "backup")[0], get_final_lists(records)
    key = next(iter(get_last_appends(list_multi_key_commits(records)[-1])))
    backup["lists"][str(key)] = final_lists[key]


def empty_backup(records):
    select_records(records, "backup")[-1]["lists"].clear()


def include_time_of_cut(records):
    select_records(records, "roll_forward")[0]["before"][1] += 1


CHECKERS = {
    "snapshot_isolation": (
        check_isolation,
        [remove_committed_event, report_commit_as_aborted, make_snapshot_stale],
    ),
    "repeated_commits": (check_repeated_commits, [contradict_commit]),
    "transaction_stream": (check_stream, [remove_change, repeat_change, remove_session_of_change]),
    "transaction_backup": (check_backups, [add_part_of_transaction, empty_backup]),
    "transaction_roll_forward": (check_roll_forwards, [include_time_of_cut]),
}
