"""Headless Chromium, which can reach loopback only."""

import contextlib
import os
import shutil
from pathlib import Path
from typing import Any, Iterator

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains

from support.waiting import wait_until

CHROMIUM_OPTIONS = """
    --headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --no-proxy-server --window-size=1280,900
""".split()
TIMEOUT_SECONDS = 120

# One script finds an element and acts on it, so the page cannot replace it in between.
FIND_ELEMENTS = """
    const [selector, text] = arguments;
    const elements = [...document.querySelectorAll(selector)].filter(
        (element) => element.checkVisibility() && element.textContent.includes(text));
"""


class Browser:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open_url(self, url: str) -> None:
        """Loads the page anew, also if only the fragment differs."""
        self.driver.get("about:blank")
        self.driver.get(url)

    def list_texts(self, selector: str, text: str = "") -> list[str]:
        script = FIND_ELEMENTS + "return elements.map((element) => element.textContent);"
        return self.driver.execute_script(script, selector, text)

    def wait_until_true(self, script: str, *arguments: Any) -> None:
        def is_true() -> bool:
            # A redirect destroys the context of a script that is running.
            with contextlib.suppress(WebDriverException):
                return bool(self.driver.execute_script(script, *arguments))
            return False

        try:
            wait_until(is_true, f"{script} holds for {arguments}", TIMEOUT_SECONDS)
        except TimeoutError as error:
            page_text = self.driver.execute_script("return document.body.innerText")
            raise AssertionError(f"{self.driver.current_url} shows:\n{page_text}") from error

    def wait_for_element(self, selector: str, text: str = "") -> None:
        self.wait_until_true(FIND_ELEMENTS + "return elements.length > 0;", selector, text)

    def wait_for_texts(self, selector: str, expected_texts: list[str]) -> None:
        comparison = "JSON.stringify(elements.map((element) => element.textContent))"
        script = f"{FIND_ELEMENTS} return {comparison} === JSON.stringify(arguments[2]);"
        self.wait_until_true(script, selector, "", expected_texts)

    def click_element(self, selector: str, text: str = "") -> None:
        script = FIND_ELEMENTS + "elements[0]?.click(); return elements.length > 0;"
        self.wait_until_true(script, selector, text)

    def press_keys(self, *keys: str) -> None:
        ActionChains(self.driver).send_keys(*keys).perform()

    def list_script_errors(self) -> list[str]:
        """Returns the uncaught exceptions and the policy violations since the last call."""
        entries = self.driver.get_log("browser")
        return [
            entry["message"]
            for entry in entries
            if entry["level"] == "SEVERE" and entry["source"] != "network"
        ]


@contextlib.contextmanager
def run_browser(profile_directory: Path) -> Iterator[Browser]:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for option in (
        *CHROMIUM_OPTIONS,
        f"--user-data-dir={profile_directory}",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ):
        options.add_argument(option)
    service = Service(shutil.which("chromedriver") or "chromedriver")
    with webdriver.Chrome(service=service, options=options) as driver:
        yield Browser(driver)
