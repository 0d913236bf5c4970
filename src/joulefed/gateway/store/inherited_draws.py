"""The table `inherited_draws` of `farm.sqlite`: the observations of a renamed plot keep their draws.

A renamed plot and a corrected `plot_id` look the same in an import of sensors. Two plots with equal draws
would reveal where their results differ. So a row is pending, and has a `value`, until the observations under
the new id show that they are the former id's. Neither draw is safe until then, so the observation has no
label. Both plot ids of a row are normalized.
"""

import sqlite3
from collections.abc import Mapping

from joulefed.csv_files.ids import normalize_id

COLUMNS = "plot_id, draw_time_s, draw_plot_id, value, max_epsilon"
NO_DRAW_PLOT_ID = ""  # Stands for the `draw_plot_id` of a row that is pending on any gateway of the farm.

DrawPlotIds = dict[tuple[str, int], str]  # By normalized plot id and draw time.


def record_renames(
    connection: sqlite3.Connection, former: Mapping[str, str], present: Mapping[str, str]
) -> None:
    """Add pending rows for each plot that has lost its last sensor to a plot that had none.

    Both arguments have the plot id of each enrolled sensor id.
    """
    former_keys, present_keys = (set(map(normalize_id, item.values())) for item in (former, present))
    for former_id, key in sorted({(item, normalize_id(present[name])) for name, item in former.items()}):
        if key in former_keys or (former_key := normalize_id(former_id)) in present_keys:
            continue
        connection.executemany(  # An observation that a job may have had under the new id keeps that draw.
            "INSERT OR IGNORE INTO inherited_draws SELECT ?, COALESCE(local_time_s, time_s), ?, NULL, NULL "
            "FROM observations WHERE plot_id = ? AND COALESCE(epsilon, max_epsilon) NOT NULL",
            [(key, key, item) for item in _list_observed_ids(connection) if normalize_id(item) == key],
        )
        connection.execute(
            "INSERT OR IGNORE INTO inherited_draws SELECT ?, draw_time_s, draw_plot_id, value, max_epsilon "
            "FROM inherited_draws WHERE plot_id = ? AND value NOT NULL",
            (key, former_key),
        )
        connection.execute(  # Without either epsilon, no job can have had the observation.
            "INSERT OR IGNORE INTO inherited_draws "
            "SELECT :key, COALESCE(local_time_s, time_s), COALESCE(draw_plot_id, :former_key), o.value, "
            "COALESCE(epsilon, o.max_epsilon) FROM observations AS o LEFT JOIN inherited_draws AS d "
            "ON d.plot_id = :former_key AND draw_time_s = COALESCE(local_time_s, time_s) "
            "WHERE o.plot_id = :former_id AND COALESCE(epsilon, o.max_epsilon) NOT NULL",
            {"key": key, "former_key": former_key, "former_id": former_id},
        )
    confirm_renames(connection)


def confirm_renames(connection: sqlite3.Connection) -> None:
    """Confirm the pending rows that have an observation, unless a value of their plot differs."""
    keys = {key for (key,) in connection.execute("SELECT plot_id FROM inherited_draws WHERE value NOT NULL")}
    for plot_id in _list_observed_ids(connection):
        if (key := normalize_id(plot_id)) not in keys:
            continue
        rows = connection.execute(
            "SELECT o.value = d.value, id, time_s, draw_time_s, d.max_epsilon "
            "FROM observations AS o JOIN inherited_draws AS d "
            "ON d.plot_id = ? AND draw_time_s = COALESCE(local_time_s, time_s) "
            "WHERE o.plot_id = ? AND d.value NOT NULL",
            (key, plot_id),
        ).fetchall()
        if not all(is_equal for is_equal, *_ in rows):
            continue
        for _, row_id, time_s, draw_time_s, epsilon in rows:
            connection.execute(
                "UPDATE inherited_draws SET value = NULL WHERE plot_id = ? AND draw_time_s = ?",
                (key, draw_time_s),
            )
            connection.execute(
                "UPDATE observations SET max_epsilon = ? WHERE id = ? AND IFNULL(max_epsilon > ?, 1)",
                (epsilon, row_id, epsilon),
            )
            connection.execute(
                "INSERT OR IGNORE INTO scores (plot_id, time_s) VALUES (?, ?)", (plot_id, time_s)
            )


def read_draw_plot_ids(connection: sqlite3.Connection) -> DrawPlotIds:
    rows = connection.execute(
        "SELECT plot_id, draw_time_s, CASE WHEN value IS NULL THEN draw_plot_id ELSE ? END "
        "FROM inherited_draws",
        (NO_DRAW_PLOT_ID,),
    )
    return {(key, time_s): draw_plot_id for key, time_s, draw_plot_id in rows}


def add_draw_plot_ids(connection: sqlite3.Connection, draw_plot_ids: DrawPlotIds) -> None:
    """Store the rows of another gateway of the farm. Only a confirmed one replaces a stored row."""
    connection.executemany(
        "INSERT INTO inherited_draws VALUES (?, ?, ?, NULL, NULL) "
        "ON CONFLICT (plot_id, draw_time_s) DO UPDATE SET draw_plot_id = excluded.draw_plot_id, value = NULL "
        "WHERE excluded.draw_plot_id != ?",
        [(*key, draw_plot_id, NO_DRAW_PLOT_ID) for key, draw_plot_id in draw_plot_ids.items()],
    )


def _list_observed_ids(connection: sqlite3.Connection) -> list[str]:
    return [plot_id for (plot_id,) in connection.execute("SELECT DISTINCT plot_id FROM observations")]
