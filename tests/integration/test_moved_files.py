"""A moved and edited file travels as a delta against its old version."""

import random

import pytest

FILE_COUNT = 200
FILE_BYTES = 4000


@pytest.mark.parametrize(
    "new_pattern",
    [
        "runtime/d{directory}/f{name}.c",
        "libs/flat/{directory}-d/f{name}.c",
        "engine/d{directory}/f{name}.cpp",
    ],
    ids=["renamed directory", "other parent", "other extension"],
)
def test_moved_and_edited_files_travel_as_deltas(origin, new_pattern):
    def make_files(pattern, version):
        # Names repeat between directories, unless the move changes the end of the directory's name.
        name_count = FILE_COUNT if "flat" in new_pattern else 20
        return {
            pattern.format(directory=index // 20, name=index % name_count): b"%d" % version
            + random.Random(index).randbytes(FILE_BYTES)
            for index in range(FILE_COUNT)
        }

    old_files = make_files("engine/d{directory}/f{name}.c", 0)
    origin.commit(old_files)
    workspace = origin.clone()
    origin.commit(dict.fromkeys(old_files) | make_files(new_pattern, 1))
    assert workspace.get_json("sync")["transfer"]["received_bytes"] < FILE_COUNT * FILE_BYTES / 10
    origin.check_workspace(workspace, "main")
    workspace.check_integrity()
