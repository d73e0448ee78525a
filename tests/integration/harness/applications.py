"""Runs programs that keep their data on a mount, and checks what they read back."""

import os
from pathlib import Path

from harness.command import run_program

SQLITE_ROW_COUNT = 5000
ROCKSDB_KEY_COUNT = 2000


def check_cp_and_tar(writer: Path, reader: Path, local_directory: Path) -> None:
    """Copy a tree to the writer, within it, and from the reader of the same volume."""
    original = local_directory / "original"
    (original / "subdirectory").mkdir(parents=True)
    (original / "empty").touch()
    (original / "link").symlink_to("empty")
    (original / "subdirectory/dense").write_bytes(os.urandom((1 << 20) + 1))
    with (original / "sparse").open("wb") as sparse_file:
        sparse_file.seek(1 << 20)
        sparse_file.write(b"end")
    for name, script in (("cp", 'cp --archive "$0" "$1"'),
                         ("tar", 'mkdir "$1" && tar -cC "$0" . | tar -xC "$1"')):
        for source, target in ((original, writer / name),
                               (writer / name, writer / f"{name}-from-writer"),
                               (reader / name, writer / f"{name}-from-reader"),
                               (reader / name, local_directory / name)):
            run_program("bash", "-o", "pipefail", "-c", script, source, target)
            run_program("diff", "--recursive", "--no-dereference", original, target)


def write_sqlite_rows(database: Path, pragmas: str) -> None:
    run_program("sqlite3", "-bail", database, f"""{pragmas}
        CREATE TABLE numbers (id INTEGER PRIMARY KEY, text);
        CREATE INDEX by_text ON numbers (text);
        INSERT INTO numbers
            SELECT value, printf('%0100d', value) FROM generate_series(1, {SQLITE_ROW_COUNT})""")


def check_sqlite_rows(database: Path, pragmas: str) -> None:
    output = run_program("sqlite3", "-bail", database, f"""{pragmas} PRAGMA integrity_check;
        SELECT count(*) FROM numbers WHERE text = printf('%0100d', id)""").stdout
    assert output.split()[-2:] == ["ok", str(SQLITE_ROW_COUNT)]


def write_rocksdb_keys(database: Path) -> None:
    """Leave the even keys in a compacted table, and the odd keys in the log."""
    def make_put_command(first_index: int) -> list[str]:
        return ["batchput", *(word for index in range(first_index, ROCKSDB_KEY_COUNT, 2)
                              for word in (f"key{index:05}", f"value{index}"))]

    for command in ([*make_put_command(0), "--create_if_missing"], ["compact"],
                    make_put_command(1)):
        run_program("ldb", f"--db={database}", *command)


def list_rocksdb_rows() -> list[str]:
    return [f"key{index:05} : value{index}" for index in range(ROCKSDB_KEY_COUNT)]


def check_rocksdb_keys(database: Path) -> None:
    assert run_program("ldb", f"--db={database}", "scan").stdout.splitlines() == list_rocksdb_rows()
