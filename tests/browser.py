"""The console in a real Chromium, driven as a user would drive it."""
import contextlib
import os
import shutil
from collections.abc import Iterator

from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from cluster import Cluster, eventually

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--window-size=1440,1100"]


@contextlib.contextmanager
def chromium():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium's sandbox refuses to run as root.
    for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    options.accept_insecure_certs = True  # It has not been given the cluster's authority.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as driver:
        yield driver


class Console:
    def __init__(self, driver):
        self.driver, self.script = driver, driver.execute_script

    def open(self, cluster, peer=0, scheme="http"):
        self.driver.get(f"{scheme}://{cluster.peers[peer]['http']}/")

    def sign_in(self, token):
        self.await_shown("#token")
        self.find("#token").send_keys(token, Keys.ENTER)

    def find(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def texts(self, selector):
        """Of the visible elements that match. It is one step, so the page cannot change halfway."""
        return self.script("""return [...document.querySelectorAll(arguments[0])]
            .filter((it) => it.checkVisibility()).map((it) => it.textContent)""", selector)

    def await_shown(self, selector):
        return eventually(lambda: self.texts(selector), selector)

    def click(self, text):
        self.driver.find_element(By.XPATH, f'//*[self::a or self::button or self::summary][. = "{text}"]').click()

    def in_editor(self, selector):
        return self.find("#editor").shadow_root.find_elements(By.CSS_SELECTOR, selector)

    def completions(self):
        return self.script("return [...editor.shadowRoot.querySelectorAll('.cm-completionLabel')].map((it) => it.textContent)")

    def type(self, *keys):
        """Replaces what is in the editor."""
        editor, = self.in_editor(".cm-content")
        editor.send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, *keys)

    def run(self, sql):
        self.type(sql, Keys.CONTROL, Keys.ENTER)
        return self.outcome()

    def outcome(self):
        """The rows as they are shown, or the error."""
        self.await_shown("#answer .facts, #query-error")
        rows = "return [...document.querySelectorAll('tbody tr')].map((row) => [...row.cells].map((cell) => cell.textContent))"
        return "".join(self.texts("#query-error")) or self.script(rows)

    def facts(self):
        return dict(zip(*(self.texts(f".facts {part}") for part in ("dt", "dd"))))

    def chart(self):
        """What the chart library has drawn: its type, its labels, and each series with its heights."""
        return self.driver.execute_async_script("""import("./console/vendor/libraries.min.js").then(({ Chart }) => {
            const { config, data } = Chart.getChart(document.querySelector("canvas"));
            arguments[0]([config.type, data.labels, data.datasets.map((it) => [it.label, it.data.map((point) => point?.y === undefined ? point : point.y)])]);
        })""")

    def complaints(self):
        """Exceptions, and whatever the policy refused, since the last call. Error replies from a peer are not among them."""
        return [entry["message"] for entry in self.driver.get_log("browser") if "/v1/" not in entry["message"].split(" ")[0]]

    def photograph(self, name):
        if folder := os.environ.get("SCREENSHOTS"):
            self.driver.save_screenshot(f"{folder}/{name}.png")


@contextlib.contextmanager
def signed_in(cluster: Cluster, ready: str) -> Iterator[Console]:
    """A new browser with the administrator's console, once it shows an element that matches `ready`."""
    with chromium() as driver:
        console = Console(driver)
        console.open(cluster)
        console.sign_in(cluster.token)
        console.await_shown(ready)
        yield console
