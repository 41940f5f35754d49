"""A reader of `weir --json watch` parses each line by itself, so an error is one line too."""

import json

import pytest
from support.programs import run_weir


def test_error_of_a_watch_is_one_line(cluster):
    result = run_weir("--json", "watch", "--url", cluster.get_url("absent"), check=False)
    rows = [json.loads(line) for line in result.stdout.splitlines()]
    assert [row["error"]["code"] for row in rows] == ["not_found"]


@pytest.mark.parametrize(
    "arguments", [["clone", "a", "b"], ["-C"], ["admin", "backup", "list"], []]
)
def test_error_omits_the_credentials_of_a_misplaced_url(arguments, tmp_path):
    url = "https://ada:secret@127.0.0.1:1/game.git"
    result = run_weir("--json", *arguments, url, cwd=tmp_path, check=False)
    assert "https://127.0.0.1:1/game.git" in result.stderr
    assert "secret" not in result.stdout + result.stderr
