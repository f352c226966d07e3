#!/usr/bin/env python3
"""Checks the layers and the protobuf schemas of src/.

A directory includes only the directories that its CMakeLists.txt names, directly or through their
dependencies, and dependencies point only toward the start of LAYERS.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# Directories in one tuple may not depend on one another.
LAYERS: list[tuple[str, ...]] = [
    ("base",),
    ("runtime",),
    ("simulated_runtime",),
    ("document", "storage", "rpc", "security"),
    ("query", "replication", "wire"),
    ("routing",),
    ("messages",),
    ("shard", "config", "router"),
    ("backup",),
    ("node", "checker"),
    ("simulation", "bench", "cluster"),
    ("cli",),
]
LAYER_INDEX = {name: index for index, layer in enumerate(LAYERS) for name in layer}

Dependencies = dict[str, set[str]]


def read_dependencies(source_root: Path, keyword: str) -> Dependencies:
    """Returns, per directory, the names that follow `keyword` in its waybill_library call."""
    dependencies: Dependencies = {}
    for path in sorted(source_root.glob("*/CMakeLists.txt")):
        match = re.search(rf"\b{keyword}\s+([a-z_\s]+)", path.read_text())
        dependencies[path.parent.name] = set(match[1].split()) if match else set()
    return dependencies


def collect_reachable(names: set[str], dependencies: Dependencies) -> set[str]:
    reachable = set(names)
    for name in names:
        reachable |= collect_reachable(dependencies[name], dependencies)
    return reachable


def check_layers(dependencies: Dependencies) -> Iterator[str]:
    for name, names in dependencies.items():
        for dependency in sorted(names):
            if LAYER_INDEX[dependency] >= LAYER_INDEX[name]:
                yield f"src/{name} may not depend on src/{dependency}"


def check_includes(path: Path, text: str, allowed: set[str]) -> Iterator[str]:
    for directory in re.findall(r'^(?:#include|import) "(\w+)/', text, re.MULTILINE):
        if directory not in allowed:
            yield f"{path}: includes {directory}/, which its CMakeLists.txt does not name"


def check_schema(path: Path, text: str) -> Iterator[str]:
    """Protobuf serializes a `string` with invalid UTF-8 but refuses to parse it afterwards."""
    if re.search(r"\bstring\b", re.sub(r"//.*", "", text)):
        yield f"{path}: declares a field of type string; use bytes"


def check_tree(source_root: Path) -> Iterator[str]:
    dependencies = read_dependencies(source_root, "DEPENDS")
    test_dependencies = read_dependencies(source_root, "TEST_DEPENDS")
    yield from check_layers(dependencies)
    for name in dependencies:
        for path in sorted((source_root / name).rglob("*")):
            if path.suffix not in {".cc", ".h", ".proto"}:
                continue
            is_test = re.search(
                r"test|fixture|_benchmark|_fuzzer", str(path.relative_to(source_root))
            )
            roots = {name} | (test_dependencies[name] if is_test else set())
            text = path.read_text()
            yield from check_includes(path, text, collect_reachable(roots, dependencies))
            if path.suffix == ".proto":
                yield from check_schema(path, text)


if __name__ == "__main__":
    sys.exit("\n".join(check_tree(Path(sys.argv[1] if sys.argv[1:] else "src"))) or None)
