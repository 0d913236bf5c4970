"""A page in a real browser, which may request only loopback URLs."""

import shutil

import pytest
from playwright.async_api import async_playwright, expect

PHONE_VIEWPORT = {"width": 390, "height": 844}
BROWSER = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)


@pytest.fixture
async def page():
    if BROWSER is None:
        pytest.skip("chromium is not on PATH")
    expect.set_options(timeout=60_000)
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=BROWSER,
            args=["--disable-gpu", "--disable-quic", "--disable-background-networking"],
        )
        page = await browser.new_page()
        problems = []
        page.on("pageerror", lambda error: problems.append(error))
        page.on(
            "request", lambda request: request.url.startswith("http://127.0.0.1:") or problems.append(request)
        )
        yield page
        await browser.close()
    assert not problems


async def check_page_fits_phone(page, screenshot_path):
    await page.set_viewport_size(PHONE_VIEWPORT)
    await page.screenshot(path=screenshot_path, full_page=True)
    assert await page.evaluate("document.documentElement.scrollWidth") <= PHONE_VIEWPORT["width"]
