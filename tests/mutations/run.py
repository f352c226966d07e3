#!/usr/bin/env python3
"""Shows that the simulator catches each deliberate bug of mutations.toml.

Each bug is applied to a copy of the sources under build/mutations, so none reaches the real build.
A bug counts as caught only if a seed fails with it and the same seed passes without it.
With --promises, a fault test of the promise check must report the bug on real nodes instead.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPIED_PATHS = ["CMakeLists.txt", "CMakePresets.json", "cmake", "src"]


@dataclass(frozen=True)
class Edit:
    path: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Mutation:
    name: str
    description: str
    edits: list[Edit]


@dataclass(frozen=True)
class Failure:
    seed: int
    checker: str


def load_mutations() -> list[Mutation]:
    tables = tomllib.loads((Path(__file__).parent / "mutations.toml").read_text())
    return [
        Mutation(name, table["description"], [Edit(**edit) for edit in table["edits"]])
        for name, table in tables.items()
    ]


def mutate_sources(mutation: Mutation) -> dict[str, str]:
    """Returns the mutated text by path. An edit matches whatever the whitespace is."""
    texts: dict[str, str] = {}
    for edit in mutation.edits:
        pattern = r"\s+".join(re.escape(word) for word in edit.original.split())
        parts = re.split(pattern, texts.get(edit.path) or (ROOT / edit.path).read_text())
        if len(parts) != 2:
            sys.exit(
                f"{mutation.name}: {edit.path} has {len(parts) - 1} matches, expected 1, "
                f"of: {edit.original}"
            )
        texts[edit.path] = edit.replacement.join(parts)
    return texts


class SourceCopy:
    """A copy of the sources with its own incremental build."""

    def __init__(self, directory: Path, job_count: int) -> None:
        self.directory = directory
        self.job_count = job_count
        self.contents = {
            str(path.relative_to(ROOT)): path.read_bytes()
            for name in COPIED_PATHS
            for path in [ROOT / name, *(ROOT / name).rglob("*")]
            if path.is_file()
        }

    def build_program(self, name: str, mutated_texts: dict[str, str]) -> Path:
        """Builds waybill with `mutated_texts` and returns the path of a copy called `name`."""
        contents = self.contents | {path: text.encode() for path, text in mutated_texts.items()}
        for stale in (self.directory / "src").rglob("*"):
            if stale.is_file() and str(stale.relative_to(self.directory)) not in contents:
                stale.unlink()
        for path, content in contents.items():
            target = self.directory / path
            if not target.exists() or target.read_bytes() != content:
                target.parent.mkdir(parents=True, exist_ok=True)
                target.write_bytes(content)
        self.run_cmake("--preset", "release")
        self.run_cmake("--build", "build/release", "--target", "waybill", f"-j{self.job_count}")
        return Path(shutil.copy(self.directory / "build/release/waybill", self.directory / name))

    def run_cmake(self, *arguments: str) -> None:
        result = subprocess.run(
            ["cmake", *arguments], cwd=self.directory, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            sys.exit(f"cmake {' '.join(arguments)} failed:\n{result.stdout}{result.stderr}")


def run_simulator(program: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [program, "simulate", *arguments], capture_output=True, text=True, check=False
    )


def find_first_failure(program: Path, seed_count: int, job_count: int) -> Failure | None:
    result = run_simulator(
        program, "--seed=1", f"--seed-count={seed_count}", f"--jobs={job_count}", "--max-failures=1"
    )
    matches = re.findall(r"^seed (\d+) failed: ([^:]+):", result.stdout, re.MULTILINE)
    failures = [Failure(int(seed), checker) for seed, checker in matches]
    return min(failures, key=lambda failure: failure.seed, default=None)


def judge_by_simulator(mutant: Path, original: Path, seed_count: int, job_count: int) -> str:
    failure = find_first_failure(mutant, seed_count, job_count)
    if failure is None:
        return f"NOT CAUGHT in {seed_count} seeds"
    if run_simulator(original, f"--seed={failure.seed}").returncode != 0:
        return f"INCONCLUSIVE: seed {failure.seed} also fails without the bug"
    return f"caught at seed {failure.seed} by {failure.checker}"


def judge_by_promise_check(mutant: Path, test_pattern: str) -> str:
    with tempfile.TemporaryDirectory() as directory:
        result = subprocess.run(
            ["node", f"--test-name-pattern={test_pattern}", ROOT / "tests/promises/faults.test.js"],
            env=os.environ | {"WAYBILL_BINARY": str(mutant), "TMPDIR": directory},
            capture_output=True,
            text=True,
            check=False,
        )
    if match := re.search(r"violated promises: (\w.*)", result.stdout):
        return f"caught by {match[1]}"
    return "INCONCLUSIVE: a failure outside the checkers" if result.returncode else "NOT CAUGHT"


def parse_arguments(names: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME")
    parser.add_argument("--seed-count", type=int, default=20000, help="most seeds per bug")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--promises", metavar="PATTERN", help="selects fault tests by name")
    parser.add_argument(
        "--check", action="store_true", help="only check that every edit still matches the sources"
    )
    return parser.parse_args()


def main() -> int:
    mutations = load_mutations()
    arguments = parse_arguments([mutation.name for mutation in mutations])
    texts_by_name = {
        mutation.name: mutate_sources(mutation)
        for mutation in mutations
        if mutation.name in arguments.only
    }
    if arguments.check:
        print(f"{len(texts_by_name)} mutations match the sources")
        return 0

    copy = SourceCopy(ROOT / "build/mutations", arguments.jobs)
    original = copy.build_program("waybill-original", {})
    caught_count = 0
    for name, texts in texts_by_name.items():
        mutant = copy.build_program("waybill-mutant", texts)
        if arguments.promises:
            verdict = judge_by_promise_check(mutant, arguments.promises)
        else:
            verdict = judge_by_simulator(mutant, original, arguments.seed_count, arguments.jobs)
        caught_count += verdict.startswith("caught")
        print(f"{name:<36} {verdict}", flush=True)
    print(f"{caught_count} of {len(texts_by_name)} bugs caught")
    return 0 if caught_count == len(texts_by_name) else 1


if __name__ == "__main__":
    sys.exit(main())
