"""Checks that the code which every system builds leaves the system's interfaces to src/platform.

That code is the sources of the client's programs, and every header that they include. It excludes
the directories named linux and windows, which implement portable headers, and the features that
only Linux has. Portable code reaches those features only through FEATURE_INTERFACES.
"""

import re
from pathlib import Path

PORTABLE_DIRECTORIES = (
    "cli/remote_helper",
    "cli/weir",
    "client",
    "git",
    "net",
    "platform",
    "util",
    "wire",
)
LINUX_FEATURE_DIRECTORIES = ("client/following", "client/virtual")
# A system without the feature links sources that implement these headers by doing nothing, or by
# refusing the feature by name.
FEATURE_INTERFACES = {
    "client/following/follow_client.h",
    "client/virtual/file_monitor_hook.h",
    "client/virtual/mount_client.h",
    "client/virtual/open_virtual_tree.h",
    "client/virtual/output_directories.h",
    "client/virtual/output_migration.h",
    "client/virtual/state/layout.h",
}
# The headers in angle brackets that end in ".h", and that are not the system's.
LIBRARY_HEADER = re.compile(
    r"(absl|curl|fmt|google|isa-l|openssl|roaring|spdlog|tbb)/|(iconv|libdeflate|xxh|zlib|zstd)"
)
RULES = {
    "a platform conditional": r"^#\s*(el)?if.*\b(_*WIN\d*|__(linux|unix|APPLE|MINGW\d+)__)\b",
    "a system call": r"(?<![\w>)])::(?!iconv|inflate)[a-z_0-9]+\(",
    "a system type": r"\b((pid|mode|uid|gid|off|dev|ino|nlink|ssize)_t|timespec|struct stat)\b",
    "a system constant": r"\b(O_[A-Z]+|S_I[A-Z]+|SIG[A-Z]{3,4}|STD[A-Z]+_FILENO|PATH_MAX)\b",
    "a system path": r'"/(proc|sys)\b',
    "a file stream, which takes no UTF-8 path": r"\b(std::[io]?fstream|fopen)\b",
    "a standard operation that differs between systems": (
        r"\b(filesystem|fs)::(copy\w*|create_\w*link|hard_link_count|is_symlink|permissions"
        r"|read_symlink|remove\w*|rename|symlink_status)\b"
    ),
}


def is_linux_only(name: str) -> bool:
    prefixes = tuple(f"{directory}/" for directory in LINUX_FEATURE_DIRECTORIES)
    return "/linux/" in name or (name.startswith(prefixes) and name not in FEATURE_INTERFACES)


def find_violations(line: str) -> list[str]:
    if match := re.match(r'#include "(.+)"', line):
        is_specific = is_linux_only(match[1]) or "/windows/" in match[1]
        return ["a header of one system"] if is_specific and not match[1].endswith(".pb.h") else []
    if match := re.match(r"#include <(.+\.h|csignal)>", line):
        return [] if LIBRARY_HEADER.match(match[1]) else ["a system header"]
    code = re.sub(r"(^|\s)//.*", "", line)
    return [name for name, pattern in RULES.items() if re.search(pattern, code)]


def check_sources(source_directory: Path) -> list[str]:
    pending = [
        path.relative_to(source_directory).as_posix()
        for directory in PORTABLE_DIRECTORIES
        for path in (source_directory / directory).rglob("*.cpp")
    ]
    checked: set[str] = set()
    messages = []
    while pending:
        name = pending.pop()
        is_specific = is_linux_only(name) or "/windows/" in name
        if name in checked or is_specific or not (source_directory / name).exists():
            continue
        checked.add(name)
        text = (source_directory / name).read_text()
        pending += re.findall(r'^#include "(.+)"', text, re.MULTILINE)
        for number, line in enumerate(text.splitlines(), 1):
            messages += [
                f"src/{name}:{number}: {violation} in portable code: {line.strip()}"
                for violation in find_violations(line)
            ]
    return sorted(messages)
