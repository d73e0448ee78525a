"""Links between the Markdown files, and references to them in other files, resolve."""

import re

from harness.command import REPOSITORY

SOURCE_DIRECTORIES = ("bench", "cmake", "deploy", "docs", "examples", "include", "journal", "spec",
                      "src", "tests", "tools")


def list_files(pattern):
    paths = list(REPOSITORY.glob(pattern))
    for directory in SOURCE_DIRECTORIES:
        paths += (REPOSITORY / directory).rglob(pattern)
    return [path for path in paths if path.is_file() and path.suffix != ".pyc"]


def read_prose(page):
    """The text of `page` without its fenced code blocks."""
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.+)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(page, link):
    relative_path, _, anchor = link.partition("#")
    target = page.parent / relative_path if relative_path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_links_name_existing_files_and_headings():
    links = [(page, link) for page in list_files("*.md")
             for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))]
    assert links
    assert [f"{page}: {link}" for page, link in links if not is_valid_link(page, link)] == []


def test_comments_and_messages_name_existing_pages():
    references = [(path, page) for path in list_files("*") if path.suffix != ".md"
                  for page in re.findall(rf"\b(?:{'|'.join(SOURCE_DIRECTORIES)})/[\w./-]+\.md",
                                         path.read_text(errors="ignore"))]
    assert references
    assert [f"{path}: {page}" for path, page in references
            if not (REPOSITORY / page).exists()] == []
