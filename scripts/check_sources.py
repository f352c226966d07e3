#!/usr/bin/env python3
"""Checks the layers and the protobuf schemas of src/, and the references to the documentation.

A directory includes only the directories that its CMakeLists.txt names, directly or through their
dependencies, and dependencies point only toward the start of LAYERS.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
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


def read_prose(path: Path) -> str:
    """Returns the text of the Markdown file `path` without its code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


@cache
def list_anchors(path: Path) -> set[str]:
    return set(map(make_anchor, re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)))


def make_anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def list_references(root: Path, path: Path) -> Iterator[tuple[Path, str]]:
    """Yields the target and the anchor, which may be empty, of each reference in `path`."""
    if path.suffix == ".md":
        prose = re.sub(r"`[^`\n]*`", "", read_prose(path))
        for target, anchor in re.findall(r"\]\(([^):#\s]*)#?([\w-]*)\)", prose):
            yield (path.parent / target if target else path), anchor
        return
    # Joins adjacent string literals, because an error message can span lines.
    text = re.sub(r'"\n\s*"', "", path.read_text(errors="replace"))
    for target, anchor in re.findall(r"\b((?:docs|journal)/[\w/]+\.md)#?([\w-]*)", text):
        yield root / target, anchor
    for heading, page in re.findall(r"'([\w ]+)' in (\w+\.md)", text):
        yield root / "docs" / page, make_anchor(heading)


def check_references(root: Path) -> Iterator[str]:
    names = subprocess.check_output(["git", "ls-files"], cwd=root, text=True).splitlines()
    for path in filter(Path.is_file, (root / name for name in names)):
        for target, anchor in list_references(root, path):
            if not target.exists():
                yield f"{path}: refers to {target}, which does not exist"
            elif anchor and anchor not in list_anchors(target):
                yield f"{path}: refers to #{anchor}, which is no heading of {target}"


def check_alert_responses(root: Path) -> Iterator[str]:
    defined = set(re.findall(r"alert: (\w+)", (root / "packaging/alerts.yml").read_text()))
    documented = set(re.findall(r"`(Waybill\w+)`", (root / "docs/alerts.md").read_text()))
    for name in sorted(defined ^ documented):
        yield f"{name} is in only one of packaging/alerts.yml and docs/alerts.md"


if __name__ == "__main__":
    source_root = Path(sys.argv[1] if sys.argv[1:] else "src")
    root = source_root.parent
    errors = [*check_tree(source_root), *check_references(root), *check_alert_responses(root)]
    sys.exit("\n".join(errors) or None)
