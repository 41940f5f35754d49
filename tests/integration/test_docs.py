"""The links between the project's Markdown pages, and the list of known issues."""

import re

from support.markdown import list_broken_links, list_links
from support.programs import PROJECT_ROOT

PAGES = [
    page
    for pattern in ["*.md", "docs/**/*.md", "journal/**/*.md"]
    for page in PROJECT_ROOT.glob(pattern)
]


def test_relative_links_and_anchors_exist():
    assert list_broken_links(PAGES) == []


def test_every_page_is_linked_from_an_index():
    index_names = ["README.md", "docs/internals/architecture.md", "journal/README.md"]
    linked_pages = {target for name in index_names for target, _ in list_links(PROJECT_ROOT / name)}
    assert set(PAGES) - linked_pages <= {PROJECT_ROOT / "README.md"}


def list_case_names(text):
    """Returns the names in the last cell of each table row."""
    last_cells = re.findall(r"\| ((?:`[a-z0-9-]+`(?:, )?)+) \|$", text, re.MULTILINE)
    return set(re.findall(r"[a-z0-9-]+", " ".join(last_cells)))


def test_known_issues_name_the_cases_that_are_expected_to_fail():
    scripts = PROJECT_ROOT.glob("tests/cases/*/*.sh")
    expected_names = {path.stem for path in scripts if "\n# Known issue" in path.read_text()}
    assert list_case_names((PROJECT_ROOT / "docs/known-issues.md").read_text()) == expected_names
    section = (PROJECT_ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert set() < list_case_names(section) <= expected_names
