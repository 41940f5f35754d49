"""Each view of the web interface and its sign-in, in Chromium, through an edge."""

import json
import shutil
import zipfile

import pytest
from selenium.webdriver.common.keys import Keys
from support import run_weir, wait_until
from support.browser import run_browser
from support.browsing import BrowsedProject
from support.identity_provider import run_sign_in_cluster

pytestmark = pytest.mark.skipif(not shutil.which("npm"), reason="the provider needs npm")

MARKUP = "<img src=x onerror=alert(1)>"
ODD_NAME = f"odd #?%20 {MARKUP}.txt"
SOURCE = "// The entry point.\nint main() {{\n  return {};\n}}\n"
SVG = """<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{0}">
    <script>window.hasRun = true</script></svg>"""
README = f"# Game\n[source](src/main.cpp) [script](javascript:alert(1)) {MARKUP}\n"
IMAGE_WIDTHS = """return [...document.querySelectorAll("figure img")]
    .map((image) => image.naturalWidth).join() === arguments[0]"""


@pytest.fixture(scope="module")
def studio(tmp_path_factory, git):
    with run_sign_in_cluster(tmp_path_factory.mktemp("web"), voters=1, edges=1) as running:
        source = git.init(tmp_path_factory.mktemp("source"))
        files = {
            ".weir/profiles/code": "src\n",
            "README.md": README,
            "art/hero.svg": SVG.format(16),
            "art/hero.psd": "\0first",
            "art/tree.psd": "\0tree",
            "page.html": "<script>window.hasRun = true</script>",
            "src/main.cpp": SOURCE.format(1),
            ODD_NAME: MARKUP,
        }
        source.commit_files(files, "Start")
        source.run("branch", "release/1.0")
        source.commit_files({f"wide/{index:03}.txt": "x\n" for index in range(510)}, "Add many")
        files = {"src/main.cpp": SOURCE.format(2), "art/hero.svg": SVG.format(32)}
        source.commit_files(files | {"art/hero.psd": "\0second"}, f"Change {MARKUP}")
        url = running.get_url("game", running.admin_token)
        refs = ("HEAD:refs/heads/main", "release/1.0")
        source.run("push", "-q", url, *refs, env={"GIT_SSL_CAINFO": running.ca_file})
        running.page_url = f"{running.cluster.edges[0].url}/"
        running.writer_token = running.create_token("--write", "game")
        yield running


@pytest.fixture(scope="module")
def shared_browser(tmp_path_factory):
    with run_browser(tmp_path_factory.mktemp("chromium")) as running:
        yield running


@pytest.fixture
def browser(shared_browser):
    shared_browser.driver.execute_cdp_cmd("Network.clearBrowserCookies", {})
    shared_browser.list_script_errors()
    yield shared_browser
    assert shared_browser.list_script_errors() == []


@pytest.fixture
def project(git, cluster, tmp_path):
    """A repository of a cluster without TLS. Chromium caches nothing from an untrusted server."""
    created = BrowsedProject(git, cluster, tmp_path)
    created.page_url = f"{cluster.nodes[0].url}/#/{created.name}"
    return created


def submit_token(browser, token):
    browser.click_element("summary", "Use an access token")
    browser.driver.find_element("id", "token").send_keys(token, Keys.ENTER)


def open_view(studio, browser, fragment, token=None):
    browser.open_url(f"{studio.page_url}#/{fragment}")
    submit_token(browser, token or studio.writer_token)
    browser.wait_for_element(".account")


def list_names(directory):
    return sorted(path.name for path in directory.iterdir())


def call_node(studio, method, path, headers, body=None):
    node = studio.cluster.edges[0]
    return node.send_request(
        method, path, body=body, headers=headers, tls_context=studio.tls_context
    )


def call_lfs(studio, method, token, body=None):
    headers = {"Authorization": f"Bearer {token}"}
    content = json.dumps(body).encode() if body else None
    return call_node(studio, method, "/game.git/info/lfs/locks", headers, content).parse_json()


