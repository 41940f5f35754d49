"""The links of Markdown pages."""

import re
from collections.abc import Iterable
from pathlib import Path


def read_prose(page: Path) -> str:
    """Returns the text of `page` without its fenced code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub makes of the headings of `page`."""
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(page: Path) -> list[tuple[Path, str]]:
    """Returns the target path and the anchor, which may be empty, of each relative link."""
    links = re.findall(r"\]\(([^)#:\s]*)(?:#([^)]*))?\)", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def list_broken_links(pages: Iterable[Path]) -> list[str]:
    return [
        f"{page}: {target.name}#{anchor}"
        for page in pages
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
