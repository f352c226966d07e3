"""Checks the history of index_workload.py, in the form of transaction_checker.py."""

import bisect
import collections
import itertools
import math

from recording import select_records


class DocumentStates:
    """The states of one document, in order. A state began between its start_us and its end_us."""

    def __init__(self, states):
        self.states = states
        self.start_times = [state["start_us"] for state in states]
        self.end_times = [state["end_us"] for state in states]

    def list_possible(self, start_us, end_us):
        """Returns every state that the document may have had in the interval."""
        first_index = bisect.bisect_left(self.end_times, start_us) - 1
        end_index = bisect.bisect_right(self.start_times, end_us)
        states = [state["document"] for state in self.states[max(first_index, 0) : end_index]]
        return states if first_index >= 0 else [{}, *states]


def group_states(records):
    states = collections.defaultdict(list)
    for state in select_records(records, "state"):
        states[state["document"]["_id"]].append(state)
    return {key: DocumentStates(values) for key, values in states.items()}


def check_lookups(records):
    documents = group_states(records)
    for write in select_records(records, "missed_write"):
        yield f"findAndModify has missed {write['document']}"
    for lookup in select_records(records, "lookup"):
        field, values, found = lookup["field"], lookup["values"], lookup["documents"]
        interval = lookup["start_us"], lookup["end_us"]
        found_keys = [document["_id"] for document in found]
        if len(set(found_keys)) < len(found_keys):
            yield f"a document is repeated in {lookup}"
        for document in found:
            possible_states = documents[document["_id"]].list_possible(*interval)
            if document[field] not in values or document not in possible_states:
                yield f"{lookup} has {document}, whose states were {possible_states}"
        for key, states in documents.items():
            if key in found_keys or states.start_times[0] > lookup["end_us"]:
                continue
            possible_states = states.list_possible(*interval)
            if all(state.get(field) in values for state in possible_states):
                yield f"{lookup} lacks the document with the states {possible_states}"


def check_unique_values(records):
    documents = group_states(records)
    certain_intervals = collections.defaultdict(list)
    for key, states in documents.items():
        next_start_times = [*states.start_times[1:], math.inf]
        for state, end_us in zip(states.states, next_start_times, strict=True):
            if "reference" in state["document"] and state["end_us"] < end_us:
                interval = state["end_us"], end_us, key
                certain_intervals[state["document"]["reference"]].append(interval)
    for reference, intervals in certain_intervals.items():
        for earlier, later in itertools.pairwise(sorted(intervals)):
            if later[0] < earlier[1]:
                yield f"two documents have reference={reference}: {earlier} and {later}"
    for lookup in select_records(records, "lookup"):
        references = [document["reference"] for document in lookup["documents"]]
        if lookup["is_snapshot"] and len(set(references)) < len(references):
            yield f"a snapshot has a reference twice: {lookup}"


def check_duplicate_key_errors(records):
    documents = group_states(records)
    for swap in select_records(records, "refused_swap"):
        yield f"a transaction could not swap its own references: {swap['message']}"
    for error in select_records(records, "duplicate_key"):
        if not any(
            state.get("reference") == error["reference"]
            for key, states in documents.items()
            if key != error["id"]
            for state in states.list_possible(error["start_us"], error["end_us"])
        ):
            yield f"no other document had the reference of {error}"


def check_verifications(records):
    for verification in select_records(records, "verification"):
        if not (verification["valid"] and verification["complete"]):
            yield f"verifyGlobalIndex reports {verification}"
    if not all(plan["is_global"] for plan in select_records(records, "plan")):
        yield "a router does not use the global index"


def count_coverage(records):
    moves = select_records(records, "move")
    return {
        "states of indexed documents": len(select_records(records, "state")),
        "look-ups": len(select_records(records, "lookup")),
        "duplicate key errors": len(select_records(records, "duplicate_key")),
        "swaps of unique values": len(select_records(records, "swap")),
        "moves of entries": sum("globalIndex" in move["namespace"] for move in moves),
        "moves of indexed documents": sum("globalIndex" not in move["namespace"] for move in moves),
    }


def empty_lookups(records):
    for lookup in select_records(records, "lookup")[-100:]:
        lookup["documents"] = []


def make_lookup_stale(records):
    lookup = next(one for one in reversed(select_records(records, "lookup")) if one["documents"])
    lookup["documents"][0]["version"] -= 100


def duplicate_reference(records):
    state = next(one for one in select_records(records, "state") if "reference" in one["document"])
    records.append({**state, "document": {**state["document"], "_id": 0}})


def invent_duplicate_key(records):
    select_records(records, "duplicate_key")[0]["reference"] = "unused"


def invalidate_index(records):
    select_records(records, "verification")[0]["valid"] = False


CHECKERS = {
    "global_lookups": (check_lookups, [empty_lookups, make_lookup_stale]),
    "unique_values": (check_unique_values, [duplicate_reference]),
    "duplicate_key_errors": (check_duplicate_key_errors, [invent_duplicate_key]),
    "verified_indexes": (check_verifications, [invalidate_index]),
}
