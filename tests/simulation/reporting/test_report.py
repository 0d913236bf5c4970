"""The simulation report in a real browser."""

import asyncio

from playwright.async_api import expect

from joulefed.protocol.outcomes import PolicyName
from tests.support.browser import check_page_fits_phone
from tests.support.in_process_cli import run_in_process


async def test_report_is_legible_on_a_phone_and_defines_its_terms(page, tmp_path):
    path = tmp_path / "report.html"
    await asyncio.to_thread(run_in_process, "simulate", "tiny", "--rounds=6", "--compare", "--report", path)
    await page.set_content(path.read_text())
    await check_page_fits_phone(page, tmp_path / "report.png")
    get_heights = "(texts) => texts.map((text) => text.getBoundingClientRect().height)"
    assert min(await page.locator("svg text:visible").evaluate_all(get_heights)) >= 11
    await expect(page.locator("dt")).to_contain_text(["quorum", "p99", "brown-out", *map(str, PolicyName)])
