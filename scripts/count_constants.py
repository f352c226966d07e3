#!/usr/bin/env python3
"""Counts the numeric constants of the product at each commit, by kind. See journal/constants.md.

Usage: scripts/count_constants.py [--list] COMMIT...
"""

import argparse
import re
import subprocess
from collections import Counter

NUMERIC_TYPE = r"(?:Duration|LogIndex|double|int|unsigned|std::(?:size_t|u?int\d+_t|chrono::\w+))"
# Not zero, and not merely another constant's name.
TUNED_VALUE = r"(?: = (?!0;|(?!(?:[kmg][ie]bibyte);)[a-z_:]+;)|\{)"
CONSTEXPR = re.compile(rf" *(?:static |inline )*constexpr {NUMERIC_TYPE} (\w+){TUNED_VALUE}")
OPTION = re.compile(rf"  {NUMERIC_TYPE} (\w+){TUNED_VALUE}")
OPTION_FILES = re.compile(r"/options\.h$|^node/settings\.h$|^rpc/client\.h$")
EXCLUDED_FILES = re.compile(
    r"_test|_benchmark|_fuzzer|testing/|fixture|^(bench|simulat\w+|cli|checker)/"
)
# The first rule that matches "FILE NAME" gives the kind. What no rule matches is a tuning knob.
RULES = {
    "format or protocol": (
        r"^(base(?!/work_sizes)|document|query|wire|security|messages)/"
        r"|/(format|patch|frame|table_tail|change_record|layout|fail_point|setting_parser|request"
        r"|arguments|\w+_commands|write_command|keyless_write|restart_marker|entry_sorter"
        r"|cluster_time|packed_results|update_description|change_event|command_runner)\."
        r"| \w*(format_version|header|checksum|overhead|alignment|epsilon|unlimited|channel"
        r"|max_(\w+_)?(name|document|payload|result|message|shape|path|hello|command|session|bound"
        r"|body)_(bytes|length)\b|(metadata|footer|prefix|encoded|reply|nonce|slot|page)_bytes"
        r"|_(id|flag|mask|port)\b|(lane|pool|column|line|slot|member)_count|per_document"
        r"|_body_bytes|ms_per_second|_events|default_first_batch|logical_session|default_await|cluster_time_drift|latency_window)"
    ),
    "administration or monitoring": (
        r"^(backup|cluster|config|node)/|^shard/statistics/|^router/(auth|operations)/"
        r"|/(stall_recorder|crash_report|log_writer|command_monitor|snapshot_holder)\."
        r"| \w*(segment_count|statistics_|load_sample|slow_operation|quiesce)"
        r"|^shard/options.h \w+_segment_bytes"
    ),
    "memory, cache or disk layout": (
        r"/(\w+_cache|block_cache|disk_space|space_reclaimer|memtable\w*|run_stack|collection_view"
        r"|probe_policy|ballast|layer_page|chunked_values|value_compressor)\."
        r"| \w*(cache|prefetch|reserv|fanout|level|block_bytes|memtable|layer|min_count"
        r"|_per_key|buffer_bytes|segment|seek_interval|tracked_range|index_sort|sample_count)"
    ),
    "limit or retention": (
        r" \w*(retention|(connection|session|cursor)_count|cursor_(bytes|timeout)"
        r"|query_(memory_)?bytes|client_timeout|keep_alive|handshake_timeout|follower_lag|log_window|replay_bytes"
        r"|(expiry|sweep|scrub)_interval|removal_delay|estimated_count|checks_per_timeout)"
    ),
}
KNOB = "tuning knob"


def list_constants(commit: str) -> list[tuple[str, str]]:
    """Returns the kind and the "FILE NAME" of each constant."""
    command = ["git", "grep", "-E", " = |constexpr", commit, "--", ":/src/*.cc", ":/src/*.h"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    constants = []
    for line in output.splitlines():
        _, path, text = line.split(":", 2)
        path = path.split("src/", 1)[1]
        match = CONSTEXPR.match(text) or (OPTION_FILES.search(path) and OPTION.match(text))
        if match and not EXCLUDED_FILES.search(path):
            label = f"{path} {match[1]}"
            kind = next((kind for kind, rule in RULES.items() if re.search(rule, label)), KNOB)
            constants.append((kind, label))
    return constants


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--list", action="store_true", help="print every constant")
    parser.add_argument("commits", nargs="+")
    arguments = parser.parse_args()
    for commit in arguments.commits:
        constants = list_constants(commit)
        if arguments.list:
            print("\n".join(f"{kind}: {label}" for kind, label in sorted(constants)))
        for kind, count in sorted(Counter(kind for kind, _ in constants).items()):
            print(f"{commit} {count:4} {kind}")


if __name__ == "__main__":
    main()
