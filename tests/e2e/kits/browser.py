"""Chromium, driven through its WebDriver."""

import contextlib
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from lab import LabError, wait_for


class Browser:
    def __init__(self, driver):
        self.driver = driver

    def texts(self, selector):
        """All in one step, since the page changes each second."""
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText?.trim())"
        return self.driver.execute_script(script, selector)

    def wait_until(self, selector, condition):
        """Returns the first texts of `selector` that meet the condition."""

        def met():
            texts = self.texts(selector)
            return [texts] if condition(texts) else None

        try:
            return wait_for(met, f"the page's {selector}", 120, interval=0.2)[0]
        except LabError as error:
            raise AssertionError(f"the page says:\n{self.texts('body')[0]}") from error

    def wait_for(self, selector, *texts):
        self.wait_until(selector, lambda found: found == list(texts))

    def run(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def find(self, selector):
        return self.driver.find_element("css selector", selector)

    def least_contrast(self, selector):
        """Of those elements' text against what lies behind it, as WCAG 2 reckons it."""
        script = """
            const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
            const paint = (colour) => {
              canvas.fillStyle = colour;
              canvas.fillRect(0, 0, 1, 1);
              return [...canvas.getImageData(0, 0, 1, 1).data.slice(0, 3)];
            };
            const behind = (e) => e && (behind(e.parentElement), paint(getComputedStyle(e).backgroundColor));
            const all = [...document.querySelectorAll(arguments[0])];
            return all.map((e) => [behind(e), paint(getComputedStyle(e).color)]);"""

        def luminance(rgb):
            linear = [c / 3294.6 if c <= 10 else ((c / 255 + 0.055) / 1.055) ** 2.4 for c in rgb]
            return 0.05 + sum(weight * c for weight, c in zip((0.2126, 0.7152, 0.0722), linear))

        pairs = [sorted(map(luminance, pair)) for pair in self.run(script, selector)]
        return min(light / dark for dark, light in pairs)

    def resize(self, width, height):
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)


@contextlib.contextmanager
def start_browser(width=1920, height=1080):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = "headless disable-gpu disable-quic disable-dev-shm-usage no-first-run no-proxy-server"
    flags += " disable-background-networking disable-component-update disable-sync"
    for flag in flags.split() + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    options.ignore_local_proxy_environment_variables()
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        browser = Browser(driver)
        browser.resize(width, height)
        yield browser
