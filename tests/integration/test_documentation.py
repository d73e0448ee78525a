"""Links between the Markdown files, and references to them in other files, resolve."""

import re

from harness.command import REPOSITORY
from harness.markdown import list_invalid_links

SOURCE_DIRECTORIES = ("bench", "cmake", "deploy", "docs", "examples", "include", "journal", "spec",
                      "src", "tests", "tools")


def list_files(pattern):
    paths = list(REPOSITORY.glob(pattern))
    for directory in SOURCE_DIRECTORIES:
        paths += (REPOSITORY / directory).rglob(pattern)
    return [path for path in paths if path.is_file() and path.suffix != ".pyc"]


def test_links_name_existing_files_and_headings():
    assert list_invalid_links(list_files("*.md")) == []


def test_comments_and_messages_name_existing_pages():
    references = [(path, page) for path in list_files("*") if path.suffix != ".md"
                  for page in re.findall(rf"\b(?:{'|'.join(SOURCE_DIRECTORIES)})/[\w./-]+\.md",
                                         path.read_text(errors="ignore"))]
    assert references
    assert [f"{path}: {page}" for path, page in references
            if not (REPOSITORY / page).exists()] == []