def test_code_flow_returns_to_the_view_and_renews_until_the_sign_out(studio, browser):
    claims = {"email": "eve@example.com", "groups": ["art"]}
    studio.provider.run_action("set_account", subject="eve", claims=claims)
    url = f"{studio.page_url}#/game/tree/main/src"
    browser.open_url(url)
    browser.click_element("button", "company account")
    browser.wait_for_element("input[name=login]:focus")
    browser.press_keys("eve", Keys.TAB, "unused", Keys.ENTER)
    browser.click_element("button", "Continue")
    browser.wait_for_texts("main .row .grow", ["main.cpp"])
    assert browser.driver.current_url == url
    assert "weir" not in browser.driver.execute_script("return document.cookie")

    old_token = browser.driver.get_cookie("__Host-weir-token")["value"]
    studio.run_admin("token", "revoke", old_token)
    edge = studio.cluster.edges[0]
    wait_until(lambda: studio.get_status(edge, old_token) == 401, "the old token is revoked")
    browser.open_url(url)
    browser.wait_for_texts("main .row .grow", ["main.cpp"])
    token = browser.driver.get_cookie("__Host-weir-token")["value"]
    assert token != old_token

    browser.click_element(".account summary", "eve@example.com")
    browser.click_element("button", "Sign out")
    browser.wait_for_element("h1", "Sign in to Weir")
    voter = studio.cluster.voters[0]
    wait_until(lambda: studio.get_status(voter, token) == 401, "the token is revoked")

    browser.open_url(f"{studio.page_url}?code=foreign&state=foreign")
    browser.wait_for_element("[role=alert]", "did not start in this tab")


def test_token_shows_only_readable_repositories_until_it_is_revoked(studio, browser):
    browser.open_url(studio.page_url)
    submit_token(browser, "weir1_wrong")
    browser.wait_for_element("[role=alert]", "not valid")
    token = studio.create_token("--read", "game")
    open_view(studio, browser, "", token)
    browser.wait_for_texts("main .row strong", ["game"])
    for name in ("other", "absent"):
        browser.open_url(f"{studio.page_url}#/{name}")
        browser.wait_for_element("[role=alert]", f'"{name}" does not exist, or ada may not read')
    studio.run_admin("token", "revoke", token)
    wait_until(lambda: studio.get_status(studio.cluster.edges[0], token) == 401, "it is revoked")
    browser.click_element(".brand")
    browser.wait_for_element("[role=alert]", "Your session has ended")


def test_cluster_without_authentication_needs_no_sign_in(cluster, browser):
    browser.open_url(f"{cluster.nodes[0].url}/#/{cluster.create_repository()}")
    browser.wait_for_element("h2", "This repository is empty")


def test_cookie_authorises_no_request_of_another_origin(studio, browser):
    cookie = {"Cookie": f"a=b; __Host-weir-token={studio.writer_token}"}
    statuses = {"same-origin": 200, "none": 200, "same-site": 401, "cross-site": 401, None: 401}
    for site, status in statuses.items():
        headers = cookie | ({"Sec-Fetch-Site": site} if site else {})
        assert call_node(studio, "GET", "/game.git/raw/main/README.md", headers).status == status

    # The provider differs from the node only in its port, so the browser attaches the cookie.
    open_view(studio, browser, "game")
    browser.open_url(f"{studio.provider.issuer}/jwks")
    script = """return fetch(arguments[0], {method: "POST", mode: "no-cors",
        credentials: "include", body: '{"path": "page.html"}'}).then(() => true)"""
    assert browser.driver.execute_script(script, f"{studio.page_url}game.git/info/lfs/locks")
    assert "page.html" not in str(call_lfs(studio, "GET", studio.writer_token))


