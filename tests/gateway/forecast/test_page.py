"""The forecast page in a real browser."""

import asyncio

import structlog.testing
from msgspec.structs import replace
from playwright.async_api import expect

from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.risk import Forecast, PlotForecast, SensorFault
from joulefed.gateway.forecast.server import ForecastServer
from tests.support.browser import check_page_fits_phone
from tests.support.gateway_farm import GatewayFarm

FAULT = SensorFault("70B3D57ED0000101", "temperature_c=-999 is outside -50 to 60", is_excluded=True)
PLOTS = [
    PlotForecast("Gewürztraminerterrassen", 0.62, 240, 5, (FAULT,)),
    PlotForecast("dead sensor", 0.05, 5 * 86400, 1),
    PlotForecast("x" * 64),
]
COUNT_LINES = """(cell) => {
    const range = document.createRange();
    range.selectNodeContents(cell);
    return range.getClientRects().length;
}"""


async def test_page_fits_a_phone_defines_its_terms_and_marks_old_data(page, tmp_path):
    await page.set_content(render_forecast_page("hillside", [Forecast(1751300000, 12, PLOTS, 14)]))
    await check_page_fits_phone(page, tmp_path / "forecast.png")
    assert await page.get_by_text(PLOTS[0].plot_id).evaluate(COUNT_LINES) == 1
    await expect(page.locator("dt")).to_contain_text(["Risk", "Age", "Sensors"])
    await expect(page.locator("table ~ dl")).to_contain_text("The newer version 14")
    await expect(page.locator("tr", has_text="dead sensor").locator("meter")).to_have_css(
        "filter", "grayscale(1)"
    )

    await expect(page.get_by_text("out of date")).to_be_hidden()
    await page.evaluate("document.getAnimations().forEach((animation) => { animation.currentTime = 120000 })")
    await expect(page.get_by_text("out of date")).to_be_in_viewport()
    await expect(page.get_by_text("out of date")).to_be_visible()


async def check_page_shows_a_slow_response_unless_it_has_shown_that_of_a_later_request(page):
    routes = asyncio.Queue()
    await page.route("**", routes.put)
    for _ in range(3):
        await page.clock.fast_forward(61_000)
    first, second, third = [await routes.get() for _ in range(3)]
    for route, version, expected_version in ((first, 2, 2), (third, 4, 4), (second, 3, 4)):
        body = render_forecast_page("hillside", [Forecast(1751300000, version, PLOTS)])
        async with page.expect_event("requestfinished"):
            await route.fulfill(body=body, content_type="text/html")
        await page.clock.run_for(1000)
        await expect(page.locator("h1")).to_have_attribute("data-query", f"min_version={expected_version}")


async def test_page_outlasts_a_stopped_gateway_and_refreshes_when_it_returns(page, tmp_path):
    await page.clock.install()
    async with GatewayFarm(tmp_path) as farm:
        farm.enroll_sensors("s", plot_id="east")
        gateway = await farm.start_gateway()
        with structlog.testing.capture_logs() as events:
            async with ForecastServer(replace(gateway._config, forecast_port=0), gateway).serve_forecast():
                port = next(event["port"] for event in events if event["event"] == "serving_forecast")
                await page.goto(f"http://127.0.0.1:{port}/")
        await farm.stop_device()
        assert await page.locator("meta[http-equiv=refresh]").count() == 0
        async with page.expect_event("requestfailed"):
            await page.clock.run_for(60_000)
        await expect(page.get_by_text("east")).to_be_visible()

        farm.enroll_sensors("t", plot_id="west")
        gateway = await farm.start_gateway()
        async with ForecastServer(replace(gateway._config, forecast_port=port), gateway).serve_forecast():
            await page.clock.run_for(60_000)
            await expect(page.get_by_text("west", exact=True)).to_be_visible()
    await check_page_shows_a_slow_response_unless_it_has_shown_that_of_a_later_request(page)
