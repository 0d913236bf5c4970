"""Only the record of a label's use keeps a lower `label_epsilon` from drawing it again."""

import sqlite3
from contextlib import closing

import pytest

from tests.gateway.jobs.test_job_labels import fetch_observations


@pytest.mark.parametrize("is_file_locked", [False, True])
async def test_used_label_is_not_drawn_again_with_a_lower_epsilon(farm, is_file_locked):
    await farm.start_gateway()
    with closing(sqlite3.connect(farm.directory / "gateway/farm.sqlite")) as connection:
        if is_file_locked:
            connection.execute("BEGIN IMMEDIATE")
        earlier = await fetch_observations(farm)
    await farm.stop_device()
    await farm.start_gateway(label_epsilon=0.5)
    assert ((await fetch_observations(farm)).values == earlier.values).all()