def test_keyboard_reaches_a_file_of_another_branch(studio, browser):
    open_view(studio, browser, "game")
    browser.wait_for_element(".markdown")
    browser.press_keys("w")
    browser.wait_for_texts(".panel .row", ["main", "release/1.0"])
    browser.press_keys("1.0", Keys.ENTER)
    browser.wait_for_element(".revisions summary", "release/1.0")
    browser.press_keys("t")
    browser.wait_for_element("input[aria-label='File name']:focus")
    browser.press_keys("ART/.psd")
    browser.wait_until_true("return location.hash.endsWith('?q=ART%2F.psd')")
    browser.wait_for_texts("main .row .grow", ["art/hero.psd", "art/tree.psd"])
    browser.press_keys(Keys.DOWN, "j", Keys.ENTER)
    browser.wait_for_element("h2", "This file is binary")
    assert browser.driver.current_url.endswith("#/game/tree/release%2F1.0/art/tree.psd")
    browser.press_keys("u")
    browser.wait_for_texts("main .row .grow", ["hero.psd", "hero.svg", "tree.psd"])


def test_files_have_lines_highlighting_pictures_pages_and_a_clone_command(studio, browser):
    open_view(studio, browser, "game/tree/main/src/main.cpp?line=3")
    browser.wait_for_texts(".line.selected .hljs-keyword", ["return"])
    assert browser.list_texts(".line code") == SOURCE.format(2).splitlines()
    browser.open_url(f"{studio.page_url}#/game/tree/main/art/hero.svg")
    browser.wait_until_true(IMAGE_WIDTHS, "32")
    browser.open_url(f"{studio.page_url}#/game/tree/main/absent")
    browser.wait_for_element("[role=alert]", "Not found")

    browser.open_url(f"{studio.page_url}#/game/tree/main/wide")
    browser.click_element("button", "Show more")
    browser.wait_for_texts("main .row .grow", [f"{index:03}.txt" for index in range(510)])
    browser.click_element(".clone summary")
    browser.wait_for_element("select")
    browser.driver.find_element("tag name", "select").send_keys("code")
    command = f"weir clone {studio.page_url}game.git --profile code"
    browser.wait_for_texts(".command code", [command])


def test_downloads_are_authorised_by_the_cookie(studio, browser, tmp_path):
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    browser.driver.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    open_view(studio, browser, "game/tree/release%2F1.0/art/hero.psd")
    browser.click_element("a", "Download")
    wait_until(lambda: list_names(tmp_path) == ["hero.psd"], "the file is complete")
    assert (tmp_path / "hero.psd").read_text() == "\0first"

    browser.open_url(f"{studio.page_url}#/game/tree/main/src")
    browser.click_element(".clone summary")
    browser.click_element("a", "zip")
    wait_until(lambda: list_names(tmp_path)[0].endswith(".zip"), "the archive is complete")
    with zipfile.ZipFile(tmp_path / list_names(tmp_path)[0]) as archive:
        assert archive.read("src/main.cpp").decode() == SOURCE.format(2)


def test_view_loads_again_after_a_network_failure(studio, browser):
    open_view(studio, browser, "game/locks")
    browser.driver.set_network_conditions(offline=True, latency=0, throughput=-1)
    try:
        browser.click_element(".tabs a", "Commits")
        browser.wait_for_element("[role=alert]", "No connection")
    finally:
        browser.driver.delete_network_conditions()
    browser.click_element("button", "Try again")
    browser.wait_for_element(".summary", "Start")


def test_commit_shows_text_and_pictures_side_by_side_in_pages(studio, browser):
    open_view(studio, browser, "game/commits")
    browser.wait_for_texts(".summary", [f"Change {MARKUP}", "Add many", "Start"])
    browser.click_element(".summary", "Change")
    browser.wait_for_texts(".line:is(.removed, .added) code", ["  return 1;", "  return 2;"])
    browser.wait_until_true(IMAGE_WIDTHS, "16,32")
    browser.wait_for_element(".hint", "This file is binary")
    browser.click_element(".commit a.id")
    browser.click_element("button", "Show more")
    browser.wait_for_texts(".diff summary code", [f"wide/{index:03}.txt" for index in range(100)])


