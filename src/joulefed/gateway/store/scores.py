"""The labels that a gateway has given to jobs, and the loss of the shared model on each before that."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from joulefed.gateway.store.database import Database
from joulefed.learning.blocks import Floats
from joulefed.learning.series import Observations
from joulefed.protocol.messages import MAX_SCORED_COUNT, LossSums, Scores

WEEK_S = 7 * 86400
NEWEST_COUNT = 48


class Label(NamedTuple):
    time_s: int
    plot_id: str
    value: float  # As jobs get it.


class ScoreStore:
    """The table `scores` of `farm.sqlite`. Each method is one transaction."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def record_new_labels(self, by_plot: Mapping[str, Observations], trained_until_s: int = 0) -> list[Label]:
        """Store the labels that are new, or whose value has changed, and return those that no job has had.

        If the farm has had another gateway, its jobs may have had any label up to `trained_until_s`. Only
        the value of the first call counts.
        """
        labels = []
        with self._database.begin_transaction() as connection:
            connection.execute("UPDATE scoring_start SET time_s = ? WHERE time_s IS NULL", (trained_until_s,))
            (start_s,) = connection.execute("SELECT time_s FROM scoring_start").fetchone() or (0,)
            for plot_id, (times_s, values) in by_plot.items():
                known = dict(
                    connection.execute("SELECT time_s, label FROM scores WHERE plot_id = ?", (plot_id,))
                )
                changed = [
                    Label(time_s, plot_id, value)
                    for time_s, value in zip(times_s.tolist(), values.tolist(), strict=True)
                    if known.get(time_s) != value
                ]
                connection.executemany(
                    "INSERT OR REPLACE INTO scores (time_s, plot_id, label) VALUES (?, ?, ?)", changed
                )
                # A stored label of NULL marks an observation that release 0.1.0 or another gateway has had.
                labels += [label for label in changed if known.get(label.time_s, 0.0) is not None]
        return [label for label in labels if label.time_s >= start_s]

    def skip_labels(self, plot_id: str, times_s: Iterable[int]) -> None:
        """Keep `record_new_labels` from returning those of the plot's labels that it has not stored."""
        with self._database.begin_transaction() as connection:
            connection.executemany(
                "INSERT OR IGNORE INTO scores (plot_id, time_s) VALUES (?, ?)",
                [(plot_id, time_s) for time_s in times_s],
            )

    def add_losses(self, losses: Iterable[tuple[Label, float, float]], unix_s: float) -> None:
        """Store the loss of the shared model and of the untrained one on each label."""
        with self._database.begin_transaction() as connection:
            connection.executemany(
                "UPDATE scores SET loss = ?, untrained_loss = ?, scored_unix_s = ? "
                "WHERE time_s = ? AND plot_id = ? AND label = ?",
                [(loss, untrained_loss, unix_s, *label) for label, loss, untrained_loss in losses],
            )
            # Rows from a clock that ran ahead would otherwise stay the newest.
            connection.execute(
                "UPDATE scores SET scored_unix_s = ? WHERE scored_unix_s > ?", (unix_s - 1, unix_s)
            )

    def sum_losses(self, value_range: tuple[float, float] | None = None) -> Scores | None:
        """`value_range` is the trainer's `observation_range`. Randomized labels lie outside it."""
        with self._database.begin_transaction() as connection:
            rows = connection.execute(
                "SELECT loss, untrained_loss, scored_unix_s, label FROM scores "
                "WHERE scored_unix_s IS NOT NULL ORDER BY scored_unix_s DESC, time_s DESC LIMIT ?",
                (MAX_SCORED_COUNT,),
            ).fetchall()
        if not rows:
            return None
        table = np.array(rows)
        week = table[table[:, 2] > table[0, 2] - WEEK_S]
        return Scores(_sum_rows(week, value_range), _sum_rows(table[:NEWEST_COUNT], value_range))


def _sum_rows(table: Floats, value_range: tuple[float, float] | None) -> LossSums:
    """The sum of squares covers the variance of the randomization, even if no label of `table` was flipped.

    A flip would move a loss that is d below the untrained one to at least d above it. With a correlation of
    c between the true and the randomized bit, that is a variance of at least (1 - c^2) d^2.
    """
    losses, untrained_losses, _, labels = table.T
    squared_sum = losses @ losses
    if value_range is not None:
        low, high = value_range
        correlations = (high - low) / np.maximum(np.abs(2 * labels - low - high), high - low)
        variances = (1 - correlations**2) * (untrained_losses - losses).clip(0) ** 2
        squared_sum = max(squared_sum, losses.sum() ** 2 / len(table) + variances.sum())
    return LossSums(len(table), float(losses.sum()), float(squared_sum), float(untrained_losses.sum()))
