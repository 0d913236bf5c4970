"""A last line without a newline: complete in an export, and incomplete while its file is being written."""

import stat
import time
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec

from joulefed.csv_files.spreadsheet import read_content
from joulefed.protocol.fields import Count

LINE_BREAKS = (b"\n", b"\r")
IMPORT_MIN_AGE_S = 2.0
MAX_WAIT_COUNT = 3


class UnterminatedContent(msgspec.Struct, frozen=True):
    """Identifies content whose last line was read although it had no newline."""

    byte_count: Count
    checksum: int

    def find_truncated_prefix(self, content: bytes) -> bytes | None:
        """Return that content if `content` continues its last line, which shows that it was incomplete."""
        if content[self.byte_count : self.byte_count + 1] in (b"", *LINE_BREAKS):
            return None
        prefix = content[: self.byte_count]
        return prefix if zlib.crc32(prefix) == self.checksum else None


def describe_unterminated_content(content: bytes) -> UnterminatedContent | None:
    return None if content.endswith(LINE_BREAKS) else UnterminatedContent(len(content), zlib.crc32(content))


def remove_unterminated_line(content: bytes) -> bytes:
    return content[: max(map(content.rfind, LINE_BREAKS)) + 1]


def is_being_written(path: Path, min_age_s: float) -> bool:
    """Return True if `path` has changed within `min_age_s`, or is open for writing. Call it after a read."""
    return _compute_wait(path, min_age_s) > 0 or _has_writer(path)


def read_complete_lines(path: Path, notes: list[str]) -> bytes:
    """Return the content of `path`. An unterminated last line is left out unless its writer stops soon."""
    content = read_content(path)
    for _ in range(MAX_WAIT_COUNT):
        if content.endswith(LINE_BREAKS) or not path.is_file():  # A pipe has been read to its end.
            return content
        if (wait_s := _compute_wait(path, IMPORT_MIN_AGE_S)) <= 0:
            break
        time.sleep(wait_s)
        content = read_content(path)
    if content.endswith(LINE_BREAKS) or not is_being_written(path, IMPORT_MIN_AGE_S):
        return content
    notes.append(f"{path}: skipped the last line, which has no newline while the file is being written")
    return remove_unterminated_line(content)


def _compute_wait(path: Path, min_age_s: float) -> float:
    """Return the seconds until `path` has `min_age_s`. An mtime far in the future is of a wrong clock."""
    with suppress(OSError):
        if abs(age_s := time.time() - path.stat().st_mtime) < min_age_s:
            return min_age_s - age_s
    return 0.0


def _has_writer(path: Path) -> bool:
    """Return True if /proc shows a descriptor that writes to `path`, as a logger with a buffer has."""
    with suppress(OSError):
        target = path.resolve()
        for directory in (item for item in Path("/proc").iterdir() if item.name.isdigit()):
            with suppress(OSError):  # The process has ended, or is another user's.
                for link in (directory / "fd").iterdir():
                    with suppress(FileNotFoundError):  # The link's mode is that of the descriptor.
                        if link.readlink() == target and link.lstat().st_mode & stat.S_IWUSR:
                            return True
    return False