def test_history_and_blame_lead_to_the_change_of_one_file(studio, browser):
    open_view(studio, browser, "game/tree/main/src/main.cpp")
    browser.click_element(".segments a", "Blame")
    browser.wait_for_texts(".blame-range .grow", ["Start", f"Change {MARKUP}", "Start"])
    assert browser.list_texts(".blame-range:nth-child(2) code") == ["  return 2;"]
    browser.press_keys("h")
    browser.wait_for_texts(".summary", [f"Change {MARKUP}", "Start"])
    browser.click_element(".summary", "Change")
    browser.wait_for_texts(".diff summary code", ["src/main.cpp"])
    browser.driver.back()
    browser.click_element(".row:has(.badge.added) a", "This version")
    browser.wait_for_texts(".line code", SOURCE.format(1).splitlines())


def test_content_of_users_never_runs(studio, browser):
    open_view(studio, browser, "game")
    browser.wait_for_texts(".markdown :is(a, img)", ["source"])
    browser.click_element(".row", ODD_NAME)
    browser.wait_for_texts(".line code", [MARKUP])
    assert browser.list_script_errors() == []
    for path in ("page.html", "art/hero.svg"):
        browser.open_url(f"{studio.page_url}game.git/raw/main/{path}")
        assert "hasRun" in browser.driver.page_source
        assert browser.driver.execute_script("return window.hasRun") is None
    browser.list_script_errors()  # The sandbox reports the script that it has blocked.


def test_browser_shows_no_cached_file_that_the_node_refuses(project, browser):
    url = f"{project.name}.git/raw/{project.origin.commit({'file': 'text'})}/file"
    script = "return fetch(arguments[0]).then((r) => r.text().then(() => r.status))"
    browser.open_url(project.page_url)
    assert browser.driver.execute_script(script, url) == 200
    node_url = project.cluster.nodes[0].url
    run_weir("admin", "--url", node_url, "repo", "delete", project.name, "--yes")
    assert browser.driver.execute_script(script, url) == 404


def test_names_that_are_not_utf8_open_in_each_view(project, browser):
    # The second name has a valid sequence before its stray byte, and one of four bytes after it.
    names = {"\udce8": r"\xE8", "\u00e9\udc80\U0001f480": "\\xC3\\xA9\\x80\U0001f480"}
    project.origin.commit({f"d\udce9/{name}": text for name, text in names.items()})
    project.origin.push("main:refs/heads/b\udce9")
    project.origin.commit({"README.md": "main", "d\udce9": None})
    for text in names.values():
        browser.open_url(project.page_url)
        browser.click_element(".revisions summary")
        browser.click_element(".panel .row", r"b\xE9")
        browser.click_element("main .row", r"d\xE9")
        browser.click_element("main .row", text)
        browser.wait_for_texts(".line code", [text])
    browser.click_element(".segments a", "Blame")
    browser.click_element(".blame-range a")
    browser.wait_for_texts(".line.added code", [text])
    browser.open_url(f"{project.page_url}/find/b%E9?q=d/")
    browser.click_element("main .row", r"\xE8")
    browser.click_element("a", "History")
    browser.click_element("a", "This version")
    browser.wait_for_texts(".line code", [r"\xE8"])


def test_direction_override_is_visible_and_big_endian_text_is_decoded(project, browser):
    project.origin.commit({"photo\u202egnp.exe": "\ufeffa\u2066b".encode("utf-16-be")})
    browser.open_url(project.page_url)
    browser.click_element("main .row", r"photo\u202egnp.exe")
    browser.wait_for_texts(".line code", [r"a\u2066b"])
    assert browser.list_texts(".segments a") == ["Text"]


