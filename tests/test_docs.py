"""The manual and the journal's index refer to what exists, and omit nothing."""

import pkgutil
import re
from functools import cache
from pathlib import Path

import msgspec
import pytest

from joulefed.cli import commands
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol.settings import RoundSettings

ROOT = Path(__file__).parents[1]
MANUAL_PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
JOURNAL_ENTRIES = sorted(ROOT.glob("journal/*.md"))
JOURNAL_INDEX = ROOT / "journal/README.md"


@cache
def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL)


def list_anchors(page):
    """Return the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def list_local_links(page):
    """Return the target's path and anchor of each link in `page` that stays within the repository."""
    prose = re.sub(r"`[^`\n]*`", "", read_prose(page))
    links = re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose)
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def test_every_link_has_its_target():
    broken_links = [
        f"{page.relative_to(ROOT)}: {target.name}#{anchor}"
        for page in [*MANUAL_PAGES, ROOT / "CHANGELOG.md", ROOT / "tests/faults/README.md", *JOURNAL_ENTRIES]
        for target, anchor in list_local_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_links_to_every_page():
    linked_pages = {target for target, _ in list_local_links(ROOT / "README.md")}
    assert set(MANUAL_PAGES[1:]) - linked_pages == set()


def test_journal_index_lists_every_entry_but_the_bugs_once():
    listed_names = re.findall(r"^- \[.*\]\((.*)\)$", read_prose(JOURNAL_INDEX), re.MULTILINE)
    expected_names = [
        entry.name
        for entry in JOURNAL_ENTRIES
        if entry != JOURNAL_INDEX and not entry.name.startswith("bug-")
    ]
    assert sorted(listed_names) == sorted(expected_names)


def test_source_names_only_existing_pages_and_journal_entries():
    missing_paths = [
        f"{source.relative_to(ROOT)}: {path}"
        for directory in ("src", "benchmarks", "tests", "examples")
        for source in (ROOT / directory).rglob("*.py")
        for path in re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", source.read_text(encoding="utf-8"))
        if not (ROOT / path).exists()
    ]
    assert missing_paths == []


def test_reference_lists_every_command():
    page = read_prose(ROOT / "docs/reference/commands.md")
    names = [module.name.replace("_", " ") for module in pkgutil.iter_modules(commands.__path__)]
    assert [name for name in names if not re.search(rf"`{name}[` ]", page)] == []


@pytest.mark.parametrize("struct_type", [RoundSettings, GatewayConfig])
def test_manual_names_every_setting(struct_type):
    manual = "\n".join(page.read_text(encoding="utf-8") for page in MANUAL_PAGES)
    names = [field.name for field in msgspec.structs.fields(struct_type)]
    assert [name for name in names if not re.search(rf"[`\[.]{name}\b", manual)] == []
