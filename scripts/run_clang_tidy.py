#!/usr/bin/env python3
"""Runs clang-tidy on source files, and skips those that have passed with the same inputs.

The inputs of a file are its compile command, every file that the last release build read for it,
.clang-tidy and clang-tidy's version. A header is checked through one file that includes it.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = ROOT / "build/release"
CACHE_HOME = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
CACHE_DIRECTORY = CACHE_HOME / "waybill/clang-tidy"
CLANG_TIDY = "clang-tidy-19"


def read_dependencies() -> dict[str, list[str]]:
    """Returns the files that each source file's compilation has read, beginning with itself."""
    output = subprocess.check_output(["ninja", "-C", BUILD_DIRECTORY, "-t", "deps"], text=True)
    resolve_path = functools.cache(lambda path: os.path.normpath(BUILD_DIRECTORY / path.strip()))
    dependencies = {}
    for record in output.strip().split("\n\n"):
        heading, *paths = record.splitlines()
        if paths and heading.endswith("(VALID)"):
            dependencies[resolve_path(paths[0])] = [resolve_path(path) for path in paths]
    return dependencies


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest() if os.path.exists(path) else ""


def select_sources(paths: list[str], dependencies: dict[str, list[str]]) -> set[str]:
    sources = {path for path in paths if path.endswith(".cc")}
    for header in (path for path in paths if path.endswith(".h")):
        includers = [source for source, inputs in dependencies.items() if header in inputs]
        if includers and sources.isdisjoint(includers):
            sources.add(min(includers, key=lambda source: len(dependencies[source])))
    return sources


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", help="*.cc and *.h files")
    paths = [os.path.realpath(path) for path in parser.parse_args().paths]
    dependencies = read_dependencies()
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    commands = {entry["file"]: entry["command"] for entry in entries}
    version = subprocess.check_output([CLANG_TIDY, "--version"], text=True)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def find_cache_entry(source: str) -> Path | None:
        """Returns None if an input is newer than the build, whose list may then be outdated."""
        command, inputs = commands.get(source), dependencies.get(source)
        if command is None or inputs is None:
            return None
        object_file = BUILD_DIRECTORY / command.partition(" -o ")[2].split()[0]
        build_time = object_file.stat().st_mtime
        if any(not os.path.exists(path) or os.path.getmtime(path) > build_time for path in inputs):
            return None
        hashes = [hash_file(path) for path in [*inputs, str(ROOT / ".clang-tidy")]]
        key = " ".join([version, command.replace(str(ROOT), ""), *hashes])
        return CACHE_DIRECTORY / hashlib.sha256(key.encode()).hexdigest()

    def check_source(source: str) -> bool:
        command = [CLANG_TIDY, "-p", str(BUILD_DIRECTORY), "--quiet", source]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            print(f"{result.stdout}{result.stderr}failed: clang-tidy {source}", flush=True)
        elif cache_entry := cache_entries[source]:
            cache_entry.touch()
        return result.returncode == 0

    cache_entries = {path: find_cache_entry(path) for path in select_sources(paths, dependencies)}
    sources = [path for path, entry in cache_entries.items() if not (entry and entry.exists())]
    # The time grows with the number of headers, and the slowest files must not start last.
    sources.sort(key=lambda source: -len(dependencies.get(source, [])))
    job_count = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
    with ThreadPoolExecutor(job_count) as executor:
        failure_count = list(executor.map(check_source, sources)).count(False)
    cached_count = len(cache_entries) - len(sources)
    print(
        f"clang-tidy: {len(sources)} files checked, {cached_count} cached, {failure_count} failed"
    )
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