def test_history_names_a_copy_and_a_permalink_clones_its_commit(project, browser):
    commit = project.origin.commit({"original": SOURCE})
    project.origin.commit({"copy": SOURCE})
    browser.open_url(f"{project.page_url}/commits/main/copy")
    browser.wait_for_texts(".byline .badge", ["Copied from original", "Added"])
    browser.open_url(f"{project.page_url}/tree/{commit}")
    browser.click_element(".clone summary")
    browser.wait_for_element(".command code", f".git --revision {commit}")


def test_markdown_has_character_references_and_links_to_headings_and_lines(project, browser):
    text = "[heading](#part-2-setup) [line](a.c#L2) [query](https://example.com/?a=1&amp;b=2)\n\n"
    text += "&copy;&#169;&#xA9; &amp;lt; &#xD800; &lt;b&gt;<br>`&lt;`\n\n## Part 2: `Setup`\n"
    project.origin.commit({"README.md": text, "a.c": "first\nsecond\n"})
    browser.open_url(project.page_url)
    browser.wait_for_texts(".markdown p:has(br)", ["\u00a9\u00a9\u00a9 &lt; &#xD800; <b>&lt;"])
    browser.wait_for_element(".markdown a[href='https://example.com/?a=1&b=2']")
    browser.click_element(".markdown a", "heading")
    browser.wait_for_texts(".selected", ["Part 2: Setup"])
    browser.click_element(".markdown a", "line")
    browser.wait_for_texts(".selected code", ["second"])


def test_owner_releases_a_lock_and_only_a_maintainer_breaks_one(studio, browser):
    other_token = studio.create_token("--write", "game", identity="bob")
    call_lfs(studio, "POST", studio.writer_token, {"path": "art/hero.psd"})
    call_lfs(studio, "POST", other_token, {"path": "art/tree.psd"})
    open_view(studio, browser, "game/locks")
    browser.wait_for_texts(".lock a", ["art/hero.psd", "art/tree.psd"])
    assert browser.list_texts(".lock button") == ["Release"]
    browser.click_element(".lock a", "tree.psd")
    browser.wait_for_element(".badge", "Locked by bob")
    browser.click_element(".tabs a", "Locks")
    browser.click_element(".segments a", "Mine")
    browser.wait_for_texts(".lock a", ["art/hero.psd"])
    browser.click_element(".lock button")
    browser.click_element("dialog button", "Release the lock")
    browser.wait_for_element(".lock output", "Released")

    browser.driver.delete_all_cookies()
    token = studio.create_token("--maintain", "game", identity="lead")
    open_view(studio, browser, "game/locks", token)
    browser.wait_for_texts(".lock a", ["art/tree.psd"])
    browser.click_element(".lock button", "Break")
    browser.click_element("dialog button", "Break the lock")
    browser.wait_for_element(".lock output", "Released")
    assert call_lfs(studio, "GET", token)["locks"] == []


def test_only_an_administrator_sees_the_nodes_and_their_live_traffic(studio, browser, tmp_path):
    open_view(studio, browser, "-/cluster")
    browser.wait_for_element("[role=alert]", "You have no access")
    assert browser.list_texts(".tabs a") == ["Repositories"]

    browser.driver.delete_all_cookies()
    open_view(studio, browser, "", studio.admin_token)
    browser.click_element(".tabs a", "Cluster")
    browser.wait_for_texts(".status .badge", ["ready", "ready"])
    environment = studio.make_environment(studio.create_token("--read", "game", identity="agent"))
    run_weir("clone", studio.cluster.get_url("game"), tmp_path / "game", env=environment)
    browser.wait_for_element(".status .person", "agent")
    for plot_index in (0, 2):  # The syncs, and the bytes from nodes.
        script = """return Chart.getChart(document.querySelectorAll("canvas")[arguments[0]])
            .data.datasets[0].data.some((point) => point.y > 0)"""
        browser.wait_until_true(script, plot_index)
