"""The demo's progress on standard error: one line per event, and on a terminal a live bar."""

import sys
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn

from joulefed.protocol.operator import ClusterStatus, RoundSummary


class DemoProgress:
    def __init__(self) -> None:
        self._console = Console(stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True)
        self._bar = Progress(
            SpinnerColumn(),
            BarColumn(20),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            auto_refresh=False,  # Its refresh thread would make forking unsafe.
            transient=True,
            redirect_stdout=False,
            redirect_stderr=False,
            disable=not sys.stderr.isatty(),
        )
        self._task = self._bar.add_task("starting", total=None)

    def __enter__(self) -> Self:
        self._bar.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_bar()

    def stop_bar(self) -> None:
        self._bar.live.stop()

    def print_line(self, text: str) -> None:
        self._console.print(text)

    def print_warning(self, text: str) -> None:
        self._console.print(f"warning: {text}", style="yellow")

    def show_status(self, status: ClusterStatus) -> None:
        if not status.phase.has_ended and status.elapsed_s < 0:
            text = f"round {status.round_id} opens in {-status.elapsed_s:.0f} s"
        elif not status.phase.has_ended:
            text = (
                f"round {status.round_id}, {status.elapsed_s:.0f} s: {status.check_in_count:,} awake, "
                f"{status.assigned_count:,} jobs, {status.update_count:,}/{status.quorum:,} updates"
            )
        elif status.is_paused:
            text = "paused"
        else:
            text = f"round {status.round_id + 1} opens in {status.next_round_after_s:.0f} s"
        completed = 0 if status.phase.has_ended else status.update_count
        self._bar.reset(self._task, description=text, total=status.quorum or None, completed=completed)

    def print_round(self, summary: RoundSummary, loss: float) -> None:
        if summary.publish_delay_s is None:
            outcome = f"abandoned ({summary.abandon_reason})"
        else:
            outcome = f"version {summary.version} after {summary.publish_delay_s:.1f} s, loss {loss:.4f}"
        self.print_line(
            f"round {summary.round_id}: {outcome}; {summary.update_count:,}/{summary.quorum:,} updates; "
            f"{summary.assigned_count - summary.offload_count:,} local, {summary.offload_count:,} offloaded, "
            f"{max(summary.check_in_count - summary.assigned_count, 0):,} sat out"
        )
        for model in summary.models:
            if model.phase:
                outcome = (
                    f"abandoned ({model.abandon_reason})"
                    if model.abandon_reason
                    else f"version {model.version}"
                )
                self.print_line(f"  {model.name}: {outcome}; {model.update_count:,}/{model.quorum:,} updates")
