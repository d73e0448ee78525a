"""Checks the relative links of Markdown pages."""

import re
from pathlib import Path


def read_prose(page: Path) -> str:
    """The text of `page` without its fenced code blocks."""
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.+)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(page: Path, link: str) -> bool:
    relative_path, _, anchor = link.partition("#")
    target = page.parent / relative_path if relative_path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def list_invalid_links(pages: list[Path]) -> list[str]:
    links = [(page, link) for page in pages
             for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))]
    assert links
    return [f"{page}: {link}" for page, link in links if not is_valid_link(page, link)]
